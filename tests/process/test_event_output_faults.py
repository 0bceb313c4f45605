"""An --events file that fails or blocks."""

import contextlib
import fcntl
import json
import mmap
import os
import signal

import pytest

from stream_support import STREAM_NAME, wait_for_offset
from support import DATASET, MB, fill_file_system, generate_source, skip_unless_mounting_is_allowed
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath
from tools.testbed.tmpfs import mount_tmpfs


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, data_path=DataPath.LOOPBACK)


@pytest.mark.parametrize("is_full", [False, True])
def test_events_are_written_once_the_disk_has_space(cluster, is_full):
    skip_unless_mounting_is_allowed()
    events_path = cluster.directory / "events/events.jsonl"
    cluster.resources.enter_context(mount_tmpfs(events_path.parent, MB))
    filler_path = fill_file_system(events_path.parent) if is_full else None
    sender, sender_input = cluster.start_stream(STREAM_NAME, "--events", events_path)
    sender_input.write(b"x")
    wait_for_offset(cluster.receivers[0], 1)
    if is_full:
        wait_until(lambda: "cannot write --events" in sender.read_log(), "the first event's write has failed")
        filler_path.unlink()
    sender_input.close()
    sender.wait_for_report()
    assert '"event":"published"' in events_path.read_text()


@pytest.mark.parametrize("is_full", [False, True])
def test_sigterm_stops_a_sender_whose_events_pipe_is_not_read(cluster, is_full):
    events_path = cluster.directory / "events"
    os.mkfifo(events_path)
    with events_path.open("r+b", buffering=0) as pipe:
        if is_full:
            pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        sender = cluster.start_send(generate_source(cluster), DATASET, "--events", events_path)
        wait_until(sender.report_path.exists, "the sender has its verdict")
        sender.send_signal(signal.SIGTERM)
        with contextlib.suppress(TimeoutError):
            sender.wait_for_exit(10)
        assert not sender.is_running()


def test_deadline_stops_a_sender_whose_events_pipe_has_no_reader(cluster):
    events_path = cluster.directory / "events"
    os.mkfifo(events_path)
    sender = cluster.start_send(generate_source(cluster), DATASET, "--events", events_path, "--deadline", "3s")
    sender.wait_for_exit(60)
    assert sender.report_path.exists()


def test_late_reader_of_the_events_pipe_gets_every_event(cluster):
    events_path = cluster.directory / "events"
    os.mkfifo(events_path)
    sender = cluster.start_send(generate_source(cluster), DATASET, "--events", events_path)
    wait_until(sender.report_path.exists, "the sender has its verdict")
    assert [json.loads(line)["event"] for line in events_path.read_text().splitlines()] == ["joined", "published"]
    sender.wait_for_report()


def test_full_disk_leaves_no_incomplete_event(cluster):
    skip_unless_mounting_is_allowed()
    events_path = cluster.directory / "events/events.jsonl"
    cluster.resources.enter_context(mount_tmpfs(events_path.parent, MB))
    earlier_events = "{}\n" * ((mmap.PAGESIZE - 10) // 3)
    events_path.write_text(earlier_events)
    fill_file_system(events_path.parent)
    sender = cluster.start_send(generate_source(cluster), DATASET, "--events", events_path)
    sender.wait_for_report()
    assert events_path.read_text() == earlier_events
    assert "events that were not written to --events: 2" in sender.read_log()
