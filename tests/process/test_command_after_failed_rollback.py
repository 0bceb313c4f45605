"""A `rollback` that has failed because it ejected all of its members does not fail the next command."""

import pytest
from decision_support import push_versions, run_operation, select_members
from known_bugs import expect_bug, mark_open_bug
from support import start_operation

from tools.testbed.spec import DataPath

OPEN_BUG = mark_open_bug("failed-rollback-keeps-its-ejections")


@pytest.mark.parametrize("command", ["rollback", "send"])
@pytest.mark.parametrize("is_member_down", [False, pytest.param(True, marks=OPEN_BUG)])
def test_command_reaches_a_member_that_was_down_during_a_rollback(start_cluster, is_member_down, command):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    source, _ = push_versions(cluster, 2)
    member = cluster.receivers[-1]
    options = ("--version", "v1", *select_members(member))
    if is_member_down:
        member.kill()
        run_operation(cluster, "rollback", *options, "--eject-after", "2s", "--max-ejected", 1, expected_exit_code=1)
        cluster.start_receivers([member])
    else:
        run_operation(cluster, "rollback", *options)

    sender = start_operation(cluster, command, *([source] if command == "send" else []), *options)

    exit_code = sender.wait_for_exit(60)
    assert exit_code == 0 or "every member was ejected" in sender.read_log(), sender.describe_log()
    with expect_bug():
        assert exit_code == 0
