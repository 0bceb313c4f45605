"""A running reader keeps its unread data while the receiver replaces the segment that it reads."""

import os
import shutil
import subprocess

import pytest
from storage_support import mount_data_disk
from stream_support import STREAM_NAME
from support import MB
from take_over_support import get_spool_directory, start_confirmed_stream, write_and_confirm

from tools.testbed.loop_disk import corrupt_image
from tools.testbed.spec import DataPath


@pytest.mark.parametrize("fault", ["none", "lasting", "transient"])
def test_paused_reader_keeps_its_data_through_a_repair(create_cluster, fault):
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
    if fault == "transient":  # The state after a replacement, with an original that is readable again.
        [path] = get_spool_directory(receiver).glob("*.segment.*")
        transfer_id, _, log_offset, _ = path.name.split(".")
        shutil.copy(path.rename(path.with_name(f"{transfer_id}.unreadable.{log_offset}.0")), path)
    if fault == "lasting":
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

    assert tail.wait_for_exit(30) == 0, tail.read_log()
    assert output == content
