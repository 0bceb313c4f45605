"""A member keeps, repairs and frees its storage without an operator, on unusual disks too."""

import os
import shutil
import subprocess

import pytest
from storage_support import get_version_directory, mount_data_disk
from support import (
    DATASET,
    MB,
    ONE_MB_PER_S,
    check_delivery,
    generate_source,
    get_dataset_directory,
    probe_gate,
    push_dataset,
    start_operation,
    start_slow_push,
    wait_for_version,
)

from tools.testbed.datasets import write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.fixture
def single_host(create_cluster):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    return cluster, cluster.receivers[0]


def run_while_unmounted(receiver, *command):
    """Runs `command` with the device of the data directory as its last argument."""
    directory = receiver.data_directory
    device = subprocess.check_output(["findmnt", "--noheadings", "--output", "SOURCE", directory], text=True).strip()
    for words in (["umount", directory], [*command, device], ["mount", device, directory]):
        subprocess.run(words, check=True)


def delete_published_file(receiver, name):
    get_version_directory(receiver, "v1").chmod(0o755)
    (get_version_directory(receiver, "v1") / name).unlink()


def test_current_version_is_repaired_during_an_interrupted_push(cluster):
    receiver = cluster.receivers[0]
    push_dataset(cluster, write_seeded_file(cluster.directory / "source/file", MB, "file").parent, "--version", "v1")
    start_slow_push(cluster, 20, "--version", "v2")[0].kill()
    delete_published_file(receiver, "file")
    wait_for_version(receiver, "v1")


def test_directory_in_place_of_the_current_link_is_replaced(single_host):
    cluster, receiver = single_host
    cluster.start_receivers()
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    receiver.kill()
    (get_dataset_directory(receiver) / "current").unlink()
    shutil.copytree(get_version_directory(receiver, "v1"), get_dataset_directory(receiver) / "current")
    receiver.start()
    push_dataset(cluster, generate_source(cluster, seed=2), "--version", "v2")


def test_restart_changes_no_entry_where_times_are_truncated_to_seconds(single_host):
    cluster, receiver = single_host
    mount_data_disk(cluster, receiver, "ext4", 64 * MB, format_options=["-I", "128"])
    cluster.start_receivers()
    push_dataset(cluster, write_seeded_file(cluster.directory / "source/file", MB, "file").parent, "--version", "v1")
    receiver.kill()
    path, clock_path = get_version_directory(receiver, "v1") / "file", receiver.data_directory / "clock"
    expected = path.stat().st_ctime
    wait_until(lambda: clock_path.touch() or clock_path.stat().st_ctime > expected, "the next second begins")
    receiver.start()
    receiver.wait_until_ready()
    wait_until(lambda: receiver.get_transfer(DATASET)["state"] == "complete", "the version is re-verified")
    assert path.stat().st_ctime == expected


@pytest.mark.parametrize("file_system", ["btrfs", "xfs"])
def test_push_gets_the_space_of_an_interrupted_one(single_host, file_system):
    cluster, receiver = single_host
    mount_data_disk(cluster, receiver, file_system)
    with (receiver.data_directory / "filler").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(receiver.data_directory).free - 60 * MB)
    cluster.start_receivers()
    sender = cluster.start_send(generate_source(cluster, 45 * MB), DATASET, "--max-rate", "40mbit")
    wait_until(lambda: receiver.get_transfer(DATASET).get("durable_offset", 0) > 20 * MB, "20 MB are stored")
    sender.kill()
    push_dataset(cluster, generate_source(cluster, 45 * MB, 2), "--version", "v2")


def test_revoked_version_does_not_displace_an_interrupted_push(cluster):
    for number in (1, 2):
        push_dataset(cluster, generate_source(cluster, 20 * MB, number), "--version", f"v{number}")
    start_operation(cluster, "revoke", "--version", "v1").wait_for_report()
    sender, source = start_slow_push(cluster, 10, "--version", "v3", seed=3)
    sender.kill()
    options = ["--version", "v3"]
    arguments = ["send", source, "--dataset", DATASET, *options]
    sender = cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / "standby")
    check_delivery(cluster, sender, source)
    assert cluster.receivers[0].get_transfer(DATASET)["reused_bytes"] > 0


