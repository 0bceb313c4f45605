"""Decisions hold although the members that answer first have missed them."""

import time

import pytest
from decision_support import (
    EJECT_SOON,
    assert_labels_remain,
    generate_small_source,
    kill_receivers,
    list_current_labels,
    push_versions,
    run_operation,
    wait_for_current_label,
    wait_for_equal_records,
    wipe_receivers,
)
from support import DATASET, generate_source, start_operation

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def test_absent_member_does_not_publish_after_a_successful_cancel(start_cluster):
    cluster = start_cluster(7, data_path=DataPath.LOOPBACK)
    minority, uninformed, absent = cluster.receivers[:3], cluster.receivers[3:6], cluster.receivers[6]
    push_versions(cluster, 1)
    wait_for_equal_records(cluster.receivers)
    absent.kill()
    sender = start_operation(cluster, "send", generate_small_source(cluster, 2), "--version", "v2")
    for receiver in minority + uninformed:
        wait_for_current_label(receiver, "v2")
    kill_receivers(uninformed)

    result = run_treecast("cancel", DATASET, "--state-dir", sender.state_directory)
    sender.wait_for_report(1)
    kill_receivers(minority)
    cluster.start_receivers([*uninformed, absent])

    if "may still publish" not in result.stderr:
        result.check_returncode()
        assert_labels_remain([absent], ["v1"], 20)


def test_push_is_not_delivered_while_only_a_minority_has_its_verdict(start_cluster):
    cluster = start_cluster(7, data_path=DataPath.LOOPBACK)
    uninformed, absent = cluster.receivers[2:6], cluster.receivers[6]
    push_versions(cluster, 1)
    absent.kill()
    options = (generate_small_source(cluster, 2), "--version", "v2", "--eject-after", "9s")
    sender = start_operation(cluster, "send", *options)
    wait_until(lambda: (sender.get_status() or {}).get("complete_count") == 6, "six members have published")
    kill_receivers(uninformed)
    cluster.start_receivers([absent])

    assert "too few have confirmed" in sender.wait_for_report(1, 60)["error"]


def test_wiped_members_do_not_count_each_other_towards_a_majority(start_cluster):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    informed, wiped, stale = cluster.receivers[0], cluster.receivers[1:3], cluster.receivers[3:]
    push_versions(cluster, 2)
    wait_for_equal_records(cluster.receivers)
    kill_receivers(stale)
    run_operation(cluster, "rollback", "--version", "v1", *EJECT_SOON, expected_exit_code=3)
    run_operation(cluster, "revoke", "--version", "v2", *EJECT_SOON, expected_exit_code=3)
    informed.kill()

    wipe_receivers(cluster, wiped)
    cluster.start_receivers(stale)

    assert_labels_remain(wiped, [None] * len(wiped), 20)


@pytest.mark.parametrize("state_name, mode", [("state", ()), ("empty", ()), ("empty", ("--dry-run",))])
def test_stale_member_that_answers_first_does_not_disable_the_shrink_guard(start_cluster, state_name, mode):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    *informed, stale = cluster.receivers
    push_versions(cluster, 1)
    stale.kill()
    options = (generate_source(cluster, 101_000_000, 2), "--version", "v2", "--eject-after", "8s")
    run_operation(cluster, "send", *options, expected_exit_code=3)
    kill_receivers(informed)
    cluster.start_receivers([stale])

    options = (generate_small_source(cluster, 3), "--version", "v3", *mode)
    sender = start_operation(cluster, "send", *options, state_name=state_name)
    time.sleep(2)  # The duration of the outage.
    cluster.start_receivers(informed)

    exit_code = sender.wait_for_exit(60)
    assert exit_code != 0 and "--allow-shrink" in sender.read_log(), sender.describe_log()
    assert list_current_labels(informed) == ["v2", "v2"]
