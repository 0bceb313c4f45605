"""A stopped stream keeps all of its producer's output, and a resume starts the producer only if it is accepted."""

import signal
import sys

import pytest
from stream_support import STREAM_NAME, run_tail, wait_for_offset
from test_stale_stream_sender import resume_stream, start_stream_with_backup
from test_stream_ends import NEXT_BASE_OPTIONS, start_producer

from tools.testbed.polling import wait_until

BASE_OPTIONS = ("--base", "reference@1")
# Like a compressor, this filter buffers its input and ends its output with a trailer.
FILTER = f"""{sys.executable} -c 'import os
os.write(1, os.read(0, 1))
os.write(2, b"filter is ready\\n")
os.write(1, b"".join(iter(lambda: os.read(0, 9), b"")) + b".")'"""


def stop_pipeline(cluster):
    sender = start_producer(cluster, f"(printf abc; exec sleep 300) | {FILTER}", *BASE_OPTIONS)
    wait_until(lambda: "filter is ready" in sender.read_log(), "the filter has started")
    wait_for_offset(cluster.receivers[0], 1)
    assert sender.terminate() == 1


@pytest.mark.parametrize("options", [("--end",), (*NEXT_BASE_OPTIONS, "--", "echo")], ids=["end", "end_previous"])
def test_end_includes_what_a_stopped_pipeline_had_buffered(cluster, options):
    stop_pipeline(cluster)

    cluster.start_stream(STREAM_NAME, *options)[0].wait_for_report(timeout_s=60)

    assert run_tail(cluster, cluster.receivers[0], *BASE_OPTIONS)[:2] == (0, b"abc.")


def test_resumed_pipeline_replaces_the_output_of_its_early_end(cluster):
    stop_pipeline(cluster)

    start_producer(cluster, f"printf abcdef | {FILTER}", "--input-offset", 0).wait_for_report(timeout_s=60)

    assert run_tail(cluster, cluster.receivers[0])[:2] == (0, b"abcdef.")


def test_stopped_sender_waits_for_a_slow_flush(cluster):
    sender = start_producer(cluster, "trap 'sleep 7; printf b; exit' TERM; printf a; while :; do sleep 0.1; done")
    wait_for_offset(cluster.receivers[0], 1)

    sender.send_signal(signal.SIGTERM)

    assert sender.wait_for_report(1, timeout_s=60)["bytes"] == 2


def test_report_says_that_the_producer_was_killed(cluster):
    sender = start_producer(cluster, "trap 'exec cat /dev/zero' TERM; printf a; while :; do sleep 0.1; done")
    wait_for_offset(cluster.receivers[0], 1)

    sender.send_signal(signal.SIGTERM)

    assert "the producer was killed" in sender.wait_for_report(1, timeout_s=60)["error"]


def test_refused_resume_does_not_start_its_producer(cluster):
    start_stream_with_backup(cluster)[0].kill()
    for receiver in cluster.receivers:
        receiver.process.pause()
    marker_path = cluster.directory / "started"
    sender = resume_stream(cluster, "backup", command=("touch", marker_path))
    wait_until(lambda: "waiting for a majority" in sender.read_log(), "the sender waits for a majority")
    for receiver in cluster.receivers:
        receiver.process.resume()

    sender.wait_for_report(1, timeout_s=60)

    assert not marker_path.exists()


def test_resume_with_a_missing_producer_is_a_usage_error(cluster):
    start_stream_with_backup(cluster)[0].kill()

    sender = resume_stream(cluster, "state", command=(cluster.directory / "missing",))

    assert sender.wait_for_exit(60) == 2 and "cannot start" in sender.read_log()
