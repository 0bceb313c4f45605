"""Versions share the storage of unchanged content, and never each other's faults."""

import os
import shutil
import threading

import pytest
from storage_support import get_version_directory, mount_data_disk, start_as_service_user
from support import DATASET, MB, generate_source, probe_gate, push_dataset, wait_for_version

from tools.testbed.datasets import hash_files, invert_bytes, list_files_by_size, write_seeded_file
from tools.testbed.loop_disk import corrupt_image
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def get_inode(receiver, version, name):
    return (get_version_directory(receiver, version) / name).stat().st_ino


def wait_for_clean_up(receiver):
    wait_until(lambda: not any(receiver.data_directory.glob("datasets/*/trash/*")), "the trash is empty")


@pytest.mark.parametrize("file_system", ["ext4", "xfs", "btrfs"])
def test_next_version_needs_space_only_for_its_changes(create_cluster, file_system):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    receiver, source = cluster.receivers[0], cluster.directory / "source"
    mount_data_disk(cluster, receiver, file_system)
    start_as_service_user(cluster, receiver)
    for name in ("kept", "moved", "edited"):
        write_seeded_file(source / name, 20 * MB, name)
    push_dataset(cluster, source, "--version", "v1")
    first_digests = hash_files(source)
    with (receiver.data_directory / "filler").open("wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(receiver.data_directory).free - 15 * MB)

    (source / "moved").rename(source / "renamed")
    write_seeded_file(source / "added", MB, "added")
    if file_system != "ext4":
        with (source / "edited").open("r+b") as file:
            for offset in (7 * MB + 1, 20 * MB):
                os.pwrite(file.fileno(), os.urandom(MB), offset)
    push_dataset(cluster, source, "--version", "v2")

    receiver.kill()
    assert [probe_gate(receiver, version) for version in ("v1", "v2")] == [0, 0]
    assert hash_files(get_version_directory(receiver, "v1")) == first_digests


def test_only_a_file_with_the_same_bytes_mode_and_time_shares_its_inode(create_cluster):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    receiver, source = cluster.receivers[0], cluster.directory / "source"
    mount_data_disk(cluster, receiver, "ext4", 32 * MB)
    start_as_service_user(cluster, receiver)
    names = ["same", "other-mode", "other-time", "other-bytes"]
    for name in names:
        write_seeded_file(source / name, MB, name)
    push_dataset(cluster, source, "--version", "v1")
    first_digests = hash_files(source)

    (source / "other-mode").chmod(0o755)
    os.utime(source / "other-time", (1, 1))
    invert_bytes(source / "other-bytes", MB // 2)
    push_dataset(cluster, source, "--version", "v2")

    assert [name for name in names if get_inode(receiver, "v1", name) == get_inode(receiver, "v2", name)] == ["same"]
    assert probe_gate(receiver, "v1") == 0
    assert hash_files(get_version_directory(receiver, "v1")) == first_digests


def test_gate_stays_open_while_other_versions_are_linked_and_cleaned_up(start_cluster):
    cluster = start_cluster(1)
    receiver, source = cluster.receivers[0], cluster.directory / "source"
    for index in range(3000):
        write_seeded_file(source / str(index), 10, index)
    for version in ("v1", "v2"):
        push_dataset(cluster, source, "--version", version)
    exit_codes, is_finished = set(), threading.Event()

    def probe_until_finished():
        while not is_finished.is_set():
            exit_codes.add(probe_gate(receiver, "v2"))

    prober = threading.Thread(target=probe_until_finished)
    prober.start()
    try:
        push_dataset(cluster, source, "--version", "v3")
        wait_for_clean_up(receiver)
    finally:
        is_finished.set()
        prober.join()

    receiver.kill()
    assert exit_codes == {0}
    assert [probe_gate(receiver, version) for version in ("v1", "v2", "v3")] == [1, 0, 0]
    invert_bytes(get_version_directory(receiver, "v2") / "7", 0)
    is_shared = get_inode(receiver, "v2", "7") == get_inode(receiver, "v3", "7")
    assert [probe_gate(receiver, version) for version in ("v2", "v3")] == [1, int(is_shared)]


@pytest.mark.parametrize("file_system", ["ext4", "xfs"])
@pytest.mark.parametrize("detection", ["verify", "push"])
def test_corrupt_shared_block_is_repaired_or_closes_each_gate(create_cluster, file_system, detection):
    cluster = create_cluster(2, receiver_options=("--keep-versions", "3"))
    receiver = cluster.receivers[0]
    image_path = mount_data_disk(cluster, receiver, file_system)
    cluster.start_receivers()
    source = generate_source(cluster)
    for version in ("v1", "v2", "v3") if detection == "verify" else ("v1", "v2"):
        push_dataset(cluster, source, "--version", version)
    corrupt_image(image_path, list_files_by_size(source)[0].read_bytes()[8192:8256])

    if detection == "verify":
        assert receiver.run_command("verify", DATASET, "--version", "v1").returncode == 1
        wait_for_version(receiver, "v3")
    else:
        push_dataset(cluster, source, "--version", "v3")

    wait_until(lambda: probe_gate(receiver, "v1") == probe_gate(receiver, "v2") == 1, "the other gates are closed")
    assert receiver.run_command("verify", DATASET, "--version", "v3").returncode == 0
    assert cluster.find_wrong_copies(source, DATASET) == {}


@pytest.mark.parametrize("version", ["v1", "v2"])
def test_files_that_another_process_has_linked_are_separated(start_cluster, version):
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK)
    receiver, source = cluster.receivers[0], cluster.directory / "source"
    for index in range(8):
        os.utime(write_seeded_file(source / str(index), 1000, "equal"), (index, index))
    for label in ("v1", "v2"):
        push_dataset(cluster, source, "--version", label)
    directory = get_version_directory(receiver, version)
    directory.chmod(0o755)
    for index in range(7):
        (directory / str(index)).unlink()
        os.link(directory / "7", directory / str(index))

    for label in (version, "v1", "v2"):
        wait_for_version(receiver, label)
        paths = sorted(get_version_directory(receiver, label).iterdir())
        assert [path.stat().st_mtime for path in paths] == list(range(8))
    assert hash_files(directory) == hash_files(source)
