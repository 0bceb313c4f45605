"""A write of another process that coincides with the receiver's own write to an unpublished file."""

import contextlib
import os

import pytest
from storage_support import get_version_directory, requires_root
from support import DATASET, get_dataset_directory, probe_gate, wait_for_version

from tools.testbed.datasets import write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

# Extends the interval between the receiver's pwrite() and its fstat().
DELAY_WRAPPER = ["strace", "-D", "-f", "-o", "/dev/null", "-e", "inject=pwrite64:delay_exit=500ms"]
DELAY_WRAPPER += ["-e", "trace=pwrite64"]


@requires_root
@pytest.mark.parametrize(
    ("file_size", "keeps_file_open"),
    [(300_000, False), (100_000, False), (100_000, True), (300_000, True)],
)
def test_write_during_the_receivers_own_is_repaired(create_cluster, file_size, keeps_file_open):
    # Only a re-hash finds the write to a large file that stays open. Its repair needs a second holder.
    needs_audit = file_size == 300_000 and keeps_file_open
    cluster = create_cluster(2 if needs_audit else 1, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    receiver.start("--audit-interval", "2s" if needs_audit else "0s", wrapper=DELAY_WRAPPER)
    receiver.wait_until_ready()
    cluster.start_receivers(cluster.receivers[1:])
    source = write_seeded_file(cluster.directory / "source/file", file_size, "file")
    sender = cluster.start_send(source.parent, DATASET, "--version", "v1")

    def find_written_file():
        paths = get_dataset_directory(receiver).glob("logs/*/staging/file")
        return next((path for path in paths if any(path.read_bytes()[:16])), None)

    with contextlib.ExitStack() as open_files:
        file = open_files.enter_context(wait_until(find_written_file, "the receiver is writing the file").open("r+b"))
        os.pwrite(file.fileno(), bytes([source.read_bytes()[0] ^ 0xFF]), 0)
        if not keeps_file_open:
            file.close()
        assert sender.wait_for_report()["result"] == "delivered"
    stored_path = get_version_directory(receiver, "v1") / "file"
    if needs_audit:
        wait_until(lambda: stored_path.read_bytes() == source.read_bytes(), "the audit has repaired the file")
        wait_for_version(receiver, "v1")
    assert probe_gate(receiver, "v1") == 0
    assert stored_path.read_bytes() == source.read_bytes()
