"""`cancel` of a push that a sender without state has repeated."""

from decision_support import assert_labels_remain, kill_receivers, push_versions, wait_for_current_label
from support import DATASET, start_operation, start_slow_push
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def test_absent_member_does_not_publish_after_a_cancel_on_a_replacement_sender(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    absent, *holders = cluster.receivers
    push_versions(cluster, 1)
    sender, source = start_slow_push(cluster, 5, "--version", "v2", seed=2)
    absent.kill()
    for holder in holders:
        wait_for_current_label(holder, "v2")
    sender.kill()
    kill_receivers(holders)
    sender = start_operation(cluster, "send", source, "--version", "v2", state_name="standby")
    wait_until(sender.get_status, "the replacement sender is running")

    result = run_treecast("cancel", DATASET, "--state-dir", sender.state_directory)
    sender.wait_for_report(1)
    cluster.start_receivers()

    if "may still publish" not in result.stderr:
        result.check_returncode()
        assert_labels_remain([absent], ["v1"], 20)
