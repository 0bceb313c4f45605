"""A push that was resumed with `--only` stays stopped on the other members, whichever command follows."""

import pytest
from decision_support import (
    assert_labels_remain,
    generate_small_source,
    kill_receivers,
    push_versions,
    run_operation,
    select_members,
    wait_for_current_label,
)
from support import DATASET, start_operation

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

# Exceeds the time in which each member offers a transfer to all of its neighbours.
OFFER_DURATION_S = 8


def wait_for_stored_deselections(receivers):
    paths = [receiver.data_directory / "transfers" / f"dataset-{DATASET}" for receiver in receivers]
    wait_until(lambda: all(b"resumed with --only" in path.read_bytes() for path in paths), "the notices are stored")


def start_deselected_cluster(start_cluster):
    """The first three members publish an interrupted push of v2, which is then resumed for the last member only."""
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    push_versions(cluster, 1)
    kill_receivers(cluster.receivers[3:])
    arguments = ("send", generate_small_source(cluster, 2), "--version", "v2")
    sender = start_operation(cluster, *arguments)
    for receiver in cluster.receivers[:3]:
        wait_for_current_label(receiver, "v2")
    sender.terminate()
    cluster.start_receivers(cluster.receivers[-1:])
    run_operation(cluster, *arguments, *select_members(cluster.receivers[-1]))
    wait_for_stored_deselections(cluster.receivers[:3])
    return cluster


def assert_unselected_member_keeps_v1(cluster):
    unselected_receiver = cluster.receivers[3]
    cluster.start_receivers([unselected_receiver])
    assert_labels_remain([unselected_receiver], ["v1"], OFFER_DURATION_S)


@pytest.mark.parametrize("label", ["v1", "v2"])
def test_partial_rollback_changes_no_unselected_member(start_cluster, label):
    cluster = start_deselected_cluster(start_cluster)

    run_operation(cluster, "rollback", "--version", label, *select_members(cluster.receivers[-1]))

    assert_unselected_member_keeps_v1(cluster)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_later_canary_changes_no_unselected_member(start_cluster, is_cancelled):
    cluster = start_deselected_cluster(start_cluster)
    holder, canary = cluster.receivers[0], cluster.receivers[-1]
    arguments = ("send", generate_small_source(cluster, 3), "--version", "v3", *select_members(holder, canary))

    if is_cancelled:
        # Without a majority for its label, the push is published nowhere.
        stopped_receivers = [*cluster.receivers[1:3], canary]
        kill_receivers(stopped_receivers)
        sender = start_operation(cluster, *arguments)
        wait_until(lambda: holder.get_transfer(DATASET).get("version") == "v3", "the holder of v2 receives v3")
        run_treecast("cancel", DATASET, "--state-dir", sender.state_directory)
        sender.wait_for_report(1, 60)
        cluster.start_receivers(stopped_receivers)
    else:
        run_operation(cluster, *arguments)

    assert_unselected_member_keeps_v1(cluster)
