"""A write of another process that coincides with the receiver's own write to an unpublished file."""

import contextlib
import os

import pytest
from known_bugs import expect_bug, mark_open_bug
from storage_support import get_version_directory, requires_root
from support import DATASET, get_dataset_directory, probe_gate

from tools.testbed.datasets import write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

# Extends the interval between the receiver's pwrite() and its fstat().
DELAY_WRAPPER = ["strace", "-D", "-f", "-o", "/dev/null", "-e", "inject=pwrite64:delay_exit=500ms"]
DELAY_WRAPPER += ["-e", "trace=pwrite64"]
# Not strict: the receiver detects the write if this process is descheduled for the whole delay.
OPEN_BUG = mark_open_bug("open-writer-of-large-file-is-missed", strict=False)


@requires_root
@pytest.mark.parametrize(
    ("file_size", "keeps_file_open"),
    [(300_000, False), (100_000, False), (100_000, True), pytest.param(300_000, True, marks=OPEN_BUG)],
)
def test_write_during_the_receivers_own_is_repaired(create_cluster, file_size, keeps_file_open):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    receiver.start(wrapper=DELAY_WRAPPER)
    receiver.wait_until_ready()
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
    assert probe_gate(receiver, "v1") == 0
    with expect_bug():
        assert (get_version_directory(receiver, "v1") / "file").read_bytes() == source.read_bytes()
