"""A receiver that recovers its spool keeps its readers' locks, and repeats a repair that has failed."""

import os
import shutil
import subprocess

from storage_support import mount_data_disk
from stream_support import STREAM_NAME, run_tail, wait_for_offset
from support import MB
from take_over_support import damage_segment, get_spool_directory, start_confirmed_stream, write_and_confirm

from tools.testbed.loop_disk import corrupt_image
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def test_paused_reader_keeps_its_data_if_recovery_drops_its_segment(start_cluster):
    cluster = start_cluster(receiver_options=("--stream-retention", "8MB", "--stream-spool", "32MB"))
    receiver = cluster.receivers[0]
    content = os.urandom(24 * MB)
    tail = cluster.start_tail(receiver, STREAM_NAME)
    sender, sender_input = start_confirmed_stream(cluster, content[:MB])
    output = tail.stdout_pipe.read(MB)
    records = [*get_spool_directory(receiver).glob("*.checkpoint"), *get_spool_directory(receiver).glob("*.synced")]
    backups = [shutil.copy(path, cluster.directory) for path in records]
    for offset in range(MB, 7 * MB, MB):
        write_and_confirm(sender, sender_input, content[offset:][:MB], offset + MB)
        output += tail.stdout_pipe.read(MB)
    tail.pause()
    receiver.kill()
    # The state after a failed write-back: the reader has passed a frame that is neither synced nor on the disk.
    for backup, path in zip(backups, records):
        shutil.copy(backup, path)
    damage_segment(receiver, content[2 * MB + 1000:][:64])
    cluster.start_receivers([receiver])
    wait_for_offset(receiver, 7 * MB)
    for offset in range(7 * MB, len(content), MB):
        write_and_confirm(sender, sender_input, content[offset:][:MB], offset + MB)
    sender_input.close()
    sender.wait_for_report(timeout_s=60)

    tail.resume()
    output += tail.stdout_pipe.read()

    assert tail.wait_for_exit(30) == 0, tail.read_log()
    assert output == content


def test_unreadable_segment_is_replaced_after_three_failed_attempts(create_cluster):
    cluster = create_cluster(data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    image_path = mount_data_disk(cluster, receiver, "btrfs")
    cluster.start_receivers()
    content = os.urandom(MB)
    sender, sender_input = start_confirmed_stream(cluster, content)
    receiver.kill()
    subprocess.run(["sync", "--file-system", receiver.data_directory], check=True)
    corrupt_image(image_path, content[100_000:][:64])
    [segment_path] = get_spool_directory(receiver).glob("*.segment.*")
    with segment_path.open() as segment:
        os.posix_fadvise(segment.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    inode = segment_path.stat().st_ino

    receiver.start(wrapper=["strace", "-D", "-f", "-P", segment_path, "-e", "inject=renameat2:error=ENOSPC:when=1..3"])

    wait_until(lambda: segment_path.stat().st_ino != inode, "the segment is replaced", timeout_s=30)
    assert receiver.process.read_log().count("(INJECTED)") == 3
    wait_for_offset(receiver, MB)
    sender_input.close()
    assert run_tail(cluster, receiver)[:2] == (0, content)


def test_reader_names_no_offset_that_a_second_skip_discards(start_cluster):
    cluster = start_cluster(receiver_options=("--stream-spool", "8MB", "--stream-retention", "4MB"))
    receiver = cluster.receivers[0]
    content = os.urandom(21 * MB)
    sender, sender_input = start_confirmed_stream(cluster, content[:MB], "--buffer", "2MB", "--eject-after", "3s")
    receiver.kill()
    write_and_confirm(sender, sender_input, content[MB: 11 * MB], 11 * MB)
    tail = cluster.start_tail(receiver, STREAM_NAME, "--from-offset", MB)
    receiver.start(wrapper=["strace", "-D", "-f", "-o", "/dev/null", "-e", "inject=pwrite64:delay_enter=300ms"])
    directory = get_spool_directory(receiver)
    wait_until(lambda: len(list(directory.glob("*.segment.*"))) > 1, "the member has skipped")
    receiver.kill()
    write_and_confirm(sender, sender_input, content[11 * MB:], len(content))
    receiver.start("--stream-spool", "32MB", "--stream-retention", "32MB")
    wait_for_offset(receiver, len(content))
    sender_input.close()

    assert tail.wait_for_exit(30) == 1

    offset = int(tail.read_log().split("the earliest offset after it is ")[1].split()[0])
    _, output, log = run_tail(cluster, receiver, "--from-offset", offset)
    assert output and content[offset:].startswith(output), log
