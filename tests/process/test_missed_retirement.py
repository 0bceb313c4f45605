"""A member that was absent from a `retire` and from a later command that failed."""

import contextlib

from decision_support import EJECT_SOON, kill_receivers, push_versions, run_operation
from support import probe_gate
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def test_member_follows_a_missed_retirement_after_a_rollback_without_a_majority(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    absent, other = cluster.receivers[1:]
    push_versions(cluster, 1)
    absent.kill()
    run_operation(cluster, "retire", *EJECT_SOON, state_name="other-state", expected_exit_code=3)
    kill_receivers([other])
    run_operation(cluster, "rollback", "--version", "v1", *EJECT_SOON, expected_exit_code=1)

    cluster.start_receivers([absent, other])

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: probe_gate(absent, "v1") != 0, f"{absent.name} has closed the gate of v1", 15)
    assert probe_gate(absent, "v1") != 0
