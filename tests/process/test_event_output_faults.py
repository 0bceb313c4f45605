"""An --events file that fails or blocks."""

import contextlib
import fcntl
import os
import signal

import pytest

from known_bugs import expect_bug, mark_open_bug
from stream_support import STREAM_NAME, wait_for_offset
from support import DATASET, MB, fill_file_system, generate_source, skip_unless_mounting_is_allowed
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath
from tools.testbed.tmpfs import mount_tmpfs


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, data_path=DataPath.LOOPBACK)


@pytest.mark.parametrize("is_full", [False, pytest.param(True, marks=mark_open_bug("write-error-drops-later-events"))])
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
    with expect_bug():
        assert '"event":"published"' in events_path.read_text()


@pytest.mark.parametrize("is_full", [False, pytest.param(True, marks=mark_open_bug("blocked-events-ignore-sigterm"))])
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
        with expect_bug():
            assert not sender.is_running()
