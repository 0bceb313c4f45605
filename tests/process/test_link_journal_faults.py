"""A link journal that cannot be read or completed stops neither pushes nor jobs."""

import os

import pytest
from storage_support import copy_binary, requires_root, run_as_user
from support import DATASET, MB, fill_file_system, get_dataset_directory, push_dataset
from test_unreadable_blocks import BtrfsDisk

from tools.testbed.datasets import invert_bytes, write_seeded_file
from tools.testbed.spec import DataPath
from tools.testbed.tmpfs import mount_tmpfs

pytestmark = requires_root

# Btrfs provides the unreadable block. Without FICLONE, the receiver shares files through hard links, as on ext4.
NO_REFLINK_WRAPPER = "strace -D -f -o /dev/null -e trace=ioctl -e inject=ioctl:error=EOPNOTSUPP".split()


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(1, data_path=DataPath.LOOPBACK)


@pytest.fixture
def receiver(cluster):
    return cluster.receivers[0]


@pytest.mark.parametrize(
    "fault", ["changed", "unreadable"]
)
def test_damaged_link_journal_stops_no_push(cluster, receiver, fault):
    disk = BtrfsDisk(cluster, receiver)
    receiver.start(wrapper=NO_REFLINK_WRAPPER)
    receiver.wait_until_ready()
    source = write_seeded_file(cluster.directory / "source/file", MB, "file").parent
    for version in ("v1", "v2"):
        push_dataset(cluster, source, "--version", version)
    path = get_dataset_directory(receiver) / "links"
    disk.corrupt_block(path) if fault == "unreadable" else invert_bytes(path, 20)
    sender = cluster.start_send(source, DATASET, "--version", "v3")
    exit_code = sender.wait_for_exit(60)
    assert exit_code == 0, sender.read_log()


# Each of the two records of one batch of links takes between 60 kB and 120 kB.
@pytest.mark.parametrize(
    "free_bytes", [60_000, 160_000]
)
def test_push_that_fills_the_disk_while_linking_leaves_the_gate_open(cluster, receiver, free_bytes):
    cluster.resources.enter_context(mount_tmpfs(receiver.data_directory, 32 * MB))
    cluster.start_receivers()
    source = cluster.directory / "source"
    for index in range(2000):
        write_seeded_file(source / f"file{index}", 100, index)
    (source / "file0").chmod(0o600)  # The job's user cannot re-hash the version.
    push_dataset(cluster, source, "--version", "v1")
    gate = [copy_binary(cluster), "wait", DATASET, "--version", "v1", "--data-dir", receiver.data_directory]
    assert run_as_user(cluster, *gate, "--timeout", "0s").returncode == 0
    filler_path = fill_file_system(receiver.data_directory)
    os.truncate(filler_path, filler_path.stat().st_size - free_bytes)
    sender = cluster.start_send(source, DATASET, "--version", "v2")
    assert sender.wait_for_exit(60) == 1
    assert "No space left on device" in sender.read_log()
    result = run_as_user(cluster, *gate, "--timeout", "5s")
    assert result.returncode == 0, result.stderr
