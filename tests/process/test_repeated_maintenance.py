"""A hung hook or a failed system call does not suspend a receiver's clean-up or falsify its status."""

import fcntl
import os
import subprocess

import pytest
from storage_support import get_version_directory, mount_data_disk, requires_root, start_as_service_user
from support import DATASET, MB, generate_source, push_dataset

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(1, data_path=DataPath.LOOPBACK)


@pytest.fixture
def receiver(cluster):
    return cluster.receivers[0]


def push_version(cluster, number):
    push_dataset(cluster, generate_source(cluster, seed=number), "--version", f"v{number}")


@pytest.mark.parametrize("has_hook_after_restart", [pytest.param(None, id="no-restart"), False, True])
def test_hung_hook_keeps_only_its_own_version(cluster, receiver, has_hook_after_restart):
    mark_path = cluster.directory / "hook-runs"
    hook = f"touch {mark_path}; while [ -e {mark_path} ]; do sleep 0.1; done"
    receiver.start("--keep-versions", "1", "--on-complete", hook)
    receiver.wait_until_ready()
    push_version(cluster, 1)
    wait_until(mark_path.exists, "the hook of v1 runs")
    push_version(cluster, 2)
    descriptor = os.open(get_version_directory(receiver, "v2"), os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    push_version(cluster, 3)
    os.close(descriptor)
    if has_hook_after_restart is not None:
        receiver.kill()
        receiver.start("--keep-versions", "1", *(["--on-complete", hook] if has_hook_after_restart else []))
    wait_until(lambda: not get_version_directory(receiver, "v2").exists(), "v2 is cleaned up")
    assert get_version_directory(receiver, "v1").exists()


@requires_root
def test_failed_hook_stays_in_the_status_while_the_datasets_cannot_be_listed(cluster, receiver):
    start_as_service_user(cluster, receiver, "--on-complete", "exit 7")
    push_version(cluster, 1)
    wait_until(lambda: receiver.get_status()["failed_hooks"], "the hook has failed")
    (receiver.data_directory / "datasets").chmod(0o311)
    cluster.start_send(generate_source(cluster, seed=2), DATASET, "--version", "v2")  # Its transfer starts a scan.
    wait_until(lambda: receiver.process.read_log().count("--on-complete: cannot list"), "a scan has failed")
    assert all(receiver.get_status()["failed_hooks"] for _ in range(10))


def test_failed_write_of_the_stored_status_is_repeated(cluster, receiver):
    mount_data_disk(cluster, receiver, "ext4", 64 * MB)
    cluster.start_receivers()
    path = receiver.data_directory / "receiver.status"
    subprocess.run(["chattr", "+i", path], check=True)
    push_version(cluster, 1)
    wait_until(lambda: not receiver.get_transfer(DATASET)["rate_bps"], "the transfer is idle")
    subprocess.run(["chattr", "-i", path], check=True)
    wait_until(lambda: receiver.get_status() and b'"complete"' in path.read_bytes(), "the status is stored")
