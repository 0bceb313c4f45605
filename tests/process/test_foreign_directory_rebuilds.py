"""The intact files of a version suffice to restore it after root has changed its directories."""

import os
import shutil

import pytest
from decision_support import run_operation
from installation import SERVICE_USER_ID
from storage_support import get_version_directory, requires_root, start_as_service_user
from support import DATASET, push_dataset
from test_foreign_directories import push_two_versions, run_gate

from tools.testbed.datasets import write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

pytestmark = requires_root


@pytest.mark.parametrize("has_hard_links", [True, False])
def test_directory_of_root_is_removed_from_all_members_at_once(create_cluster, has_hard_links):
    cluster = create_cluster(3, data_path=DataPath.LOOPBACK)
    for receiver in cluster.receivers:
        start_as_service_user(cluster, receiver, *([] if has_hard_links else ["--no-hard-links"]))
    push_two_versions(cluster)
    for receiver in cluster.receivers:
        write_seeded_file(get_version_directory(receiver, "v2") / "__pycache__/module.pyc", 10, "module")
    for receiver in cluster.receivers:
        run_gate(receiver, "v2", "0s")

    result = run_gate(cluster.receivers[0], "v2", "60s")

    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("version", ["v1", "v2"])
@pytest.mark.parametrize("owner_id", [SERVICE_USER_ID, 0])
def test_version_directory_of_another_user_is_restored(create_cluster, version, owner_id):
    cluster = create_cluster(3, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    start_as_service_user(cluster, receiver)
    cluster.start_receivers(cluster.receivers[1:])
    push_two_versions(cluster)
    directory = get_version_directory(receiver, version)
    os.chown(directory, owner_id, -1)
    (directory / "extra").touch()

    result = run_gate(receiver, version, "60s")

    assert result.returncode == 0, result.stderr


def replace_with_copy_of_root(directory, copy_function=shutil.copy):
    copy = directory.with_name(".copy")
    shutil.copytree(directory, copy, copy_function=copy_function)
    shutil.rmtree(directory)
    copy.rename(directory)


@pytest.fixture
def cluster(create_cluster):
    """One member, which can restore a version only from its own files."""
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    start_as_service_user(cluster, cluster.receivers[0])
    push_two_versions(cluster)
    return cluster


@pytest.mark.parametrize("version", ["v1", "v2"])
def test_copy_of_root_is_restored_repeatedly(cluster, version):
    receiver = cluster.receivers[0]
    directory = get_version_directory(receiver, version)
    for _ in range(2):
        replace_with_copy_of_root(directory)

        result = run_gate(receiver, version, "60s")

        assert result.returncode == 0, result.stderr
        assert {path.stat().st_uid for path in [directory, *directory.iterdir()]} == {SERVICE_USER_ID}
        assert (directory / "file").read_bytes() == (cluster.directory / version / "file").read_bytes()


@pytest.mark.parametrize("version", ["v1", "v2"])
def test_exact_copy_of_root_is_not_rebuilt(cluster, version):
    receiver = cluster.receivers[0]
    directory = get_version_directory(receiver, version)
    replace_with_copy_of_root(directory, shutil.copy2)

    result = run_gate(receiver, version, "60s")

    assert result.returncode == 0, result.stderr
    assert directory.stat().st_uid == 0


def test_damaged_file_in_a_copy_of_root_is_fetched(create_cluster):
    cluster = create_cluster(3, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    start_as_service_user(cluster, receiver)
    cluster.start_receivers(cluster.receivers[1:])
    push_two_versions(cluster)
    path = get_version_directory(receiver, "v2") / "file"
    status = path.stat()
    receiver.kill()
    replace_with_copy_of_root(path.parent, shutil.copy2)
    path.write_bytes(bytes(status.st_size))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    start_as_service_user(cluster, receiver)

    result = run_gate(receiver, "v2", "60s")

    assert result.returncode == 0, result.stderr
    assert path.read_bytes() == (cluster.directory / "v2/file").read_bytes()


def test_version_directory_of_root_does_not_block_a_retirement(cluster):
    receiver = cluster.receivers[0]
    directory = get_version_directory(receiver, "v1")
    replace_with_copy_of_root(directory, shutil.copy2)

    run_operation(cluster, "retire")

    wait_until(lambda: not directory.exists(), "the version directory is removed")
    push_dataset(cluster, cluster.directory / "v1", "--version", "v3")
    assert receiver.get_current_directory(DATASET).resolve().name == "v3"


def test_file_with_another_mode_survives_a_rebuild(cluster):
    receiver = cluster.receivers[0]
    directory = get_version_directory(receiver, "v2")
    receiver.kill()
    write_seeded_file(directory / "__pycache__/module.pyc", 10, "module")
    (directory / "file").chmod(0o600)
    start_as_service_user(cluster, receiver)

    result = run_gate(receiver, "v2", "60s")

    assert result.returncode == 0, result.stderr
    assert (directory / "file").read_bytes() == (cluster.directory / "v2/file").read_bytes()
