"""A member restarts with a damaged transfer record, before it has the verdict of its current version."""

import pytest
from decision_support import (
    assert_labels_remain,
    generate_small_source,
    push_versions,
    run_operation,
    wait_for_current_label,
    wait_for_equal_records,
)
from support import DATASET, start_operation

from tools.testbed.datasets import invert_bytes
from tools.testbed.spec import DataPath


@pytest.mark.parametrize("has_stale_neighbour", [False, True])
def test_damaged_transfer_record_does_not_undo_the_current_version(start_cluster, has_stale_neighbour):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    member, other, stale = cluster.receivers
    push_versions(cluster, 1)
    wait_for_equal_records(cluster.receivers)
    stale.kill()
    options = (generate_small_source(cluster, 2), "--version", "v2")
    sender = start_operation(cluster, "send", *options)
    wait_for_current_label(member, "v2")
    for process in (sender, member, other):
        process.kill()
    invert_bytes(member.data_directory / "transfers" / f"dataset-{DATASET}", 30)

    cluster.start_receivers([member, stale] if has_stale_neighbour else [member])

    assert_labels_remain([member], ["v2"], 5)
    assert member.run_command("wait", DATASET, "--version", "v2", "--timeout", "10s").returncode == 0
    cluster.start_receivers([other] if has_stale_neighbour else [other, stale])
    run_operation(cluster, "rollback", "--version", "v1")
    wait_for_current_label(member, "v1")
