"""The output that a stopped pipeline flushes is neither lost by an end of the stream, nor kept by a resume."""

import pytest
from stream_support import STREAM_NAME, run_tail, wait_for_offset
from take_over_support import run_take_over
from test_producer_stop import FILTER
from test_stream_ends import start_producer

from tools.testbed.polling import wait_until

SOURCE = "sh -c 'printf abc; exec sleep 20'"


def stop_producer(cluster, script):
    sender = start_producer(cluster, script)
    wait_until(lambda: "filter is ready" in sender.read_log(), "the filter has started")
    wait_for_offset(cluster.receivers[0], 1)
    assert sender.terminate() == 1
    return sender


def end_and_read_stream(cluster):
    cluster.start_stream(STREAM_NAME, "--end")[0].wait_for_report(timeout_s=60)
    return run_tail(cluster, cluster.receivers[0])[:2]


@pytest.mark.parametrize("script, offset", [("exit 1", "spooled"), ("printf X", 0)], ids=["failed", "refused"])
def test_resume_that_spools_nothing_keeps_the_flushed_output(cluster, script, offset):
    stop_producer(cluster, f"{SOURCE} | {FILTER}")
    assert start_producer(cluster, script, "--input-offset", offset).wait_for_report(1, timeout_s=60)["bytes"] == 1

    result = end_and_read_stream(cluster)

    assert result == (0, b"abc.")


@pytest.mark.parametrize("wrapper", ["env", "timeout 300"])
def test_end_includes_the_buffered_output_of_a_wrapped_source(cluster, wrapper):
    stop_producer(cluster, f"{wrapper} {SOURCE} | {FILTER}")

    result = end_and_read_stream(cluster)

    assert result == (0, b"abc.")


@pytest.mark.parametrize("wrapper", ["env", "timeout 300"])
def test_resume_discards_the_trailer_of_a_wrapped_filter(cluster, wrapper):
    stop_producer(cluster, f"{SOURCE} | {wrapper} {FILTER}")
    script = f"printf abcdef | {FILTER} | tail -c +$((TREECAST_INPUT_OFFSET + 1))"

    start_producer(cluster, script, "--input-offset", "spooled").wait_for_report(timeout_s=60)

    result = run_tail(cluster, cluster.receivers[0])[:2]
    assert result == (0, b"abcdef.")


@pytest.mark.parametrize(
    "redirection",
    ["> /dev/null", ""],
    ids=["own_stdout", "inherited_stdout"],
)
def test_flush_of_a_producer_with_a_logger_on_stderr_is_spooled(cluster, redirection):
    log_path = cluster.directory / "producer.log"
    script = f"exec 2> >(exec sed -n 'w {log_path}' {redirection}); trap 'printf b; exit' TERM; "
    sender, _ = cluster.start_stream(STREAM_NAME, "--", "bash", "-c", script + "sleep 20 & printf a; wait")
    wait_until(log_path.exists, "the logger has started")
    wait_for_offset(cluster.receivers[0], 1)
    assert sender.terminate() == 1

    start_producer(cluster, "printf c", "--input-offset", "spooled").wait_for_report(timeout_s=60)

    result = run_tail(cluster, cluster.receivers[0])[:2]
    assert result == (0, b"abc")


@pytest.mark.parametrize("is_fenced", [False, True])
def test_take_over_keeps_the_flushed_output_of_its_state_directory(cluster, is_fenced):
    stop_producer(cluster, f"{SOURCE} | {FILTER}")
    if is_fenced:
        assert run_take_over(cluster, host="standby") == 1

    sender, _ = cluster.start_stream(STREAM_NAME, "--take-over", "--end")
    sender.wait_for_report(timeout_s=60)

    result = run_tail(cluster, cluster.receivers[0])[:2]
    assert result == (0, b"abc.") or list(sender.state_directory.glob("streams/*/unsent-*"))
