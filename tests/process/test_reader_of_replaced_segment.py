"""A running reader keeps its unread data while the receiver replaces the segment that it reads."""

import os
import subprocess

import pytest
from known_bugs import expect_bug, mark_open_bug
from storage_support import mount_data_disk
from stream_support import STREAM_NAME
from support import MB
from take_over_support import get_spool_directory, start_confirmed_stream, write_and_confirm

from tools.testbed.loop_disk import corrupt_image
from tools.testbed.spec import DataPath


@pytest.mark.parametrize(
    "has_bad_block", [False, pytest.param(True, marks=mark_open_bug("replaced-segment-loses-reader-lock"))]
)
def test_paused_reader_keeps_its_data_through_a_repair(create_cluster, has_bad_block):
    options = ("--stream-retention", "1MB", "--stream-spool", "32MB")
    cluster = create_cluster(data_path=DataPath.LOOPBACK, receiver_options=options)
    receiver = cluster.receivers[0]
    image_path = mount_data_disk(cluster, receiver, "btrfs")
    cluster.start_receivers()
    content = os.urandom(16 * MB)
    tail = cluster.start_tail(receiver, STREAM_NAME)
    sender, sender_input = start_confirmed_stream(cluster, content[:1000])
    output = tail.stdout_pipe.read(1000)
    tail.pause()
    write_and_confirm(sender, sender_input, content[1000:MB], MB)
    receiver.kill()
    subprocess.run(["sync", "--file-system", receiver.data_directory], check=True)
    if has_bad_block:
        corrupt_image(image_path, content[100_000:][:64])
    for path in get_spool_directory(receiver).glob("*.segment.*"):
        with path.open() as segment:
            os.posix_fadvise(segment.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    cluster.start_receivers([receiver])
    for offset in range(MB, len(content), 3 * MB):
        write_and_confirm(sender, sender_input, content[offset:][: 3 * MB], offset + 3 * MB)
    sender_input.close()
    sender.wait_for_report(timeout_s=60)

    tail.resume()
    output += tail.stdout_pipe.read()

    with expect_bug():
        assert tail.wait_for_exit(30) == 0, tail.read_log()
        assert output == content
