"""A member keeps a current version if `revoke` has not seen a verdict that only a minority has stored."""

import contextlib

import pytest
from decision_support import (
    EJECT_SOON,
    generate_small_source,
    kill_receivers,
    list_current_labels,
    push_versions,
    wait_for_equal_records,
)
from support import start_operation

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.mark.parametrize("has_verdict", [False, True])
def test_members_have_a_current_version_after_a_failed_push_is_revoked(start_cluster, has_verdict):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    informed, uninformed, absent = cluster.receivers[0], cluster.receivers[1:3], cluster.receivers[3:]
    push_versions(cluster, 1)
    wait_for_equal_records(cluster.receivers)
    kill_receivers(absent)
    options = (generate_small_source(cluster, 2), "--version", "v2", "--eject-after", "9s")
    sender = start_operation(cluster, "send", *options)
    wait_until(lambda: (sender.get_status() or {}).get("complete_count") == 3, "three members have published")
    kill_receivers(uninformed)
    if has_verdict:
        assert "too few have confirmed" in sender.wait_for_report(1, 60)["error"]
    else:
        sender.kill()

    informed.kill()
    # The absent members start last, so that they have no time to fetch v2.
    revoke = start_operation(cluster, "revoke", "--version", "v2", *EJECT_SOON, state_name="standby-state")
    cluster.start_receivers([uninformed[0], *absent])
    revoke.wait_for_exit()
    cluster.start_receivers([informed, uninformed[1]])
    wait_for_equal_records(cluster.receivers)

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: all(list_current_labels(cluster.receivers)), "every member has a current version", 10)
    assert all(list_current_labels(cluster.receivers)), list_current_labels(cluster.receivers)
