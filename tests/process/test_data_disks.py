"""Data directories on file systems with unusual properties or too little space."""

import os
import subprocess

import pytest
from storage_support import get_version_directory, mount_data_disk
from support import (
    DATASET,
    MB,
    build_preload_wrapper,
    check_delivery,
    fill_file_system,
    generate_source,
    probe_gate,
    push_dataset,
    skip_unless_mounting_is_allowed,
    start_slow_push,
)

from tools.testbed.datasets import write_seeded_file
from tools.testbed.loop_disk import corrupt_image
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(1, data_path=DataPath.LOOPBACK)


@pytest.fixture
def receiver(cluster):
    return cluster.receivers[0]


def mount_memory_disk(cluster, file_system, options="defaults"):
    skip_unless_mounting_is_allowed()
    directory = cluster.receivers[0].data_directory
    directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", file_system, "-o", options, "none", directory], check=True)
    cluster.resources.callback(subprocess.check_call, ["umount", "--lazy", directory])


@pytest.mark.parametrize("detection", ["verify", "push"])
def test_verification_reads_the_disk_where_direct_io_is_buffered(cluster, receiver, detection):
    image_path = mount_data_disk(cluster, receiver, "ext4", mount_options="data=journal")
    cluster.start_receivers()
    path = write_seeded_file(cluster.directory / "source/file", MB, "file")
    push_dataset(cluster, path.parent, "--version", "v1")
    corrupt_image(image_path, path.read_bytes()[1000:1064])
    assert (get_version_directory(receiver, "v1") / "file").read_bytes() == path.read_bytes()

    if detection == "verify":
        assert receiver.run_command("verify", DATASET).returncode == 1
    else:
        push_dataset(cluster, path.parent, "--version", "v2")
        with (get_version_directory(receiver, "v2") / "file").open("rb") as copy:
            os.posix_fadvise(copy.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            assert copy.read() == path.read_bytes()


@pytest.mark.parametrize("disk", ["nr_inodes=2000", "size=8m", "ext4"])
@pytest.mark.parametrize("next_name", [DATASET, "other"])
def test_push_that_did_not_fit_leaves_room_for_the_next(cluster, receiver, disk, next_name):
    mount_data_disk(cluster, receiver, disk, 12 * MB) if disk == "ext4" else mount_memory_disk(cluster, "tmpfs", disk)
    cluster.start_receivers()
    for index in range(3000):
        write_seeded_file(cluster.directory / "tiny" / str(index), 10, index)
    sender = cluster.start_send(cluster.directory / "tiny", DATASET)
    wait_until(lambda: "No space left" in receiver.process.read_log(), "the disk is full")
    sender.wait_for_exit(60)

    source = generate_source(cluster)
    check_delivery(cluster, cluster.start_send(source, next_name), source)


def test_cancelled_push_leaves_room_for_another_dataset(cluster, receiver):
    mount_data_disk(cluster, receiver, "ext4", 64 * MB)
    cluster.start_receivers()
    sender, source = start_slow_push(cluster, 35)
    assert run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).returncode == 0
    sender.wait_for_exit(60)
    fill_file_system(receiver.data_directory)

    source = generate_source(cluster, seed=2)
    check_delivery(cluster, cluster.start_send(source, "other"), source)


def test_retry_gets_the_space_of_another_datasets_cancelled_push(create_cluster):
    cluster = create_cluster(data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    mount_data_disk(cluster, receiver, "ext4", 64 * MB)
    cluster.start_receivers()
    sender, source = start_slow_push(cluster, 30)
    assert run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).returncode == 0
    sender.wait_for_exit(60)

    cluster.start_send(source, "other", "--version", "v1").wait_for_exit(60)

    assert receiver.run_command("wait", "other", "--version", "v1", "--timeout", "30s").returncode == 0


@pytest.mark.parametrize("file_system", ["ext4", "xfs", "tmpfs"])
def test_holes_are_kept(cluster, receiver, file_system):
    mount_memory_disk(cluster, "tmpfs") if file_system == "tmpfs" else mount_data_disk(cluster, receiver, file_system)
    cluster.start_receivers()
    path = write_seeded_file(cluster.directory / "source/sparse", 1000, "sparse")
    os.truncate(path, 64 * MB)
    for version, offset in (("v1", 7 * MB + 1), ("v2", 40 * MB)):
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), os.urandom(MB), offset)
        push_dataset(cluster, path.parent, "--version", version)
        assert (get_version_directory(receiver, version) / "sparse").stat().st_blocks <= 1.1 * path.stat().st_blocks


def test_without_hard_links_a_push_changes_no_file_of_a_kept_version(cluster, receiver):
    receiver.start("--no-hard-links")
    source = generate_source(cluster)
    push_dataset(cluster, source, "--version", "v1")
    change_times = {path: path.lstat().st_ctime_ns for path in get_version_directory(receiver, "v1").rglob("*")}

    push_dataset(cluster, source, "--version", "v2")

    assert {path: path.lstat().st_ctime_ns for path in change_times} == change_times
    assert receiver.get_transfer(DATASET)["reused_bytes"] > 0.9 * MB


def test_file_system_without_direct_io(cluster, receiver):
    mount_memory_disk(cluster, "ramfs")
    cluster.start_receivers()
    push_dataset(cluster, generate_source(cluster, 20 * MB))
    assert receiver.run_command("verify", DATASET).returncode == 0


def test_denied_hard_links_become_copies(cluster, receiver, system_call_faults):
    receiver.start(wrapper=build_preload_wrapper(system_call_faults, FAULT_LINK_DENIED=1))
    source = generate_source(cluster)
    for version in ("v1", "v2"):
        push_dataset(cluster, source, "--version", version)
    assert probe_gate(receiver, "v1") == 0


def test_set_group_id_directory_where_no_mode_may_have_that_bit(cluster, receiver, system_call_faults):
    for directory in (receiver.data_directory, receiver.data_directory / "streams"):
        directory.mkdir(parents=True, exist_ok=True)
        directory.chmod(0o2755)
    receiver.start(wrapper=build_preload_wrapper(system_call_faults, FAULT_SET_ID_DENIED=1))
    push_dataset(cluster, generate_source(cluster))
    sender, sender_input = cluster.start_stream("feed")
    sender_input.write(b"record")
    sender_input.close()
    assert sender.wait_for_report()["delivered"] == [receiver.name]
