"""The directories that release 0.1.0 left on a sender and three receivers, and the program that generated them.

    TREECAST_BINARY=PATH_OF_0.1.0 PYTHONPATH=. python3 tests/process/stored_release.py

| Name        | State                                                                   |
| reference   | v1 everywhere; v2 delivered while the last receiver was down            |
| rolled-back | v1, v2, and a rollback to v1                                            |
| cancelled   | v1, and a cancelled push of v2                                          |
| interrupted | The sender of v1 was killed after an operator ejected the last receiver |
| finished    | A stream that ended                                                     |
| unfinished  | A stream whose sender was killed                                        |
"""

import contextlib
import hashlib
import os
import random
import socket
import subprocess
import zlib
from pathlib import Path

from tools.testbed.cluster import Cluster
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import ClusterSpec, DataPath

ARCHIVE_PATH = Path(__file__).with_name("fixtures") / "release-0.1.0.tar.xz"
PORT = 19400
BLOCK_SIZE = 4096


def generate_content(tag, block_count):
    """Returns distinct blocks that compress well, to keep the archive small."""
    filler = random.Random(0).randbytes(BLOCK_SIZE)
    return b"".join((f"{tag} {index}".encode() + filler)[:BLOCK_SIZE] for index in range(block_count))


STREAM_CONTENT = generate_content("stream", 100)


class StoredCluster(Cluster):
    """A cluster at the addresses in the stored rosters. Only one exists on a machine at a time."""

    def __init__(self, saved_log_directory=None):
        super().__init__(ClusterSpec(3, DataPath.LOOPBACK), saved_log_directory=saved_log_directory)

    def _create_nodes(self, resources):
        reservation = resources.enter_context(socket.socket(socket.AF_UNIX))

        def try_reserving():
            with contextlib.suppress(OSError):
                reservation.bind(f"\0treecast-test-port-{PORT}")
                return True

        wait_until(try_reserving, f"port {PORT} is free", timeout_s=500)
        super()._create_nodes(resources)

    def _create_receiver(self, placement, address, *arguments):
        return super()._create_receiver(placement, f"{address.split(':')[0]}:{PORT}", *arguments)

    def get_source(self, name):
        return self.directory / "sources" / name

    def run_sender_command(self, *arguments):
        return run_treecast(*arguments, "--state-dir", self.directory / "state")

    def unpack_archive(self):
        """Unpacks the directories, and edits the stored inode numbers and change times to match the new files.

        An upgrade keeps both, but unpacking cannot. The edited records stay in the format of 0.1.0.
        """
        subprocess.run(["tar", "-xpf", ARCHIVE_PATH, "--no-same-owner", "-C", self.directory], check=True)
        for record_path in self.directory.glob("data/*/datasets/*/labels/*/record"):
            root = record_path.parents[2]
            transfer_id = int.from_bytes(read_record(record_path)[:8], "little")
            snapshot_path = root / "logs" / f"{transfer_id:016x}" / "snapshot"
            manifest = split_sized_bytes(read_record(snapshot_path))
            times = [status.st_ctime_ns for status in stat_files(root / "versions" / record_path.parent.name)]
            write_record(snapshot_path, encode_varints(len(manifest)) + manifest + encode_varints(len(times), *times))

        statuses = stat_files(self.get_source("large"))
        stamps = b"".join(encode_varints(status.st_ino, status.st_ctime_ns) for status in statuses)
        change_digest = hashlib.sha256(encode_varints(len(statuses)) + stamps).digest()
        transfer_path = self.directory / "state" / "datasets" / "interrupted" / "transfer"
        tail = change_digest + encode_varints(0, 0)  # No delivered and no abandoned transfer.
        write_record(transfer_path, read_record(transfer_path)[: -len(tail)] + tail)


def stat_files(directory):
    return [path.stat() for path in sorted(directory.iterdir())]


