"""The notice of a member that `revoke` or `retire` has ejected."""

import contextlib

import pytest

from decision_support import EJECT_SOON, push_versions, run_operation
from known_bugs import expect_bug, mark_open_bug
from support import DATASET, get_ejections, probe_gate
from tools.testbed.polling import wait_until


@mark_open_bug("withdrawal-ejects-without-notice")
@pytest.mark.parametrize("arguments", [("revoke", "--version", "v1"), ("retire",)], ids=["revoke", "retire"])
def test_member_that_a_withdrawal_ejected_gets_a_notice(cluster, arguments):
    absent = cluster.receivers[0]
    push_versions(cluster, 2)
    absent.kill()
    report = run_operation(cluster, *arguments, *EJECT_SOON, expected_exit_code=3)
    assert get_ejections(report) == {absent.name: "never_seen"}

    cluster.start_receivers([absent])
    wait_until(lambda: probe_gate(absent, "v1") != 0, f"{absent.name} has closed the gate of v1")

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: absent.get_transfer(DATASET).get("ejection_reason"), f"{absent.name} has its notice", 6)
    with expect_bug():
        assert absent.get_transfer(DATASET).get("ejection_reason") == "never_seen"
