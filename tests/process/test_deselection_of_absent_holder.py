"""A push that was resumed with `--only` stays stopped when a holder returns that was down during the resume."""

import pytest
from decision_support import (
    assert_labels_remain,
    generate_small_source,
    kill_receivers,
    push_versions,
    run_operation,
    select_members,
    wait_for_current_label,
    wait_for_equal_records,
)
from support import DATASET, start_operation
from test_deselection_after_later_commands import OFFER_DURATION_S, wait_for_stored_deselections

from tools.testbed.spec import DataPath


@pytest.mark.parametrize("misses_resume", [False, True])
def test_returning_holder_changes_no_unselected_member(start_cluster, misses_resume):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    *holders, unselected_receiver, canary = cluster.receivers
    push_versions(cluster, 1)
    kill_receivers([unselected_receiver, canary])
    arguments = ("send", generate_small_source(cluster, 2), "--version", "v2")
    sender = start_operation(cluster, *arguments)
    for receiver in holders:
        wait_for_current_label(receiver, "v2")
    sender.terminate()
    if misses_resume:
        holders[0].kill()
    cluster.start_receivers([canary])
    run_operation(cluster, *arguments, *select_members(canary))
    wait_for_stored_deselections(holders[misses_resume:])
    cluster.start_receivers([unselected_receiver])
    wait_for_equal_records(cluster.receivers[1:])
    assert_labels_remain([unselected_receiver], ["v1"], 1)

    if not misses_resume:
        holders[0].kill()
    cluster.start_receivers(holders[:1])

    assert_labels_remain([unselected_receiver], ["v1"], OFFER_DURATION_S)
    assert unselected_receiver.get_transfer(DATASET)["version"] == "v1"
