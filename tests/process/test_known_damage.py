"""Damage that is known, or that a promised check finds, closes every gate that it concerns."""

import contextlib
import itertools
import subprocess
import uuid

import pytest
from storage_support import (
    copy_binary,
    get_version_directory,
    mount_data_disk,
    requires_root,
    run_as_user,
    start_as_service_user,
)
from support import (
    DATASET,
    MB,
    ONE_MB_PER_S,
    fill_file_system,
    generate_source,
    get_dataset_directory,
    probe_gate,
    push_dataset,
    start_operation,
    wait_for_version,
)

from tools.testbed.datasets import write_seeded_file
from tools.testbed.loop_disk import corrupt_image
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.spec import DataPath


class Host:
    """The first receiver of a cluster, with v1 on a disk of its own."""

    def __init__(self, cluster, file_system):
        self.cluster, self.receiver = cluster, cluster.receivers[0]
        size_bytes = (64 if file_system == "ext4" else 320) * MB
        self.image_path = mount_data_disk(cluster, self.receiver, file_system, size_bytes)
        cluster.start_receivers()
        self.path = write_seeded_file(cluster.directory / "source/file", MB, "file")
        self.push_version("v1")

    def push_version(self, version):
        push_dataset(self.cluster, self.path.parent, "--version", version)

    def corrupt_file(self, offset=1000):
        corrupt_image(self.image_path, self.path.read_bytes()[offset:][:64])

    def fill_disk(self):
        """Also takes the last blocks, and on XFS the room for another inode. Returns the path of the large file."""
        directory = self.receiver.data_directory
        path = fill_file_system(directory)
        for attempt in range(3):  # Write-back releases the blocks that were reserved for it.
            subprocess.run(["sync", "--file-system", path], check=True)
            with pytest.raises(OSError, match="No space"):
                for index in itertools.count():
                    (directory / f"filler-{attempt}-{index}").write_bytes(b"x")
        return path

    def verify_version(self, version):
        return self.receiver.run_command("verify", DATASET, "--version", version).returncode

    def wait_for_closed_gate(self, version):
        wait_until(lambda: probe_gate(self.receiver, version) != 0, f"the gate of {version} is closed")


@pytest.fixture
def create_host(create_cluster):
    return lambda count, file_system="ext4": Host(create_cluster(count, data_path=DataPath.LOOPBACK), file_system)


def test_rollback_to_the_latest_transfer_repairs_a_corrupt_copy(create_host):
    host = create_host(3)
    for offset in (1000, 500_000):
        host.corrupt_file(offset)
        start_operation(host.cluster, "rollback", "--version", "v1").wait_for_report()
        assert host.verify_version("v1") == 0


def test_resumed_push_does_not_publish_the_block_that_verify_has_reported(create_host):
    host = create_host(1)
    write_seeded_file(host.path.with_name("new"), 20 * MB, "new")
    sender = host.cluster.start_send(host.path.parent, DATASET, "--version", "v2", *ONE_MB_PER_S)
    wait_until(lambda: host.receiver.get_transfer(DATASET, "v2").get("durable_offset", 0) > MB, "the file is verified")
    sender.kill()
    host.corrupt_file()
    assert host.verify_version("v1") == 1

    host.cluster.start_send(host.path.parent, DATASET, "--version", "v2").wait_for_report()

    assert host.verify_version("v2") == 0


def test_verify_closes_the_gate_on_a_full_disk(create_host):
    host = create_host(1, "xfs")
    host.corrupt_file()
    host.fill_disk()
    assert host.verify_version("v1") == 1
    assert probe_gate(host.receiver, "v1") != 0


@requires_root
def test_verify_without_write_access_has_the_receiver_close_the_gate(create_host):
    host = create_host(1)
    host.corrupt_file()
    command = [copy_binary(host.cluster), "verify", DATASET, "--data-dir", host.receiver.data_directory]
    assert b"differs from the signed digests" in run_as_user(host.cluster, *command).stdout
    host.wait_for_closed_gate("v1")


def test_restart_on_a_full_disk_finds_corruption(create_host):
    host = create_host(1)
    host.receiver.process.terminate()
    host.corrupt_file()
    host.fill_disk()
    host.receiver.start()
    host.wait_for_closed_gate("v1")


