"""The members that serve a `rollback --only` without being selected."""

from decision_support import push_versions, select_members
from support import DATASET, start_operation
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def test_earlier_ejection_of_an_unselected_member_does_not_fail_a_partial_rollback(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    supplier, absent, selected = cluster.receivers
    push_versions(cluster, 2)
    absent.kill()  # The first rollback waits for it, and the second one cannot choose it as a supplier.
    sender = start_operation(cluster, "rollback", "--version", "v1")
    wait_until(sender.get_status, "the first rollback is running")
    run_treecast("eject", DATASET, supplier.name, "--state-dir", sender.state_directory).check_returncode()
    sender.terminate()

    selected.kill()  # Otherwise the verdict can precede the first check of --max-ejected.
    sender = start_operation(cluster, "rollback", "--version", "v1", *select_members(selected))
    wait_until(lambda: not sender.is_running() or sender.get_status().get("elapsed_s", 0) > 3,
               "the second rollback has ended or has run for 3 s")
    cluster.start_receivers([selected])
    sender.wait_for_exit(60)

    assert sender.read_report()["error"] is None
