"""A second stop of a pipeline that skips its own replay does not corrupt the end of the stream."""

import pytest
from known_bugs import expect_bug, mark_open_bug
from test_pipeline_stop_output import end_and_read_stream, stop_producer
from test_stream_ends import start_producer

from tools.testbed.polling import wait_until

# Like a compressor, it buffers its input and appends a trailer.
FILTER = """sh -c 'echo "filter is ready" >&2; dd bs=1 count=1 status=none; printf %sTRAILER "$(cat)"'"""


@pytest.mark.parametrize(
    "has_second_stop", [False, pytest.param(True, marks=mark_open_bug("stopped-skipping-replay-corrupts-end"))]
)
def test_end_has_the_output_of_the_first_stop(cluster, has_second_stop):
    stop_producer(cluster, f"(printf abc; exec sleep 60) | {FILTER}")
    if has_second_stop:
        skip = """sh -c 'echo "skip is ready" >&2; exec tail -c +$((TREECAST_INPUT_OFFSET + 1))'"""
        sender = start_producer(cluster, f"sleep 60 | {FILTER} | {skip}", "--input-offset", "spooled")
        wait_until(lambda: sender.read_log().count(" is ready") == 2, "both filters have started")
        assert sender.terminate() == 1

    result = end_and_read_stream(cluster)

    with expect_bug():
        assert result == (0, b"abcTRAILER")
