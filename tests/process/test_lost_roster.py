"""Catch-up without a sender, when one member has the only copy of a version."""

import time

import pytest
from decision_support import get_current_label, kill_receivers, push_versions, wipe_receivers
from known_bugs import expect_bug, mark_open_bug
from support import DATASET, probe_gate

from tools.testbed.removal import remove_path


@pytest.mark.parametrize(
    "is_roster_lost", [False, pytest.param(True, marks=mark_open_bug("lost-last-roster-blocks-catch-up"))]
)
def test_wiped_members_catch_up_from_the_only_holder(cluster, is_roster_lost):
    (source,) = push_versions(cluster, 1)
    holder, *others = cluster.receivers
    kill_receivers(cluster.receivers)
    if is_roster_lost:
        remove_path(holder.data_directory / "rosters")
    wipe_receivers(cluster, others)

    cluster.start_receivers([holder])

    deadline = time.monotonic() + (12 if is_roster_lost else 60)
    while not all(map(get_current_label, others)) and time.monotonic() < deadline:
        time.sleep(0.05)
    labels = list(map(get_current_label, others))
    assert probe_gate(holder, "v1") == 0
    cluster.start_send(source, DATASET, "--version", "v1").wait_for_report()
    assert cluster.find_wrong_copies(source, DATASET) == {}
    with expect_bug():
        assert labels == ["v1"] * len(others)
