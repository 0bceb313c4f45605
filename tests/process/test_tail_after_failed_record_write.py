"""A reader that waits for the next stream outlasts a failed write of that stream's transfer record."""

import pytest
from stream_support import STREAM_NAME, send_stream
from support import build_preload_wrapper

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.mark.parametrize("has_error", [False, True])
def test_waiting_reader_gets_the_next_stream(create_cluster, system_call_faults, has_error):
    cluster = create_cluster(2, data_path=DataPath.LOOPBACK)
    receiver, error_directory = cluster.receivers[0], cluster.directory / "pending-errors"
    error_directory.mkdir()
    receiver.start(wrapper=build_preload_wrapper(system_call_faults, FAULT_PENDING_ERRORS=error_directory))
    receiver.wait_until_ready()
    cluster.start_receivers(cluster.receivers[1:])
    send_stream(cluster, b"first", "--base", "reference@1")
    tail = cluster.start_tail(receiver, STREAM_NAME, "--base", "reference@2")
    wait_until(lambda: "waiting for stream" in tail.read_log(), "the reader waits")

    if has_error:
        (error_directory / f".stream-{STREAM_NAME}.tmp").touch()
    _, sender_input = cluster.start_stream(STREAM_NAME, "--base", "reference@2")
    sender_input.write(b"second")
    wait_until(lambda: receiver.get_transfer(STREAM_NAME).get("durable_offset") == 6, "the member has the stream")
    sender_input.close()
    assert list(error_directory.iterdir()) == []

    assert (tail.stdout_pipe.read(), tail.wait_for_exit(30)) == (b"second", 0), tail.read_log()
