"""The directories that earlier releases left on two senders and three receivers.

generate_stored_release.py creates the archives, and lists what they hold.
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

PORT = 19400
BLOCK_SIZE = 4096


def get_archive_path(release):
    return Path(__file__).with_name("fixtures") / f"release-{release}.tar.xz"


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

    def start_operation(self, command, dataset, *options, state_name="state"):
        arguments = [command, "--dataset", dataset, *options]
        return self.start_sender(dataset, arguments, state_directory=self.directory / state_name)

    def start_other_stream(self, name, *options):
        """Like start_stream, with the state directory other-state."""
        read_descriptor, write_descriptor = os.pipe()
        state_directory = self.directory / "other-state"
        sender = self.start_sender(name, ["stream", name, *options], open(read_descriptor, "rb"), state_directory)
        return sender, self.resources.enter_context(open(write_descriptor, "wb", buffering=0))

    def unpack_archive(self, release):
        """Unpacks the directories, and edits the stored inode numbers and change times to match the new files.

        An upgrade keeps both, but unpacking cannot. The edited records stay in the format of `release`.
        """
        self.release = release
        subprocess.run(["tar", "-xpf", get_archive_path(release), "--no-same-owner", "-C", self.directory], check=True)
        if release == "0.1.0":
            return self._edit_version1_records()
        self._append_link_intervals()
        for dataset, source_name in (("interrupted", "large"), ("generated", "v2")):
            path = self.directory / "state" / "datasets" / dataset / "transfer"
            stored_digest = self.get_source(f"{source_name}.change-digest").read_bytes()
            body = read_record(path).replace(stored_digest, compute_change_digest(self.get_source(source_name)))
            path.write_bytes(encode_record(body))

    def _append_link_intervals(self):
        """Records each file's new change time as the result of a hard link, so that the snapshots need no edit."""
        for root in self.directory.glob("data/*/datasets/*"):
            body = b""
            for status in map(Path.stat, root.glob("versions/*/*")):
                interval = encode_varints(1 << 3, status.st_ino, 3 << 3, status.st_ctime_ns + 1)
                body += encode_varints(1 << 3 | 2, len(interval)) + interval
            if body:
                with (root / "links").open("ab") as journal:
                    journal.write(encode_record(body))

    def _edit_version1_records(self):
        for record_path in self.directory.glob("data/*/datasets/*/labels/*/record"):
            root = record_path.parents[2]
            transfer_id = int.from_bytes(read_record(record_path)[:8], "little")
            snapshot_path = root / "logs" / f"{transfer_id:016x}" / "snapshot"
            manifest = split_sized_bytes(read_record(snapshot_path))
            times = [status.st_ctime_ns for status in stat_files(root / "versions" / record_path.parent.name)]
            write_record(snapshot_path, encode_varints(len(manifest)) + manifest + encode_varints(len(times), *times))
        transfer_path = self.directory / "state" / "datasets" / "interrupted" / "transfer"
        tail = compute_change_digest(self.get_source("large")) + encode_varints(0, 0)  # No other transfer is listed.
        write_record(transfer_path, read_record(transfer_path)[: -len(tail)] + tail)


def compute_change_digest(directory):
    statuses = stat_files(directory)
    stamps = b"".join(encode_varints(status.st_ino, status.st_ctime_ns) for status in statuses)
    return hashlib.sha256(encode_varints(len(statuses)) + stamps).digest()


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


def encode_record(body):
    """Returns a record of format 2."""
    return b"TCR2" + (zlib.crc32(body) ^ 0xFFFFFFFF).to_bytes(4, "little") + encode_varints(len(body)) + body


def write_record(path, body):
    """Writes a record of format 1."""
    path.write_bytes(b"TCR1" + zlib.crc32(body).to_bytes(4, "little") + encode_varints(len(body)) + body)


def write_source(directory, contents):
    directory.mkdir(parents=True)
    for name, content in contents.items():
        (directory / name).write_bytes(content)
    return directory
