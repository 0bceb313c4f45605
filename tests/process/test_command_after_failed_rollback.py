"""A `rollback` that has failed because it ejected all of its members does not fail the next command."""

import pytest
from decision_support import generate_small_source, push_versions, run_operation, select_members
from support import start_operation

from tools.testbed.spec import DataPath


@pytest.mark.parametrize("command", ["rollback", "send"])
@pytest.mark.parametrize("is_member_down", [False, True])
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
    assert exit_code == 0, sender.describe_log()


@pytest.mark.parametrize("command", ["rollback", "send"])
@pytest.mark.parametrize("keeps_selection", [False, True])
def test_repetition_ejects_no_member_that_has_returned(start_cluster, command, keeps_selection):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    push_versions(cluster, 2)
    member = cluster.receivers[-1]
    options = ("--version", "v1") if command == "rollback" else (generate_small_source(cluster, 3), "--version", "v3")
    selection = select_members(member)
    member.kill()
    run_operation(cluster, command, *options, *selection, "--eject-after=2s", "--max-ejected=1", expected_exit_code=1)
    cluster.start_receivers([member])

    report = run_operation(cluster, command, *options, *(selection if keeps_selection else []))

    assert member.name in report["delivered"]
