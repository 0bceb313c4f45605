"""Commands for a dataset that has only been sent with `--only`."""

import pytest
from decision_support import (
    EJECT_SOON,
    generate_small_source,
    run_operation,
    select_members,
    wait_for_current_label,
    wait_for_equal_records,
)
from support import DATASET, start_operation

from tools.testbed.nodes import run_treecast
from tools.testbed.spec import DataPath

MEMBER_COUNT = 7


def send_version(cluster, number, *options):
    return start_operation(cluster, "send", generate_small_source(cluster, number), "--version", f"v{number}", *options)


@pytest.mark.parametrize("has_fleet_version", [True, False])
def test_cancelled_canary_can_be_revoked(start_cluster, has_fleet_version):
    cluster = start_cluster(MEMBER_COUNT, data_path=DataPath.LOOPBACK)
    absent, *canaries = cluster.receivers[:3]
    first_members = cluster.receivers if has_fleet_version else cluster.receivers[:-1]
    send_version(cluster, 1, *([] if has_fleet_version else select_members(*first_members))).wait_for_report()
    wait_for_equal_records(first_members)
    absent.kill()
    sender = send_version(cluster, 2, *select_members(absent, *canaries))
    wait_for_current_label(canaries[0], "v2")
    run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).check_returncode()
    sender.wait_for_report(1)

    sender = start_operation(cluster, "revoke", "--version", "v2", *EJECT_SOON)

    exit_code = sender.wait_for_exit(60)
    assert exit_code == 3, sender.describe_log()
    wait_for_current_label(canaries[0], "v1")


@pytest.mark.parametrize("is_member_down", [False, True])
def test_later_push_does_not_wait_for_an_unselected_member(start_cluster, is_member_down):
    cluster = start_cluster(MEMBER_COUNT, data_path=DataPath.LOOPBACK)
    selection = select_members(*cluster.receivers[:2])
    for number in (1, 2):
        run_operation(cluster, "send", generate_small_source(cluster, number), "--version", f"v{number}", *selection)
    wait_for_equal_records(cluster.receivers)  # A stored record also shows whether it is confirmed.
    if is_member_down:
        cluster.receivers[-1].kill()

    sender = send_version(cluster, 3, *selection, "--deadline", "20s")

    exit_code = sender.wait_for_exit(60)
    assert exit_code == 0, sender.describe_log()


@pytest.mark.parametrize("command", ["send", "rollback"])
def test_canary_that_is_selected_again_can_be_revoked(start_cluster, command):
    cluster = start_cluster(MEMBER_COUNT, data_path=DataPath.LOOPBACK)
    selection, source = select_members(*cluster.receivers[:2]), generate_small_source(cluster, 1)
    run_operation(cluster, "send", source, "--version", "v1", *selection)
    send_version(cluster, 2, *selection).wait_for_report()
    run_operation(cluster, command, *([source] if command == "send" else []), "--version", "v1", *selection)

    run_operation(cluster, "revoke", "--version", "v1")
