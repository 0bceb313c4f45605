"""`tail` exits before its consumer reads a short output, which counts as read only once the consumer has taken it."""

import fcntl

import pytest
from stream_support import STREAM_NAME, send_stream
from take_over_support import get_spool_directory

from tools.testbed.polling import wait_until


def is_unlocked(segment_path):
    with segment_path.open() as segment:
        try:
            fcntl.flock(segment, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


@pytest.mark.parametrize("is_consumed", [False, True])
def test_output_in_the_pipe_counts_as_read_only_after_it_is_consumed(start_cluster, is_consumed):
    cluster = start_cluster(1)
    [receiver] = cluster.receivers
    send_stream(cluster, b"content")
    tail = cluster.start_tail(receiver, STREAM_NAME)
    assert tail.wait_for_exit(30) == 0

    if is_consumed:
        assert tail.stdout_pipe.read() == b"content"
    tail.stdout_pipe.close()

    directory = get_spool_directory(receiver)
    wait_until(lambda: all(map(is_unlocked, directory.glob("*.segment.*"))), "no reader remains")
    assert bool(list(directory.glob("marks/*.read.*"))) == is_consumed
