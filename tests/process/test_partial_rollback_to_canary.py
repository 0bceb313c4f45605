"""`rollback --only` to a version that few members keep."""

from decision_support import EJECT_SOON, generate_small_source, push_versions, run_operation, select_members
from support import start_operation

from tools.testbed.spec import DataPath


def test_selected_member_fetches_the_version_from_its_only_holder(start_cluster):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    holder, selected, *_ = cluster.receivers
    push_versions(cluster, 1)
    run_operation(cluster, "send", generate_small_source(cluster, 2), "--version", "v2", *select_members(holder))

    sender = start_operation(cluster, "rollback", "--version", "v2", *select_members(selected), *EJECT_SOON)

    exit_code = sender.wait_for_exit(60)
    assert exit_code == 0, sender.describe_log()
