"""A shell that traps SIGTERM adds no later command's output to a stopped stream, and loses no flush."""

import gzip
import shlex

import pytest
from test_pipeline_stop_output import end_and_read_stream
from test_stream_ends import start_producer

from tools.testbed.polling import wait_until

TRAP = "trap 'echo cleaning up >&2' EXIT TERM"
EXIT_TRAP = "trap 'echo cleaning up >&2' EXIT"
SOURCE = """sh -c 'printf a; echo "source is ready" >&2; sleep 60 && printf x'"""
FLUSHING_SOURCE = """sh -c 'trap "sleep 1; echo b; exit" TERM; sleep 60 & echo a; echo "source is ready" >&2; wait'"""


def stop_and_end_stream(cluster, script):
    """Returns the exit code of the stop, and the stream."""
    sender = start_producer(cluster, f"exec bash -c {shlex.quote(script)}", "--stop-exit-code", 4)
    wait_until(lambda: "source is ready" in sender.read_log(), "the source has written its output")
    exit_code = sender.terminate()
    assert "cleaning up" in sender.read_log() or "trap 'echo" not in script
    return exit_code, end_and_read_stream(cluster)[1]


@pytest.mark.parametrize(
    "script",
    [
        pytest.param(f"{TRAP}; {SOURCE}; printf c", id="source"),
        pytest.param(f"({TRAP}; {SOURCE}; printf c) | cat", id="before_filter"),
        pytest.param(f"({TRAP}; {SOURCE} | cat; printf c) | cat", id="between_filters"),
        pytest.param(f"{TRAP}; ({TRAP}; {SOURCE}; printf c); printf d", id="nested"),
    ],
)
def test_next_command_is_omitted_and_reported(cluster, script):
    assert stop_and_end_stream(cluster, script) == (1, b"a")


@pytest.mark.parametrize(
    "script",
    [
        pytest.param(f"{EXIT_TRAP}; {FLUSHING_SOURCE} | sed s/x/y/ | gzip; true", id="wrapper"),
        pytest.param(f"({EXIT_TRAP}; {FLUSHING_SOURCE}; true) | gzip", id="source"),
        pytest.param(f"{EXIT_TRAP}; exec > >(gzip); {FLUSHING_SOURCE}; true", id="parent_of_filter"),
        pytest.param(f"{EXIT_TRAP}; {FLUSHING_SOURCE} | (trap '' TERM; exec gzip); true", id="ignoring_filter"),
    ],
)
def test_clean_up_without_output_keeps_the_flush(cluster, script):
    exit_code, output = stop_and_end_stream(cluster, script)

    assert (exit_code, gzip.decompress(output)) == (4, b"a\nb\n")


def test_flush_of_a_command_is_spooled(cluster):
    assert stop_and_end_stream(cluster, f"{TRAP}; {FLUSHING_SOURCE}; true") == (4, b"a\nb\n")
