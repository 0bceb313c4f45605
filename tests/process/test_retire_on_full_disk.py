"""`retire` frees a member's disk that is full."""

from decision_support import get_current_label
from support import (
    MB,
    fill_file_system,
    generate_source,
    push_dataset,
    skip_unless_mounting_is_allowed,
    start_operation,
)

from tools.testbed.spec import DataPath


def test_retire_removes_the_dataset_from_a_full_disk(start_cluster):
    skip_unless_mounting_is_allowed()
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK, tmpfs_bytes=40 * MB)
    push_dataset(cluster, generate_source(cluster, 2 * MB))
    fill_file_system(cluster.directory / "data")

    exit_code = start_operation(cluster, "retire").wait_for_exit(60)

    assert (exit_code, get_current_label(cluster.receivers[0])) == (0, None)
