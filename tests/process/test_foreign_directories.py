"""A directory that root creates in a published version disturbs neither running jobs nor later ones."""

import os

import pytest
from installation import SERVICE_USER_ID, build_user_wrapper, transfer_ownership
from storage_support import copy_binary, get_version_directory, requires_root, run_as_user, start_as_service_user
from support import DATASET, push_dataset

from tools.testbed.datasets import write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.spec import DataPath

pytestmark = requires_root

REPAIR_TIMEOUT = "10s"


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(1, data_path=DataPath.LOOPBACK)


@pytest.fixture
def receiver(cluster):
    return cluster.receivers[0]


def push_two_versions(cluster):
    for version in ("v1", "v2"):
        source = write_seeded_file(cluster.directory / version / "file", 1000, version).parent
        (source / "scratch").mkdir()
        push_dataset(cluster, source, "--version", version)


def run_gate(receiver, version, timeout=REPAIR_TIMEOUT):
    return receiver.run_command("wait", DATASET, "--version", version, "--timeout", timeout)


def start_job(cluster, receiver, version):
    """Starts a job that holds `version` until the cluster's directory is deleted."""
    script = 'echo started >&2; while [ -d "$0" ]; do sleep 0.2; done'
    command = [get_binary_path(), "wait", DATASET, "--version", version, "--data-dir", receiver.data_directory]
    job = cluster.start_process("job", [*command, "--", "sh", "-c", script, cluster.directory])
    wait_until(lambda: "started" in job.read_log(), "the job has started")


@pytest.mark.parametrize("version", ["v1", "v2"])
@pytest.mark.parametrize("has_job", [False, True])
def test_second_directory_of_root_is_removed(cluster, receiver, version, has_job):
    start_as_service_user(cluster, receiver)
    push_two_versions(cluster)
    if has_job:
        start_job(cluster, receiver, version)
    path = get_version_directory(receiver, version) / "__pycache__/module.pyc"
    write_seeded_file(path, 10, "module")
    assert run_gate(receiver, version, "60s").returncode == 0
    write_seeded_file(path, 10, "module")
    result = run_gate(receiver, version, REPAIR_TIMEOUT if has_job else "60s")
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("version", ["v1", "v2"])
@pytest.mark.parametrize(
    "owner_id", [SERVICE_USER_ID, 0]
)
def test_recreated_empty_directory_is_restored(cluster, receiver, version, owner_id):
    start_as_service_user(cluster, receiver)
    push_two_versions(cluster)
    path = get_version_directory(receiver, version) / "scratch"
    path.rmdir()
    path.mkdir()
    os.chown(path, owner_id, owner_id)
    result = run_gate(receiver, version, REPAIR_TIMEOUT if owner_id == 0 else "60s")
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("version", ["v2", "v1"])
def test_running_job_can_read_its_version_after_the_exchange(cluster, receiver, version):
    # Pausing the receiver at the exchange makes the interval deterministic.
    pause = ["strace", "-D", "-f", "-o", "/dev/null", "-e", "trace=renameat2", "-e", "inject=renameat2:signal=STOP"]
    replace_binary = ["sh", "-c", 'shift; exec "$0" "$@"', copy_binary(cluster)]
    if os.uname().machine != "x86_64":
        pytest.skip("rename() may be implemented with renameat2 on this architecture")
    transfer_ownership(cluster.directory)
    receiver.start(wrapper=[*pause, *build_user_wrapper(cluster.directory, SERVICE_USER_ID), *replace_binary])
    receiver.wait_until_ready()
    push_two_versions(cluster)
    start_job(cluster, receiver, version)
    directory = get_version_directory(receiver, version)
    inode = directory.stat().st_ino
    write_seeded_file(directory / "__pycache__/module.pyc", 10, "module")
    assert run_gate(receiver, version, "0s").returncode == 1
    wait_until(lambda: directory.stat().st_ino != inode, "the receiver has exchanged the directories")
    result = run_as_user(cluster, "cat", directory / "file")
    assert result.returncode == 0, result.stderr
