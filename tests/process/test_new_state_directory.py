"""A sender with a new state directory continues a label from what the members keep."""

import os

import pytest
from decision_support import get_current_label
from known_bugs import expect_bug, mark_open_bug
from monitor_support import select_receivers, start_version
from support import DATASET, MB, start_operation, wait_for_version

from tools.testbed.datasets import write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.mark.parametrize("receiver_count", [3, 40])  # The sender's sample has 15 members.
def test_promotion_sends_nothing_to_the_holder_of_the_canary(start_cluster, receiver_count):
    cluster = start_cluster(receiver_count, data_path=DataPath.LOOPBACK)
    canary = cluster.receivers[1]
    start_version(cluster, 1).wait_for_report()
    start_version(cluster, 2, *select_receivers(canary)).wait_for_report()
    received_size = canary.get_counter("payload_bytes_received")

    start_version(cluster, 2, state_name="new").wait_for_report()

    assert canary.get_counter("payload_bytes_received") == received_size
    assert cluster.find_wrong_copies(cluster.directory / "source2", DATASET) == {}


def test_source_with_other_bytes_does_not_continue_the_canary(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    source = write_seeded_file(cluster.directory / "source", MB, seed=1)
    os.utime(source, (0, 0))
    cluster.start_send(source, DATASET, "--version", "v1", *select_receivers(cluster.receivers[0])).wait_for_report()
    os.utime(write_seeded_file(source, MB, seed=2), (0, 0))

    sender = start_operation(cluster, "send", source, "--version", "v1", state_name="new")

    assert "version_conflict" in sender.wait_for_report(1)["error"]


@pytest.mark.parametrize("first_run", ["interrupted", "canary", "delivered"])
def test_label_continues_after_a_directory_time_has_changed(start_cluster, first_run):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    first, *_, last = cluster.receivers
    start_version(cluster, 1).wait_for_report()
    source = write_seeded_file(cluster.directory / "source2/index/file", MB, seed=2).parents[1]
    if first_run == "interrupted":
        last.kill()
        sender = start_version(cluster, 2)
        wait_for_version(first, "v2")
        sender.kill()
        cluster.start_receivers([last])
    else:
        start_version(cluster, 2, *(select_receivers(first) if first_run == "canary" else [])).wait_for_report()
    expected_time_ns = (source / "index").stat().st_mtime_ns
    os.utime(source / "index", (0, 0))

    start_version(cluster, 2, state_name="new").wait_for_report()

    assert (last.get_current_directory(DATASET) / "index").stat().st_mtime_ns == expected_time_ns


def test_label_that_nobody_has_published_continues_after_a_directory_time_has_changed(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    start_version(cluster, 1).wait_for_report()
    source = write_seeded_file(cluster.directory / "source2/index/file", 3 * MB, seed=2).parents[1]
    sender = start_version(cluster, 2, "--max-rate", "2mbit")
    for receiver in cluster.receivers:
        wait_until((receiver.data_directory / "bindings" / DATASET / "v2").exists, "the label is proposed")
    sender.kill()
    expected_time_ns = (source / "index").stat().st_mtime_ns
    os.utime(source / "index", (0, 0))

    start_version(cluster, 2, state_name="new").wait_for_report()

    assert (cluster.receivers[0].get_current_directory(DATASET) / "index").stat().st_mtime_ns == expected_time_ns


def start_stopped_cluster_with_canary(start_cluster):
    """The first member has the canary v2, whose source has a subdirectory. No member runs."""
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    start_version(cluster, 1).wait_for_report()
    write_seeded_file(cluster.directory / "source2/index/file", MB, seed=2)
    start_version(cluster, 2, *select_receivers(cluster.receivers[0])).wait_for_report()
    for receiver in cluster.receivers:
        receiver.process.terminate()
    return cluster


def start_promotion(cluster, *options):
    sender = start_version(cluster, 2, *options, state_name="new")
    wait_until(sender.get_status, "the sender is running")
    return sender


@pytest.mark.parametrize("has_sent_before", [False, True])
@pytest.mark.parametrize("has_other_times", [False, True])
def test_promotion_that_starts_before_the_members_sends_nothing_to_the_holder_of_the_canary(
    start_cluster, has_sent_before, has_other_times
):
    cluster = start_stopped_cluster_with_canary(start_cluster)
    if has_sent_before:
        cluster.start_receivers()
        start_version(cluster, 3, *select_receivers(cluster.receivers[1]), state_name="new").wait_for_report()
        for receiver in cluster.receivers:
            receiver.process.terminate()
    if has_other_times:
        os.utime(cluster.directory / "source2/index", (0, 0))
    sender = start_promotion(cluster)

    cluster.start_receivers()
    sender.wait_for_report()

    assert cluster.receivers[0].get_counter("payload_bytes_received") < MB / 2
    assert [get_current_label(receiver) for receiver in cluster.receivers] == ["v2"] * len(cluster.receivers)


def test_deadline_of_a_promotion_includes_the_wait_for_the_members(start_cluster):
    cluster = start_stopped_cluster_with_canary(start_cluster)
    sender = start_promotion(cluster, "--deadline", "20s")
    wait_until(lambda: sender.get_status()["elapsed_s"] > 10, "half of the deadline has passed")

    cluster.start_receivers(cluster.receivers[:1])

    report = sender.wait_for_report(1)
    assert "starting again" in sender.read_log()
    assert report["error"].startswith("--deadline of 20 s")
    assert report["duration_s"] < 28  # A deadline that began again would pass after 30 s.


@mark_open_bug("repeated-promotion-refetches-canary")
def test_promotion_that_was_interrupted_before_the_members_started_sends_nothing_to_the_holder(start_cluster):
    cluster = start_stopped_cluster_with_canary(start_cluster)
    start_promotion(cluster).terminate()
    cluster.start_receivers()

    start_version(cluster, 2, state_name="new").wait_for_report()

    received_size = cluster.receivers[0].get_counter("payload_bytes_received")
    with expect_bug():
        assert received_size < MB / 2
