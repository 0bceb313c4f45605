"""A second stop of a pipeline that skips its own replay does not corrupt the end of the stream."""

import pytest
from take_over_support import start_confirmed_stream
from test_pipeline_stop_output import end_and_read_stream, stop_producer
from test_stream_ends import start_producer

from tools.testbed.polling import wait_until

# Like a compressor, it buffers its input and appends a trailer.
FILTER = """sh -c 'echo "filter is ready" >&2; dd bs=1 count=1 status=none; printf %sTRAILER "$(cat)"'"""
SKIP = """sh -c 'echo "skip is ready" >&2; exec tail -c +$((TREECAST_INPUT_OFFSET + 1))'"""


def stop_replay(cluster, text, offset="spooled"):
    """Stops a resumed pipeline whose source has written `text`, and returns the report's error."""
    source = f"""sh -c 'printf "{text}"; echo "source is ready" >&2; exec sleep 60'"""
    sender = start_producer(cluster, f"{source} | {FILTER} | {SKIP}", "--input-offset", offset)
    wait_until(lambda: sender.read_log().count(" is ready") == 3, "all stages have started")
    assert sender.terminate() == 1
    return sender.read_report()["error"]


@pytest.mark.parametrize("has_second_stop", [False, True])
def test_end_has_the_output_of_the_first_stop(cluster, has_second_stop):
    stop_producer(cluster, f"(printf abc; exec sleep 60) | {FILTER}")
    if has_second_stop:
        assert "--end omits them" in stop_replay(cluster, "")

    result = end_and_read_stream(cluster)

    assert result == (0, b"abcTRAILER")


def test_unverified_flush_is_omitted_and_reported(cluster):
    start_confirmed_stream(cluster, b"abc")[0].kill()

    assert "--end omits them" in stop_replay(cluster, "a")

    assert end_and_read_stream(cluster) == (0, b"abc")


def test_complete_replay_stops_without_an_error(cluster):
    stop_producer(cluster, f"(printf abc; exec sleep 60) | {FILTER}")

    assert "not spooled" not in stop_replay(cluster, "abc")

    assert end_and_read_stream(cluster) == (0, b"abcTRAILER")


def test_shorter_replay_keeps_the_output_of_the_first_stop(cluster):
    stop_producer(cluster, f"(printf abc; exec sleep 60) | {FILTER}")

    stop_replay(cluster, "ab", offset=0)

    assert end_and_read_stream(cluster) == (0, b"abcTRAILER")
