"""--max-ejected after a reload that leaves only members which have published."""

from decision_support import generate_small_source, push_versions
from support import DATASET, start_operation
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def test_push_fails_if_a_reload_puts_its_ejections_above_the_limit(start_cluster):
    cluster = start_cluster(6, data_path=DataPath.LOOPBACK)
    *remaining, absent = cluster.receivers
    push_versions(cluster, 1)
    absent.kill()
    sender = start_operation(cluster, "send", generate_small_source(cluster, 2))
    wait_until(lambda: sender.get_status().get("complete_count") == 5, "the running members have published")
    for receiver in remaining[:3]:
        run_treecast("eject", DATASET, receiver.name, "--state-dir", sender.state_directory).check_returncode()

    cluster.write_roster(remaining)
    run_treecast("reload", DATASET, "--state-dir", sender.state_directory).check_returncode()
    exit_code = sender.wait_for_exit(60)

    assert len(sender.read_report()["ejected"]) == 3
    assert exit_code == 1, "3 of 5 members are ejected, and --max-ejected is 50%"
