"""A signal stops a resumed pipeline that still repeats the spool."""

import pytest
from take_over_support import start_confirmed_stream
from test_producer_stop import FILTER
from test_stream_ends import start_producer

from tools.testbed.polling import wait_until


@pytest.mark.parametrize("text", ["abcd", "ab"])
def test_stop_of_a_pipeline_with_a_trailer_is_no_failure(cluster, text):
    assert start_confirmed_stream(cluster, b"abcd")[0].terminate() == 1
    script = f"(printf {text}; exec sleep 20) | {FILTER}"
    sender = start_producer(cluster, script, "--input-offset", 0, "--stop-exit-code", 4)
    wait_until(lambda: "filter is ready" in sender.read_log(), "the filter has started")

    exit_code = sender.terminate()

    assert exit_code == 4, sender.read_log()
