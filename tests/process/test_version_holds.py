"""A held version stays, a released one goes, and neither clean-up nor a repeated send closes a gate."""

import contextlib
import fcntl
import os
import subprocess

import pytest
from storage_support import get_version_directory, mount_data_disk, requires_root, start_as_service_user
from support import DATASET, MB, generate_source, get_dataset_directory, probe_gate, push_dataset, start_operation

from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.spec import DataPath


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(1, data_path=DataPath.LOOPBACK)


@pytest.fixture
def receiver(cluster):
    return cluster.receivers[0]


def push_versions(cluster, *numbers, size_bytes=MB):
    for number in numbers:
        source = cluster.directory / f"source{number}"
        if not source.exists():
            generate_source(cluster, size_bytes, number)
        push_dataset(cluster, source, "--version", f"v{number}")


def list_versions(receiver):
    return sorted(os.listdir(get_dataset_directory(receiver) / "versions"))


@contextlib.contextmanager
def lock_version(receiver, version):
    descriptor = os.open(get_version_directory(receiver, version), os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        yield
    finally:
        os.close(descriptor)


def start_job(receiver, script):
    arguments = ["wait", DATASET, "--data-dir", receiver.data_directory, "--version", "v1", "--", "sh", "-c", script]
    return subprocess.Popen([get_binary_path(), *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE)


@pytest.mark.parametrize("is_damaged", [False, True])
def test_flock_outlasts_a_repeated_send(cluster, receiver, is_damaged):
    cluster.start_receivers()
    push_versions(cluster, 1, 2)
    with lock_version(receiver, "v1"):
        if is_damaged:
            path = max(get_version_directory(receiver, "v1").rglob("*"), key=lambda entry: entry.lstat().st_size)
            path.chmod(0o644)
            path.write_bytes(b"")
        push_versions(cluster, 1, 3, 4)
        assert list_versions(receiver) == ["v1", "v3", "v4"]


def test_repeated_send_leaves_an_intact_directory_in_place(cluster, receiver):
    def read_inodes():
        directory = get_version_directory(receiver, "v1")
        return {path: (path.lstat().st_ino, path.lstat().st_mode) for path in [directory, *directory.rglob("*")]}

    cluster.start_receivers()
    push_versions(cluster, 1, 2)
    expected = read_inodes()
    sender = cluster.start_send(cluster.directory / "source1", DATASET, "--version", "v1")
    while sender.is_running():
        assert probe_gate(receiver, "v1") == 0
    sender.wait_for_report()
    assert read_inodes() == expected
    assert receiver.get_current_directory(DATASET).resolve().name == "v1"


def test_job_keeps_its_version_after_wait_is_killed(cluster, receiver):
    cluster.start_receivers()
    push_versions(cluster, 1)
    with start_job(receiver, "exec 3>&- 4>&- 5>&-; echo started; cat") as job:
        job.stdout.readline()
        job.kill()
        push_versions(cluster, 2, 3)
        assert list_versions(receiver) == ["v1", "v2", "v3"]


def test_process_that_a_finished_job_leaves_behind_holds_nothing(cluster, receiver):
    cluster.start_receivers()
    push_versions(cluster, 1)
    with start_job(receiver, "setsid --fork cat") as job:
        assert job.wait() == 0
        push_versions(cluster, 2, 3)
        assert list_versions(receiver) == ["v2", "v3"]


def test_released_version_leaves_room_for_the_next_push(cluster, receiver):
    mount_data_disk(cluster, receiver, "ext4", 64 * MB)
    cluster.start_receivers()
    push_versions(cluster, 1, size_bytes=15 * MB)
    with lock_version(receiver, "v1"):
        push_versions(cluster, 2, 3, size_bytes=15 * MB)
    push_versions(cluster, 4, size_bytes=15 * MB)


def test_restart_during_a_push_deletes_a_released_version_and_keeps_the_current_one(cluster, receiver):
    receiver.start("--keep-versions", "1")
    push_versions(cluster, 1)
    with lock_version(receiver, "v1"):
        push_versions(cluster, 2)
        source = generate_source(cluster, 20 * MB, 3)
        sender = cluster.start_send(source, DATASET, "--version", "v3", "--max-rate", "8mbit")
        wait_until(lambda: receiver.get_transfer(DATASET, "v3").get("durable_offset"), "a part is stored")
        sender.kill()
        receiver.kill()
    receiver.start("--keep-versions", "1")
    wait_until(lambda: list_versions(receiver) == ["v2"], "only the current version is left")


def test_retired_version_is_deleted_despite_a_failed_rollback(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    receiver, *others = cluster.receivers
    push_versions(cluster, 1)
    with lock_version(receiver, "v1"):
        start_operation(cluster, "retire", state_name="standby").wait_for_report()
        for other in others:
            other.kill()
        assert start_operation(cluster, "rollback", "--version", "v1", "--deadline", "3s").wait_for_exit(60) != 0
    wait_until(lambda: list_versions(receiver) == [], "the retired version is deleted")


@requires_root
def test_undeletable_entry_is_reported_and_keeps_no_other_file(cluster, receiver):
    start_as_service_user(cluster, receiver)
    push_versions(cluster, 1)
    foreign_directory = get_version_directory(receiver, "v1") / "__pycache__"
    foreign_directory.mkdir()
    (foreign_directory / "module.pyc").touch()
    push_versions(cluster, 2, 3, 4, 5)

    def list_trash_files():
        return [name for _, _, names in os.walk(get_dataset_directory(receiver) / "trash") for name in names]

    wait_until(lambda: list_trash_files() == ["module.pyc"], "only root's file is left")
    receiver.kill()
    start_as_service_user(cluster, receiver)
    wait_until(lambda: "__pycache__" in str(receiver.get_status()["warnings"]), "status names the entry")
