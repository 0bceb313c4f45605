"""A stopped pipeline's output under wrappers, during a replay, and before a resume with other input."""

import shlex

import pytest
from stream_support import STREAM_NAME, run_tail, wait_for_offset
from take_over_support import start_confirmed_stream
from test_pipeline_stop_output import SOURCE, end_and_read_stream, stop_producer
from test_producer_stop import FILTER
from test_stream_ends import start_producer

from tools.testbed.polling import wait_until


@pytest.mark.parametrize("script", ["printf XYZ; exec sleep 20", "printf X"], ids=["longer", "ended"])
def test_input_that_is_refused_after_a_slow_comparison_keeps_the_flushed_output(cluster, script):
    stop_producer(cluster, f"{SOURCE} | {FILTER}")
    [segment_path] = (cluster.directory / "state").glob("**/*.segment.*")
    tracer = ["strace", "-D", "-f", "-P", segment_path, "-e", "inject=pread64:delay_enter=300ms"]
    arguments = ["stream", STREAM_NAME, "--input-offset", 0, "--", "sh", "-c", script]
    report = cluster.start_sender(STREAM_NAME, arguments, wrapper=tracer).wait_for_report(1, timeout_s=60)
    assert "the input differs" in report["error"] and report["bytes"] == 1

    result = end_and_read_stream(cluster)

    assert result == (0, b"abc.")


@pytest.mark.parametrize("wrapper", ["env", "timeout 300", "timeout 300 timeout 200"])
def test_end_includes_the_buffered_output_of_a_wrapped_pipeline(cluster, wrapper):
    # A source that exits at once races with the wrapper's signal.
    pipeline = f"(trap 'sleep 2; exit' TERM; sleep 20 & printf abc; wait) | {FILTER}"
    stop_producer(cluster, f"exec {wrapper} sh -c {shlex.quote(pipeline)}")

    result = end_and_read_stream(cluster)

    assert result == (0, b"abc.")


@pytest.mark.parametrize(
    "content", [b"abcdefghijkl", b"abcd"]
)
def test_stop_during_a_replay_adds_nothing_that_differs_from_the_spool(cluster, content):
    assert start_confirmed_stream(cluster, content)[0].terminate() == 1
    script = "(printf ab; exec sleep 20) | " + FILTER.replace('b"."', 'b"TRAILER"')
    sender = start_producer(cluster, script, "--input-offset", 0)
    wait_until(lambda: "filter is ready" in sender.read_log(), "the filter has started")
    assert sender.terminate() == 1

    result = end_and_read_stream(cluster)

    assert result == (0, content)


@pytest.mark.parametrize("stage", ["", "cat |"])
def test_flush_of_a_producer_with_a_pipeline_on_stderr_is_spooled(cluster, stage):
    log_path = cluster.directory / "producer.log"
    script = f"exec 2> >({stage} sed -n 'w {log_path}'); trap 'printf b; exit' TERM; sleep 20 & printf a; wait"
    sender, _ = cluster.start_stream(STREAM_NAME, "--", "bash", "-c", script)
    wait_until(log_path.exists, "the logger has started")
    wait_for_offset(cluster.receivers[0], 1)
    assert sender.terminate() == 1

    start_producer(cluster, "printf c", "--input-offset", "spooled").wait_for_report(timeout_s=60)

    result = run_tail(cluster, cluster.receivers[0])[:2]
    assert result == (0, b"abc")
