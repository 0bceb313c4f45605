"""A `flock` on a version's directory keeps the version, also after it was rebuilt because of another user."""

import fcntl
import os

import pytest
from decision_support import generate_small_source, run_operation
from storage_support import get_version_directory, requires_root, start_as_service_user
from test_foreign_directories import push_two_versions, run_gate

from tools.testbed.datasets import write_seeded_file
from tools.testbed.spec import DataPath

pytestmark = requires_root


@pytest.mark.parametrize(
    "is_top_directory_foreign", [False, True]
)
def test_locked_version_outlasts_later_pushes_after_a_rebuild(create_cluster, is_top_directory_foreign):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    [receiver] = cluster.receivers
    start_as_service_user(cluster, receiver)
    push_two_versions(cluster)
    directory = get_version_directory(receiver, "v2")
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        if is_top_directory_foreign:
            os.chown(directory, 0, -1)
        write_seeded_file(directory / "output" / "result", 10, "result")
        result = run_gate(receiver, "v2", "60s")
        assert result.returncode == 0, result.stderr

        for number in range(3, 7):
            run_operation(cluster, "send", generate_small_source(cluster, number), "--version", f"v{number}")

        assert (directory / "file").exists()
    finally:
        os.close(descriptor)
