"""A sender without state learns the recorded roster only after its run has begun."""

from decision_support import generate_small_source, kill_receivers, push_versions, wipe_receivers
from support import DATASET, start_operation

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def test_member_whose_name_does_not_resolve_keeps_its_address_after_an_outage(start_cluster):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    wiped, *informed = cluster.receivers
    unresolved = informed[-1]
    push_versions(cluster, 1)
    kill_receivers(informed)
    wipe_receivers(cluster, [wiped])
    cluster.roster_path.write_text(cluster.roster_path.read_text().replace(unresolved.address, "unresolvable..host"))
    options = (generate_small_source(cluster, 2), "--version", "v2", "--eject-after", "9s")
    sender = start_operation(cluster, "send", *options, state_name="other")
    wait_until(sender.get_status, "the sender has begun without the recorded roster")

    cluster.start_receivers(informed)

    assert sender.wait_for_exit(60) in (0, 3), sender.describe_log()
    assert unresolved.run_command("wait", DATASET, "--version", "v2", "--timeout", "10s").returncode == 0