def test_holes_free_space_on_btrfs(single_host):
    cluster, receiver = single_host
    mount_data_disk(cluster, receiver, "btrfs")
    cluster.start_receivers()
    path = write_seeded_file(cluster.directory / "source/sparse", 1000, "sparse")
    with path.open("r+b") as file:
        for offset in range(0, 100 * MB, 5 * MB):
            os.pwrite(file.fileno(), b"data", offset)
    push_dataset(cluster, path.parent)
    subprocess.run(["sync", "--file-system", receiver.data_directory], check=True)
    assert shutil.disk_usage(receiver.data_directory).used < 30 * MB


def test_sparse_file_stays_sparse_across_a_restart(single_host):
    cluster, receiver = single_host
    mount_data_disk(cluster, receiver, "ext4")
    cluster.start_receivers()
    path = write_seeded_file(cluster.directory / "source/sparse", 8 * MB, "sparse")
    os.truncate(path, 100 * MB)
    sender = cluster.start_send(path.parent, DATASET, "--version", "v1", *ONE_MB_PER_S)
    wait_until(lambda: receiver.get_transfer(DATASET).get("durable_offset"), "a part is stored")
    receiver.kill()
    receiver.start()
    check_delivery(cluster, sender, path.parent)
    assert (get_version_directory(receiver, "v1") / "sparse").stat().st_blocks * 512 < 20 * MB


@pytest.mark.parametrize("fault", ["deleted", "overwritten"])
def test_members_that_lack_different_files_of_one_frame_repair_each_other(cluster, fault):
    for receiver in cluster.receivers:
        write_seeded_file(cluster.directory / "source" / receiver.name, 20_000, receiver.name)
    push_dataset(cluster, cluster.directory / "source", "--version", "v1")
    for receiver in cluster.receivers:
        receiver.kill()
        delete_published_file(receiver, receiver.name)
        if fault == "overwritten":
            write_seeded_file(get_version_directory(receiver, "v1") / receiver.name, 20_000, "other")
    cluster.start_receivers()
    assert cluster.receivers[0].run_command("wait", DATASET, "--version", "v1", "--timeout", "12s").returncode == 0
    for receiver in cluster.receivers:
        wait_for_version(receiver, "v1")
    assert cluster.find_wrong_copies(cluster.directory / "source", DATASET) == {}


def test_linking_keeps_the_gate_open_on_change_times_that_are_ahead_of_the_clock(single_host):
    cluster, receiver = single_host
    mount_data_disk(cluster, receiver, "ext4", 64 * MB)
    cluster.start_receivers()
    source = write_seeded_file(cluster.directory / "source/file", MB, "file").parent
    push_dataset(cluster, source, "--version", "v1")
    receiver.kill()
    request = f"set_inode_field datasets/{DATASET}/versions/v1/file ctime @{int(source.stat().st_ctime) + 3600}"
    run_while_unmounted(receiver, "debugfs", "-w", "-R", request)
    receiver.start()
    wait_for_version(receiver, "v1")
    push_dataset(cluster, source, "--version", "v2")
    receiver.kill()
    assert probe_gate(receiver, "v1") == 0


def test_jobs_that_hard_link_a_shared_file_do_not_fail_the_next_push(single_host):
    cluster, receiver = single_host
    mount_data_disk(cluster, receiver, "ext4")
    cluster.start_receivers()
    source = write_seeded_file(cluster.directory / "source/file", 20 * MB, "file").parent
    push_dataset(cluster, source, "--version", "v1")
    write_seeded_file(source / "new", MB, "new")
    sender = cluster.start_send(source, DATASET, "--version", "v2", "--deadline", "30s")
    link_path = receiver.data_directory / "job-input"
    while sender.is_running():
        link_path.hardlink_to(get_version_directory(receiver, "v1") / "file")
        link_path.unlink()
    assert sender.wait_for_exit(1) == 0
