"""The intact files of a version suffice to restore it after root has changed its directories."""

import os

import pytest
from installation import SERVICE_USER_ID
from known_bugs import expect_bug, mark_open_bug
from storage_support import get_version_directory, requires_root, start_as_service_user
from test_foreign_directories import REPAIR_TIMEOUT, push_two_versions, run_gate

from tools.testbed.datasets import write_seeded_file
from tools.testbed.spec import DataPath

pytestmark = requires_root


@pytest.mark.parametrize(
    "has_hard_links",
    [True, pytest.param(False, marks=mark_open_bug("rebuild-ignores-files-that-it-cannot-link", strict=False))],
)
def test_directory_of_root_is_removed_from_all_members_at_once(create_cluster, has_hard_links):
    cluster = create_cluster(3, data_path=DataPath.LOOPBACK)
    for receiver in cluster.receivers:
        start_as_service_user(cluster, receiver, *([] if has_hard_links else ["--no-hard-links"]))
    push_two_versions(cluster)
    for receiver in cluster.receivers:
        write_seeded_file(get_version_directory(receiver, "v2") / "__pycache__/module.pyc", 10, "module")
    for receiver in cluster.receivers:
        run_gate(receiver, "v2", "0s")

    result = run_gate(cluster.receivers[0], "v2", "60s" if has_hard_links else REPAIR_TIMEOUT)

    with expect_bug():
        assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("version", ["v1", "v2"])
@pytest.mark.parametrize(
    "owner_id", [SERVICE_USER_ID, pytest.param(0, marks=mark_open_bug("version-directory-of-root-is-never-restored"))]
)
def test_version_directory_of_another_user_is_restored(create_cluster, version, owner_id):
    cluster = create_cluster(3, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    start_as_service_user(cluster, receiver)
    cluster.start_receivers(cluster.receivers[1:])
    push_two_versions(cluster)
    directory = get_version_directory(receiver, version)
    os.chown(directory, owner_id, -1)
    (directory / "extra").touch()

    result = run_gate(receiver, version, REPAIR_TIMEOUT if owner_id == 0 else "60s")

    with expect_bug():
        assert result.returncode == 0, result.stderr