def encode_varints(*values):
    output = bytearray()
    for value in values:
        while value >= 0x80:
            output.append(value & 0x7F | 0x80)
            value >>= 7
        output.append(value)
    return bytes(output)


def split_sized_bytes(data):
    """Returns the bytes that the varint at the start of `data` counts."""
    prefix_size = next(index for index, byte in enumerate(data) if byte < 0x80) + 1
    size = sum((byte & 0x7F) << (7 * index) for index, byte in enumerate(data[:prefix_size]))
    return data[prefix_size:][:size]


def read_record(path):
    return split_sized_bytes(path.read_bytes()[8:])


def write_record(path, body):
    path.write_bytes(b"TCR1" + zlib.crc32(body).to_bytes(4, "little") + encode_varints(len(body)) + body)


def write_source(directory, contents):
    directory.mkdir(parents=True)
    for name, content in contents.items():
        (directory / name).write_bytes(content)
    return directory


def wait_for_durable_offset(cluster, name, version, offset):
    def is_stored():
        transfers = [receiver.get_transfer(name, version) for receiver in cluster.receivers]
        return all(transfer.get("durable_offset", 0) >= offset for transfer in transfers)

    wait_until(is_stored, f"every receiver holds {offset} bytes of {name}")


def generate_directories(cluster):
    files = {"empty": b"", "genome": generate_content("genome", 300), "index": generate_content("old index", 20)}
    first = write_source(cluster.get_source("v1"), files)
    second = write_source(cluster.get_source("v2"), files | {"index": generate_content("new index", 20)})
    large = write_source(cluster.get_source("large"), {"reads": generate_content("reads", 1000)})
    cluster.start_receivers()
    for dataset in ("reference", "rolled-back", "cancelled"):
        cluster.start_send(first, dataset, "--version", "v1").wait_for_report()
    cluster.start_send(second, "rolled-back", "--version", "v2").wait_for_report()
    cluster.start_sender("rolled-back", ["rollback", "--dataset", "rolled-back", "--version", "v1"]).wait_for_report()

    sender = cluster.start_send(large, "cancelled", "--version", "v2", "--max-rate", "4mbit")
    wait_for_durable_offset(cluster, "cancelled", "v2", 1)
    cluster.run_sender_command("cancel", "cancelled").check_returncode()
    sender.wait_for_report(1)

    sender = cluster.start_send(large, "interrupted", "--version", "v1", "--max-rate", "4mbit")
    wait_for_durable_offset(cluster, "interrupted", "v1", 1_500_000)
    last = cluster.receivers[-1]
    cluster.run_sender_command("eject", "interrupted", last.name).check_returncode()
    wait_until(lambda: last.get_transfer("interrupted")["state"] == "ejected", "the notice has arrived")
    sender.kill()

    sender, sender_input = cluster.start_stream("finished")
    sender_input.write(STREAM_CONTENT)
    sender_input.close()
    sender.wait_for_report()
    sender, sender_input = cluster.start_stream("unfinished")
    sender_input.write(STREAM_CONTENT)
    wait_for_durable_offset(cluster, "unfinished", None, len(STREAM_CONTENT))
    sender.kill()

    last.process.terminate()
    cluster.start_send(second, "reference", "--version", "v2", "--eject-after", "5s").wait_for_report(3)
    for receiver in cluster.receivers[:-1]:
        receiver.process.terminate()


if __name__ == "__main__":
    if "0.1.0" not in run_treecast("--version").stdout:
        raise SystemExit("TREECAST_BINARY must be release 0.1.0")
    os.umask(0o022)
    with StoredCluster() as stored_cluster:
        generate_directories(stored_cluster)
        options = ["--format=posix", "--numeric-owner", "--exclude=control.sock", "-C", stored_cluster.directory]
        subprocess.run(["tar", "-cJf", ARCHIVE_PATH, *options, "keys", "data", "state", "sources"], check=True)