def test_rollback_that_cannot_repair_closes_the_version_that_shares_the_block(create_host):
    host = create_host(1)
    write_seeded_file(host.path.with_name("new"), 1000, "new")
    host.push_version("v2")
    host.corrupt_file()
    start_operation(host.cluster, "rollback", "--version", "v1")
    host.wait_for_closed_gate("v2")


def test_version_is_hashed_again_after_a_reboot(create_host):
    host = create_host(1)
    boot_id_path = host.cluster.directory / "boot_id"
    boot_id_path.write_text(f"{uuid.uuid4()}\n")
    script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    wrapper = ["unshare", "--mount", "sh", "-c", script, boot_id_path]
    command = [*wrapper, get_binary_path(), "wait", DATASET, "--data-dir", host.receiver.data_directory]

    def wait_after_reboot(timeout):
        return subprocess.run([*command, "--version", "v1", "--timeout", timeout], timeout=50).returncode

    host.receiver.kill()
    assert wait_after_reboot("0s") == 0
    host.receiver.start(wrapper=wrapper)
    host.receiver.wait_until_ready()
    assert wait_after_reboot("1h") == 0  # Only the receiver's re-hash ends this wait in time.

    host.receiver.kill()
    host.corrupt_file()  # Like a write whose change time the power loss has undone.
    boot_id_path.write_text(f"{uuid.uuid4()}\n")
    assert wait_after_reboot("0s") == 1


def test_unreadable_last_block_is_repaired(create_host):
    host = create_host(3, "btrfs")
    host.corrupt_file(MB - 100)
    assert host.verify_version("v1") == 1
    wait_for_version(host.receiver, "v1")
    assert host.verify_version("v1") == 0


def test_receiver_starts_on_a_full_disk(create_host):
    host = create_host(1, "xfs")
    host.receiver.process.terminate()
    filler_path = host.fill_disk()
    host.receiver.start()
    log_line = "is listening on"
    wait_until(lambda: not host.receiver.is_running() or log_line in host.receiver.process.read_log(), "it has started")
    assert host.receiver.is_running()

    filler_path.unlink()
    host.receiver.wait_until_ready()
    host.push_version("v2")


@requires_root
@pytest.mark.parametrize("mode", [0o600, 0o644])
def test_file_that_root_has_replaced_is_restored(create_cluster, mode):
    cluster = create_cluster(data_path=DataPath.LOOPBACK)
    receiver, *others = cluster.receivers
    start_as_service_user(cluster, receiver)
    for other in others:
        other.start()
    path = write_seeded_file(cluster.directory / "source/file", 1000, "file")
    push_dataset(cluster, path.parent, "--version", "v1")
    copy_path = get_version_directory(receiver, "v1") / "file"
    copy_path.unlink()
    write_seeded_file(copy_path, 1000, "other").chmod(mode)

    wait_for_version(receiver, "v1")

    assert copy_path.read_bytes() == path.read_bytes()
    push_dataset(cluster, path.parent, "--version", "v2")


@requires_root
def test_version_with_a_directory_of_root_is_rebuilt_without_a_neighbour(create_cluster):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    start_as_service_user(cluster, receiver)
    source = generate_source(cluster)
    push_dataset(cluster, source, "--version", "v1")
    for _ in range(2):
        write_seeded_file(get_version_directory(receiver, "v1") / "__pycache__/module.pyc", 10, "module")
        wait_for_version(receiver, "v1")
        assert cluster.find_wrong_copies(source, DATASET) == {}


@pytest.mark.parametrize("name", ["versions/v1", "labels/v1/record", "current"])
def test_running_receiver_restores_a_deleted_version(cluster, name):
    source = generate_source(cluster)
    push_dataset(cluster, source, "--version", "v1")
    receiver = cluster.receivers[0]
    path = get_dataset_directory(receiver) / name
    with contextlib.suppress(NotImplementedError):
        path.chmod(0o755, follow_symlinks=False)
    path.rename(receiver.data_directory / "deleted")

    assert receiver.run_command("wait", DATASET, "--any-version", "--timeout", "45s").returncode == 0
    assert cluster.find_wrong_copies(source, DATASET) == {}
