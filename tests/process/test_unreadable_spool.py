"""A receiver repairs a spool that has an unreadable block."""

import os
import subprocess

import pytest
from storage_support import mount_data_disk
from stream_support import run_tail, send_stream
from take_over_support import get_spool_directory, start_confirmed_stream, write_and_confirm

from tools.testbed.loop_disk import corrupt_image
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.mark.parametrize("offset", [1000, 30_000, 40_000], ids=["first_header", "payload", "shared_block"])
def test_restarted_receiver_repairs_an_unreadable_block(create_cluster, offset):
    cluster = create_cluster(data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    image_path = mount_data_disk(cluster, receiver, "btrfs")
    cluster.start_receivers()
    content = os.urandom(80_000)
    sender, sender_input = start_confirmed_stream(cluster, content[:40_100])
    write_and_confirm(sender, sender_input, content[40_100:], len(content))
    receiver.kill()
    subprocess.run(["sync", "--file-system", receiver.data_directory], check=True)
    corrupt_image(image_path, content[offset:][:64])
    for path in get_spool_directory(receiver).glob("*.segment.*"):
        with path.open() as segment:
            os.posix_fadvise(segment.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    cluster.start_receivers([receiver])
    sender_input.close()

    sender.wait_for_report(timeout_s=60)
    assert run_tail(cluster, receiver)[:2] == (0, content)


def test_only_holder_keeps_its_bytes_through_a_transient_read_error(start_cluster):
    cluster = start_cluster(1)
    [receiver] = cluster.receivers
    content = os.urandom(80_000)
    send_stream(cluster, content)
    receiver.kill()
    directory = get_spool_directory(receiver)
    [path] = directory.glob("*.segment.*")
    inode = path.stat().st_ino
    receiver.start(wrapper=["strace", "-D", "-f", "-P", path, "-e", "inject=pread64:error=EIO"])
    wait_until(lambda: path.stat().st_ino != inode, "the segment is replaced")
    receiver.kill()

    cluster.start_receivers()

    assert run_tail(cluster, receiver)[:2] == (0, content)
    # The restored bytes are readable before their sync, after which the original is removed.
    wait_until(lambda: not list(directory.glob("*.unreadable.*")), "the original is removed")
