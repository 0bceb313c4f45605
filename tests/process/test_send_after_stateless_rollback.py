"""A repeated `send` readmits the members that a delivered rollback of its version has ejected."""

import pytest

from decision_support import EJECT_SOON, generate_small_source, push_versions, run_operation
from support import get_ejections, start_operation


@pytest.mark.parametrize("state_name", ["state", "new-state"])
def test_send_readmits_member_that_an_earlier_rollback_ejected(cluster, state_name):
    source, _ = push_versions(cluster, 2)
    member = cluster.receivers[2]
    member.kill()
    options = ("--version", "v1", *EJECT_SOON)
    report = run_operation(cluster, "rollback", *options, state_name=state_name, expected_exit_code=3)
    assert list(get_ejections(report)) == [member.name]
    cluster.start_receivers([member])
    run_operation(cluster, "send", generate_small_source(cluster, 3), "--version", "v3", state_name=state_name)

    sender = start_operation(cluster, "send", source, "--version", "v1", state_name=state_name)

    assert sender.wait_for_exit(60) in (0, 3), sender.describe_log()
    assert get_ejections(sender.read_report()) == {}
