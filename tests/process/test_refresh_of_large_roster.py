"""A member without a sender reads a majority before it publishes."""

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
from test_verdict_of_large_roster import MEMBER_COUNT, SAMPLE_SIZE

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

# Exceeds the time to fetch a version, to wait for silent neighbours and to ask a majority.
PUBLICATION_DURATION_S = 10
SMALL_MEMBER_COUNT = 20


def list_sampled_members(cluster):
    """With the first member, these are a majority of SAMPLE_SIZE evenly spaced members."""
    return [cluster.receivers[index * MEMBER_COUNT // SAMPLE_SIZE] for index in range(1, SAMPLE_SIZE // 2 + 1)]


def list_neighbours(cluster):
    """Returns the neighbours of the first member."""
    member_count = len(cluster.receivers)
    distances = [2**exponent for exponent in range((member_count - 1).bit_length())]
    indexes = {sign * distance % member_count for distance in distances for sign in (1, -1)}
    return [cluster.receivers[index] for index in sorted(indexes)]


def start_without_first_member(start_cluster, member_count):
    cluster = start_cluster(member_count, data_path=DataPath.LOOPBACK)
    push_versions(cluster, 1)
    wait_for_equal_records(cluster.receivers)
    cluster.receivers[0].kill()
    return cluster


def start_unfinished_push(cluster):
    """Returns a sender of v2, which all members but the first have published."""
    sender = start_operation(cluster, "send", generate_small_source(cluster, 2), "--version", "v2")
    present_count = len(cluster.receivers) - 1
    wait_until(lambda: (sender.get_status() or {}).get("complete_count") == present_count, "the others have published")
    return sender


def replace_running_members(cluster, stale_receivers):
    """Leaves only `stale_receivers` running, and the first member, which receives v2 from them."""
    absent, *present = cluster.receivers
    kill_receivers([receiver for receiver in present if receiver not in stale_receivers])
    cluster.start_receivers([*stale_receivers, absent])
    wait_until(lambda: absent.get_transfer(DATASET).get("version") == "v2", "the first member receives v2")


@pytest.mark.slow
@pytest.mark.parametrize(
    ("member_count", "list_stale_members"),
    [(MEMBER_COUNT, list_sampled_members), (SMALL_MEMBER_COUNT, list_neighbours)],
)
def test_member_does_not_publish_a_version_whose_cancellation_a_majority_has_stored(
    start_cluster, member_count, list_stale_members
):
    cluster = start_without_first_member(start_cluster, member_count)
    stale_receivers = list_stale_members(cluster)
    sender = start_unfinished_push(cluster)
    kill_receivers(stale_receivers)
    run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).check_returncode()
    sender.wait_for_report(1)

    replace_running_members(cluster, stale_receivers)

    assert_labels_remain(cluster.receivers[:1], ["v1"], 30 if member_count > SAMPLE_SIZE else PUBLICATION_DURATION_S)


@pytest.mark.slow
def test_member_publishes_an_interrupted_push_once_a_bare_majority_runs(start_cluster):
    cluster = start_without_first_member(start_cluster, MEMBER_COUNT)
    start_unfinished_push(cluster).terminate()
    majority_begin = MEMBER_COUNT // 2
    kill_receivers(cluster.receivers[1:majority_begin])

    cluster.start_receivers(cluster.receivers[:1])

    wait_for_current_label(cluster.receivers[0], "v2")


@pytest.mark.slow
@pytest.mark.parametrize("member_count", [SMALL_MEMBER_COUNT, MEMBER_COUNT])
def test_member_does_not_publish_a_canary_whose_revocation_a_majority_has_stored(start_cluster, member_count):
    cluster = start_without_first_member(start_cluster, member_count)
    stale_receivers = list_neighbours(cluster)
    selection = select_members(cluster.receivers[0], *stale_receivers)
    options = ("--eject-after", "3s", "--max-ejected", len(stale_receivers) + 1)
    arguments = ("send", generate_small_source(cluster, 2), "--version", "v2", *selection)
    run_operation(cluster, *arguments, *options, expected_exit_code=3)
    wait_for_equal_records(cluster.receivers[1:])
    kill_receivers(stale_receivers)
    run_operation(cluster, "revoke", "--version", "v2", *options, expected_exit_code=3)

    replace_running_members(cluster, stale_receivers)

    assert_labels_remain(cluster.receivers[:1], ["v1"], PUBLICATION_DURATION_S)
