"""A block that fails with EIO costs no more than one whose bytes have changed. Btrfs reports bit rot as EIO."""

import os
import subprocess

import pytest
from decision_support import generate_small_source, push_versions
from storage_support import mount_data_disk
from stream_support import STREAM_NAME, send_stream
from support import DATASET, MB, get_ejections, start_operation
from take_over_support import get_spool_directory, start_confirmed_stream

from tools.testbed.loop_disk import corrupt_image
from tools.testbed.polling import wait_until
from tools.testbed.seeded_bytes import SeededBytes
from tools.testbed.streams import StreamReader, StreamSpec


class BtrfsDisk:
    """The data directory of `receiver`, on a Btrfs that stores even small files in blocks with checksums."""

    def __init__(self, cluster, receiver):
        self.directory = receiver.data_directory
        self._image_path = mount_data_disk(cluster, receiver, "btrfs", mount_options="max_inline=0")

    def corrupt_block(self, path, file_bytes=None):
        """Makes the block of `path` with `file_bytes` unreadable. The default is the whole of a small file."""
        subprocess.run(["sync", "--file-system", self.directory], check=True)
        corrupt_image(self._image_path, file_bytes or path.read_bytes())
        wait_until(lambda: is_unreadable(path), f"reading {path} fails")

    def corrupt_segment(self, payload):
        [path] = [path for path in self.directory.glob("streams/*/*.segment.*") if payload in path.read_bytes()]
        self.corrupt_block(path, payload)


def is_unreadable(path):
    with path.open("rb", buffering=0) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        try:
            file.read()
        except OSError:
            return True
    return False


def create_disk_and_start(cluster):
    disk = BtrfsDisk(cluster, cluster.receivers[0])
    cluster.start_receivers()
    return disk


@pytest.mark.parametrize("offset", [10, 3 * MB - 100], ids=["first-header", "last-frame"])
def test_unreadable_frame_is_repaired_for_its_reader(create_cluster, offset):
    cluster = create_cluster()
    disk = create_disk_and_start(cluster)
    stream = StreamSpec(STREAM_NAME, seed=1, total_bytes=3 * MB)
    content = SeededBytes(stream.seed).read(stream.total_bytes)
    start_confirmed_stream(cluster, content)
    disk.corrupt_segment(content[offset:offset + 16])

    reader = StreamReader(cluster, cluster.receivers[0], stream)
    wait_until(lambda: reader.get_offset() == len(content) or not reader.tail.is_running(), "tail has finished")

    assert reader.get_offset() == len(content), reader.tail.read_log()


def test_unreadable_segment_that_was_read_is_trimmed(create_cluster):
    cluster = create_cluster(receiver_options=("--stream-spool", "16MB"))
    disk = create_disk_and_start(cluster)
    stream = StreamSpec(STREAM_NAME, seed=1, total_bytes=24 * MB)
    content = SeededBytes(stream.seed).read(stream.total_bytes)
    readers = [StreamReader(cluster, receiver, stream) for receiver in cluster.receivers]
    sender, sender_input = start_confirmed_stream(cluster, content[:8 * MB])
    wait_until(lambda: readers[0].get_offset() == 8 * MB, "the consumer has read the first segments")
    disk.corrupt_segment(content[10:26])

    sender_input.write(content[8 * MB:])
    sender_input.close()
    sender.wait_for_exit(60)

    assert get_ejections(sender.read_report()) == {}


@pytest.mark.parametrize("pattern", ["*.checkpoint", "*.synced", "history"])
def test_unreadable_record_of_an_ended_stream_stops_no_later_stream(create_cluster, pattern):
    cluster = create_cluster()
    disk = create_disk_and_start(cluster)
    receiver = cluster.receivers[0]
    send_stream(cluster, b"first")
    receiver.process.terminate()
    [path] = get_spool_directory(receiver).glob(pattern)
    disk.corrupt_block(path)
    cluster.start_receivers([receiver])

    sender = cluster.start_sender(STREAM_NAME, ["stream", STREAM_NAME, "--", "printf", "second"])
    sender.wait_for_exit(60)

    assert get_ejections(sender.read_report()) == {}


def test_unreadable_binding_stops_no_rollback(create_cluster):
    cluster = create_cluster()
    disk = create_disk_and_start(cluster)
    push_versions(cluster, 2)
    disk.corrupt_block(disk.directory / "bindings" / DATASET / "v1")

    sender = start_operation(cluster, "rollback", "--version", "v1")
    sender.wait_for_exit(60)

    assert get_ejections(sender.read_report()) == {}


@pytest.mark.parametrize(
    "pattern",
    ["transfers/*/headers", "transfers/*/summary", "transfers/*/notices", "transfer", "generation", "desired-state"]
    + ["labels/v1"],
)
def test_unreadable_state_of_an_earlier_version_stops_no_command(create_cluster, pattern):
    cluster = create_cluster()
    spare_host = cluster.create_impostor(cluster.receivers[0], "sender-disk")
    disk = BtrfsDisk(cluster, spare_host)
    cluster.start_receivers()
    sources = {number: generate_small_source(cluster, number) for number in (1, 2)}

    def run_command(command, number):
        arguments = [command, *([sources[number]] if command == "send" else [])]
        arguments += ["--dataset", DATASET, "--version", f"v{number}"]
        cluster.start_sender(DATASET, arguments, state_directory=disk.directory).wait_for_report()

    run_command("send", 1)
    [path] = disk.directory.glob(f"datasets/{DATASET}/{pattern}")
    disk.corrupt_block(path)

    run_command("send", 2)
    run_command("rollback", 1)
    run_command("send", 1)
