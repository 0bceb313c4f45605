"""A receiver deletes stream data in the right order, and only what its readers no longer need."""

import contextlib
import fcntl
import os
import select
import shutil
from pathlib import Path

import pytest
from stream_support import STREAM_NAME, run_tail, send_stream, wait_for_offset
from support import MB

from tools.testbed.polling import wait_until

SPOOL_OPTIONS = ("--stream-spool", 4 * MB)


def get_spool_directory(receiver):
    return receiver.data_directory / "streams" / STREAM_NAME


def is_waiting_for_changes(process):
    with contextlib.suppress(FileNotFoundError):
        return any("inotify wd" in path.read_text() for path in Path(f"/proc/{process.pid}/fdinfo").iterdir())


def check_relayed_bytes(sender_input, tail, size):
    for _ in range(size // MB):
        content = os.urandom(MB)
        sender_input.write(content)
        assert tail.stdout_pipe.read(MB) == content, tail.read_log()


def test_retention_deletes_the_oldest_stream_first(start_cluster):
    cluster = start_cluster(1, receiver_options=("--stream-spool", 8 * MB, "--stream-retention", 800_000))
    receiver = cluster.receivers[0]
    contents = [os.urandom(200_000) for _ in range(10)]
    for day, content in enumerate(contents):
        send_stream(cluster, content, "--base", f"reference@{day}")
        if day >= 2:
            assert run_tail(cluster, receiver, "--base", f"reference@{day - 2}")[:2] == (0, contents[day - 2])
    assert run_tail(cluster, receiver, "--base", "reference@0")[0] == 1


def test_retention_counts_only_the_data_of_a_replaced_stream(start_cluster):
    cluster = start_cluster(1, receiver_options=("--stream-spool", "16GB", "--stream-retention", MB))
    for day in 1, 2:
        send_stream(cluster, b"day %d" % day, "--base", f"reference@{day}")
    assert run_tail(cluster, cluster.receivers[0], "--base", "reference@1")[:2] == (0, b"day 1")


def test_reader_that_starts_during_a_trim_locks_its_segment_before_any_output(start_cluster):
    cluster = start_cluster(1)
    receiver = cluster.receivers[0]
    send_stream(cluster, bytes(3 * MB))
    with min(get_spool_directory(receiver).glob("*.segment.*")).open("r+b") as segment:
        fcntl.flock(segment, fcntl.LOCK_EX)  # As the receiver does while it trims.
        tail = cluster.start_tail(receiver, STREAM_NAME, "--from-offset", "earliest")
        wait_until(
            lambda: is_waiting_for_changes(tail) or select.select([tail.stdout_pipe], [], [], 0)[0],
            "the reader has tried the segment",
        )
        fcntl.flock(segment, fcntl.LOCK_UN)
        assert tail.stdout_pipe.read(1) == b"\0"
        with pytest.raises(BlockingIOError):
            fcntl.flock(segment, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_deleting_a_replaced_stream_frees_its_share_of_the_spool(start_cluster):
    cluster = start_cluster(1, receiver_options=SPOOL_OPTIONS)
    receiver = cluster.receivers[0]
    send_stream(cluster, bytes(3 * MB), "--base", "reference@1")
    replaced_paths = list(get_spool_directory(receiver).glob("*.*"))
    sender, sender_input = cluster.start_stream(STREAM_NAME, "--base", "reference@2")
    sender_input.write(b"a")
    wait_for_offset(receiver, 1)
    for path in replaced_paths:
        path.unlink()
    sender_input.write(bytes(3 * MB))
    sender_input.close()
    assert sender.wait_for_report(timeout_s=40)["delivered"] == [receiver.name]


def test_reader_repeats_the_read_marks_that_it_could_not_create(start_cluster):
    cluster = start_cluster(1, receiver_options=SPOOL_OPTIONS)
    receiver = cluster.receivers[0]
    _, sender_input = cluster.start_stream(STREAM_NAME)
    sender_input.write(b"a")
    wait_for_offset(receiver, 1)
    mark_directory = get_spool_directory(receiver) / "marks"
    moved_directory = mark_directory.rename(cluster.directory / "marks")
    tail = cluster.start_tail(receiver, STREAM_NAME)
    assert tail.stdout_pipe.read(1) == b"a"
    check_relayed_bytes(sender_input, tail, 3 * MB)
    moved_directory.rename(mark_directory)
    sender_input.write(bytes(2 * MB))
    wait_for_offset(receiver, 5 * MB + 1)


def start_stream_with_reader(start_cluster):
    """Returns after the reader of the first receiver has read 3 MB, which the second receiver retains."""
    cluster = start_cluster(2, receiver_options=SPOOL_OPTIONS)
    receiver, neighbour = cluster.receivers
    neighbour.kill()
    neighbour.start("--stream-spool", 100 * MB)
    _, sender_input = cluster.start_stream(STREAM_NAME)
    tail = cluster.start_tail(receiver, STREAM_NAME)
    check_relayed_bytes(sender_input, tail, 3 * MB)
    return cluster, receiver, sender_input, tail


def restart_without_spool(cluster, receiver):
    receiver.kill()
    shutil.rmtree(get_spool_directory(receiver))
    cluster.start_receivers([receiver])


def test_running_reader_marks_the_segments_that_its_member_fetches_again(start_cluster):
    cluster, receiver, sender_input, _ = start_stream_with_reader(start_cluster)
    restart_without_spool(cluster, receiver)
    sender_input.write(bytes(2 * MB))
    wait_for_offset(receiver, 5 * MB)


def test_reader_that_continues_from_a_lost_segment_into_a_new_one_marks_the_earlier_segments(start_cluster):
    cluster, receiver, sender_input, tail = start_stream_with_reader(start_cluster)
    tail.pause()
    restart_without_spool(cluster, receiver)
    sender_input.write(b"a")
    wait_for_offset(receiver, 3 * MB + 1)
    tail.resume()
    assert tail.stdout_pipe.read(1) == b"a"
    sender_input.write(bytes(2 * MB))
    wait_for_offset(receiver, 5 * MB + 1)
