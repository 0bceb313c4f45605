"""A consumer behind `tail | ...` that is restarted from its stored offset."""

import fcntl
import os
import struct
import termios
from pathlib import Path

import pytest

from stream_support import STREAM_NAME, run_tail, wait_for_offset
from support import MB
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

UNCONSUMED_SIZE = 1000


def is_waiting_for_consumer(tail):
    (byte_count,) = struct.unpack("i", fcntl.ioctl(tail.stdout_pipe, termios.FIONREAD, bytes(4)))
    return byte_count >= UNCONSUMED_SIZE and "S (sleeping)" in Path(f"/proc/{tail.pid}/status").read_text()


def list_segment_offsets(receiver):
    paths = (receiver.data_directory / "streams" / STREAM_NAME).glob("*.segment.*")
    return sorted(int(path.suffix[1:], 16) for path in paths)


@pytest.mark.parametrize(
    "distance",
    [-UNCONSUMED_SIZE, UNCONSUMED_SIZE],
    ids=["before_segment_end", "after_segment_end"],
)
def test_consumer_resumes_at_bytes_that_it_left_in_the_pipe(start_cluster, distance):
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK, receiver_options=("--stream-spool", "16MB"))
    receiver = cluster.receivers[0]
    content = os.urandom(32 * MB)
    sender, sender_input = cluster.start_stream(STREAM_NAME, "--rate-window", "1h")
    sender_input.write(content[:8 * MB])
    wait_for_offset(receiver, 8 * MB)
    consumer_offset = list_segment_offsets(receiver)[1] + distance

    # The consumer hangs at `consumer_offset` until the spool is full.
    tail = cluster.start_tail(receiver, STREAM_NAME)
    remaining_size = consumer_offset
    while remaining_size:
        tail.check_running()
        remaining_size -= len(os.read(tail.stdout_pipe.fileno(), remaining_size))
    wait_until(lambda: is_waiting_for_consumer(tail), "tail waits for the consumer")
    sender_input.write(content[8 * MB:])
    sender_input.close()
    wait_until(lambda: "spool_unread" in sender.get_status()["members"][0]["conditions"], "the spool is full")
    tail.kill()

    exit_code, output, log = run_tail(cluster, receiver, "--from-offset", consumer_offset, "--mark-skipped-read")
    assert exit_code == 0, log
    assert output == content[consumer_offset:]
    sender.wait_for_report()
