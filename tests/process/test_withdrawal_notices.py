"""The notice of a member that `revoke` or `retire` has ejected."""

import pytest

from decision_support import EJECT_SOON, push_versions, run_operation
from support import DATASET, get_ejections, probe_gate
from tools.testbed.polling import wait_until


@pytest.mark.parametrize("arguments", [("revoke", "--version", "v1"), ("retire",)], ids=["revoke", "retire"])
def test_member_that_a_withdrawal_ejected_gets_a_notice(cluster, arguments):
    absent = cluster.receivers[0]
    push_versions(cluster, 2)
    absent.kill()
    report = run_operation(cluster, *arguments, *EJECT_SOON, expected_exit_code=3)
    assert get_ejections(report) == {absent.name: "never_seen"}

    cluster.start_receivers([absent])
    wait_until(lambda: probe_gate(absent, "v1") != 0, f"{absent.name} has closed the gate of v1")

    ejections = wait_until(lambda: absent.get_status()["withdrawal_ejections"], f"{absent.name} has its notice", 6)
    version = "v1" if arguments[0] == "revoke" else ""
    assert ejections == [{"name": DATASET, "operation": arguments[0], "version": version, "reason": "never_seen"}]
    assert f"ejected from `{arguments[0]}`" in absent.run_command("status").stdout
    assert cluster.receivers[1].get_status()["withdrawal_ejections"] == []
