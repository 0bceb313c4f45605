"""A stop keeps the buffered output of every process that filters a producer's output."""

import shlex

import pytest
from known_bugs import expect_bug, mark_open_bug
from test_pipeline_stop_output import SOURCE, end_and_read_stream, stop_producer
from test_producer_stop import FILTER

# Needs 2 s for the rest of its input, as a compressor does.
SLOW_FILTER = """sh -c 'dd bs=1 count=1 status=none; echo "filter is ready" >&2; sleep 2 && cat && printf .'"""


def stop_and_end_stream(cluster, script):
    stop_producer(cluster, f"exec bash -c {shlex.quote(script)}")
    return end_and_read_stream(cluster)


@pytest.mark.parametrize(
    "source",
    [SOURCE, pytest.param("printf abc", marks=mark_open_bug("stop-kills-filter-of-exited-source", strict=False))],
    ids=["running", "exited"],
)
def test_end_includes_the_output_of_a_slow_filter(cluster, source):
    result = stop_and_end_stream(cluster, f"{source} | {SLOW_FILTER}")

    with expect_bug():
        assert result == (0, b"abc.")


@pytest.mark.parametrize(
    "wrapper",
    ["env", pytest.param("timeout 300", marks=mark_open_bug("wrapper-in-pipeline-forwards-sigterm", strict=False))],
)
def test_end_includes_the_output_of_a_wrapped_pipeline_that_feeds_a_filter(cluster, wrapper):
    # A source that exits at once races with the wrapper's signal.
    pipeline = f"(trap 'sleep 2; exit' TERM; sleep 20 & printf abc; wait) | {FILTER}"

    result = stop_and_end_stream(cluster, f"{wrapper} sh -c {shlex.quote(pipeline)} | cat")

    with expect_bug():
        assert result == (0, b"abc.")


@pytest.mark.parametrize(
    "redirection",
    ["", pytest.param("< /dev/null", marks=mark_open_bug("stop-kills-children-of-filter", strict=False))],
    ids=["inherited_stdin", "own_stdin"],
)
def test_end_includes_the_output_of_the_children_of_a_filter(cluster, redirection):
    child = """sh -c 'printf "<"; echo "filter is ready" >&2; [ $0 != 1 ] || sleep 2; printf "$0>"' $number"""

    result = stop_and_end_stream(
        cluster, f"(seq 3; exec sleep 20) | while read number; do {child} {redirection}; done"
    )

    with expect_bug():
        assert result == (0, b"<1><2><3>")


@pytest.mark.parametrize(
    "descriptor", [0, pytest.param(3, marks=mark_open_bug("stop-kills-filter-of-process-substitution"))]
)
def test_end_includes_the_output_of_a_filter_of_a_process_substitution(cluster, descriptor):
    command = FILTER.replace("os.read(0", f"os.read({descriptor}")

    result = stop_and_end_stream(cluster, f"{command} {descriptor}< <({SOURCE})")

    with expect_bug():
        assert result == (0, b"abc.")
