"""A stop keeps the buffered output of every process that filters a producer's output."""

import shlex
import signal

import pytest
from stream_support import run_tail, wait_for_offset
from test_pipeline_stop_output import SOURCE, end_and_read_stream
from test_producer_stop import FILTER
from test_stream_ends import start_producer

from tools.testbed.polling import wait_until

# Needs 2 s for the rest of its input, as a compressor does.
SLOW_FILTER = """sh -c 'dd bs=1 count=1 status=none; echo "filter is ready" >&2; sleep 2 && cat && printf .'"""


def stop_producer(cluster, script):
    """Does not wait for a member's sync, which can outlast the filter's 2 s on a busy disk."""
    sender = start_producer(cluster, script)
    wait_until(lambda: "filter is ready" in sender.read_log(), "the filter has started")
    assert sender.terminate() == 1


def stop_and_end_stream(cluster, script):
    stop_producer(cluster, f"exec bash -c {shlex.quote(script)}")
    return end_and_read_stream(cluster)


@pytest.mark.parametrize(
    "source",
    [SOURCE, "printf abc"],
    ids=["running", "exited"],
)
def test_end_includes_the_output_of_a_slow_filter(cluster, source):
    result = stop_and_end_stream(cluster, f"{source} | {SLOW_FILTER}")

    assert result == (0, b"abc.")


@pytest.mark.parametrize("wrapper", ["env", "timeout 300"])
def test_end_includes_the_output_of_a_wrapped_pipeline_that_feeds_a_filter(cluster, wrapper):
    # A source that exits at once races with the wrapper's signal.
    pipeline = f"(trap 'sleep 2; exit' TERM; sleep 20 & printf abc; wait) | {FILTER}"

    result = stop_and_end_stream(cluster, f"{wrapper} sh -c {shlex.quote(pipeline)} | cat")

    assert result == (0, b"abc.")


@pytest.mark.parametrize(
    "redirection",
    ["", "< /dev/null"],
    ids=["inherited_stdin", "own_stdin"],
)
def test_end_includes_the_output_of_the_children_of_a_filter(cluster, redirection):
    child = """sh -c 'printf "<"; echo "filter is ready" >&2; [ $0 != 1 ] || sleep 2; printf "$0>"' $number"""

    result = stop_and_end_stream(
        cluster, f"(seq 3; exec sleep 20) | while read number; do {child} {redirection}; done"
    )

    assert result == (0, b"<1><2><3>")


@pytest.mark.parametrize("descriptor", [0, 3])
def test_end_includes_the_output_of_a_filter_of_a_process_substitution(cluster, descriptor):
    command = FILTER.replace("os.read(0", f"os.read({descriptor}")

    result = stop_and_end_stream(cluster, f"{command} {descriptor}< <({SOURCE})")

    assert result == (0, b"abc.")


@pytest.mark.parametrize(
    "script",
    [
        f"{SLOW_FILTER} < <({SOURCE})",
        f"{SLOW_FILTER} < <(timeout 300 {SOURCE} | cat)",
        f"cat <({SOURCE}) | {SLOW_FILTER}",
        f"{SOURCE} > >({SLOW_FILTER})",
        f"mkfifo FIFO; {SOURCE} > FIFO & {SLOW_FILTER} < FIFO",
        f"while :; do printf abc | {SLOW_FILTER}; done",
        f"while :; do printf abc | {SLOW_FILTER}; done | cat",
        f"printf abc | timeout 300 {SLOW_FILTER} | cat; printf unexpected",
        f"(echo 1; exec sleep 20) | while read x; do sh -c 'sleep 1; printf abc' <&- | {SLOW_FILTER}; done",
        f"while read x; do printf abc | {SLOW_FILTER}; done < <(echo 1; exec sleep 20)",
    ],
    ids=lambda script: script.replace(SLOW_FILTER, "filter").replace(SOURCE, "source").replace("/", ""),
)
def test_end_includes_the_output_of_every_form_of_pipeline(cluster, script):
    result = stop_and_end_stream(cluster, script.replace("FIFO", str(cluster.directory / "fifo")))

    assert result == (0, b"abc.")


@pytest.mark.parametrize("trap", [":", "trap exit TERM"])
@pytest.mark.parametrize("is_byte_filter", [False, True])
def test_only_a_byte_filter_flushes_after_an_interrupted_command_substitution(cluster, trap, is_byte_filter):
    substitution = """$(sh -c 'sleep 1; echo "filter is ready" >&2; exec sleep 20' | cat)"""
    last_stage = "dd obs=100 status=none" if is_byte_filter else "sed s/c/c./"

    result = stop_and_end_stream(cluster, f"({trap}; printf abc; x={substitution}) | {last_stage}")

    assert result == (0, b"abc" if is_byte_filter else b"")


def test_resume_keeps_the_output_of_a_filter_whose_input_was_complete(cluster):
    stop_producer(cluster, f"printf abc | {SLOW_FILTER}; exec sleep 20")

    start_producer(cluster, "printf d", "--input-offset", "spooled").wait_for_report(timeout_s=60)

    assert run_tail(cluster, cluster.receivers[0])[:2] == (0, b"abc.d")


def test_source_that_outlasts_its_closed_stdin_is_terminated_and_reported(cluster):
    # The flood reaches the size limit, so the test need not wait for the timeout.
    marker_path = cluster.directory / "flood"
    source = f"printf a; until [ -e {marker_path} ]; do sleep 0.1; done; head -c 40000000 /dev/zero; sleep 60 & wait"
    sender = start_producer(cluster, f"echo | sh -c {shlex.quote(source)}")
    wait_for_offset(cluster.receivers[0], 1)

    sender.send_signal(signal.SIGTERM)
    marker_path.touch()

    assert "closed input pipe" in sender.wait_for_report(1, timeout_s=60)["error"]


def test_stop_warns_of_a_process_with_several_input_pipes(cluster):
    sender = start_producer(cluster, "exec bash -c " + shlex.quote(f"cat <({SOURCE}) <({SOURCE})"))
    wait_for_offset(cluster.receivers[0], 3)

    assert sender.terminate() == 1

    assert "(cat) reads a pipe, but is not recognized as a filter" in sender.read_log()
    assert end_and_read_stream(cluster) == (0, b"abc")
