"""Many other selections follow a `rollback --only` that a member has missed."""

import itertools

from decision_support import (
    EJECT_SOON,
    generate_small_source,
    get_current_label,
    push_versions,
    run_operation,
    select_members,
)

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

SELECTION_COUNT = 16


def test_absent_member_follows_a_rollback_after_many_other_selections(start_cluster):
    cluster = start_cluster(8, data_path=DataPath.LOOPBACK)
    absent, present, *others = cluster.receivers
    (source,) = push_versions(cluster, 1)
    selection = select_members(absent, present)
    run_operation(cluster, "send", generate_small_source(cluster, 2), "--version", "v2", *selection)
    absent.kill()
    run_operation(cluster, "rollback", "--version", "v1", *selection, *EJECT_SOON, expected_exit_code=3)
    for members in itertools.islice(itertools.combinations(others, 3), SELECTION_COUNT):
        run_operation(cluster, "send", source, "--version", "v1", *select_members(*members))

    cluster.start_receivers([absent])

    wait_until(lambda: get_current_label(absent) == "v1", "the member has followed the rollback", 10)
