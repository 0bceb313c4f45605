"""A `revoke` is paused after its last check, and a verdict that it has not seen then spreads."""

import pytest
from decision_support import (
    EJECT_SOON,
    generate_small_source,
    kill_receivers,
    push_versions,
    wait_for_current_label,
    wait_for_equal_records,
)
from support import DATASET, build_preload_wrapper, start_operation

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.mark.slow
def test_paused_revoke_does_not_revoke_the_version_of_a_later_push(start_cluster, decision_faults):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    informed, uninformed, absent = cluster.receivers[0], cluster.receivers[1:3], cluster.receivers[3:]
    push_versions(cluster, 1)
    wait_for_equal_records(cluster.receivers)
    kill_receivers(absent)
    options = (generate_small_source(cluster, 2), "--version", "v2", "--eject-after", "6s")
    sender = start_operation(cluster, "send", *options)
    wait_until(lambda: (sender.get_status() or {}).get("complete_count") == 3, "three members have published")
    kill_receivers(uninformed)
    assert "too few have confirmed" in sender.wait_for_report(1, 60)["error"]
    informed.kill()
    wrapper = build_preload_wrapper(decision_faults, FAULT_STOP_AT_CHANGE=1)
    arguments = ["revoke", "--dataset", DATASET, "--version", "v2", *EJECT_SOON]
    revocation = cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / "other", wrapper=wrapper)
    cluster.start_receivers([uninformed[0], *absent])
    wait_until(lambda: "stopping" in revocation.read_log(), "`revoke` has stopped before it sends the revocation")
    cluster.start_receivers([informed, uninformed[1]])

    is_delivered = start_operation(cluster, "send", *options).wait_for_exit(60) in (0, 3)
    revocation.resume()
    is_revoked = revocation.wait_for_exit(60) != 2

    assert not (is_delivered and is_revoked)
    for receiver in cluster.receivers:
        wait_for_current_label(receiver, "v1" if is_revoked else "v2")
