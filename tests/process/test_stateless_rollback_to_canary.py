"""`rollback` from a new state directory to a version that only a canary keeps."""

import pytest
from decision_support import generate_small_source, push_versions, run_operation, select_members
from support import start_operation

from tools.testbed.spec import DataPath


@pytest.mark.parametrize(("member_count", "holder_count"), [(5, 1), (30, 2)])
def test_new_state_directory_finds_the_holders(start_cluster, member_count, holder_count):
    cluster = start_cluster(member_count, data_path=DataPath.LOOPBACK)
    holders = cluster.receivers[1:][:holder_count]
    push_versions(cluster, 1)
    run_operation(cluster, "send", generate_small_source(cluster, 2), "--version", "v2", *select_members(*holders))

    selection = select_members(cluster.receivers[3])
    sender = start_operation(cluster, "rollback", "--version", "v2", *selection, state_name="standby")

    exit_code = sender.wait_for_exit(60)
    assert exit_code == 0, sender.describe_log()
