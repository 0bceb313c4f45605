"""Repairs on a member that published a push before it was resumed with `--only` of other members."""

import time

import pytest
from decision_support import (
    generate_small_source,
    get_current_label,
    kill_receivers,
    push_versions,
    run_operation,
    select_members,
    wait_for_current_label,
)
from support import DATASET, start_operation

# Exceeds the time in which each member offers a transfer to all of its neighbours.
OFFER_DURATION_S = 8


def resume_with_last_member(cluster):
    """Interrupts the push of v2 when the first three members have published it, and resumes it for the last one."""
    push_versions(cluster, 1)
    kill_receivers(cluster.receivers[3:])
    arguments = ("send", generate_small_source(cluster, 2), "--version", "v2")
    sender = start_operation(cluster, *arguments)
    for receiver in cluster.receivers[:3]:
        wait_for_current_label(receiver, "v2")
    sender.terminate()
    cluster.start_receivers(cluster.receivers[-1:])
    run_operation(cluster, *arguments, *select_members(cluster.receivers[-1]))


@pytest.mark.parametrize("are_members_restarted", [False, True])
def test_deselected_member_repairs_its_current_version(start_cluster, are_members_restarted):
    cluster = start_cluster(4)
    damaged_receiver = cluster.receivers[0]
    resume_with_last_member(cluster)
    if are_members_restarted:
        kill_receivers(cluster.receivers)
        cluster.start_receivers(cluster.receivers)

    paths = damaged_receiver.get_current_directory(DATASET).rglob("*")
    next(path for path in paths if path.is_file() and path.stat().st_size > 0).unlink()
    damaged_receiver.run_command("verify", DATASET)

    result = damaged_receiver.run_command("wait", DATASET, "--version", "v2", "--timeout", "15s")
    assert result.returncode == 0, result.stderr


def test_deselected_members_do_not_spread_the_version(start_cluster):
    cluster = start_cluster(5)
    absent_receiver = cluster.receivers[3]
    resume_with_last_member(cluster)

    cluster.start_receivers([absent_receiver])
    time.sleep(OFFER_DURATION_S)

    assert get_current_label(absent_receiver) == "v1"
