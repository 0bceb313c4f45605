"""The packaged alert rules on the metrics of a real monitor."""

import json

import pytest

from monitor_support import (
    EARLY_EJECTION,
    list_firing_alerts,
    select_receivers,
    start_monitor_with_inventory,
    start_version,
)
from operations_support import open_url, read_metric
from support import DATASET, start_operation, start_slow_push, wait_for_version
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until


def cancel_push(sender):
    run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).check_returncode()
    sender.wait_for_report(1)


@pytest.mark.parametrize("is_canary", [False, True])
def test_latest_version_is_unchanged_by_a_push_that_nobody_published(cluster, is_canary):
    *publishers, other = cluster.receivers
    start_version(cluster, 1).wait_for_report()
    if is_canary:
        start_version(cluster, 2, *select_receivers(*publishers)).wait_for_report()
    else:
        other.kill()
        sender = start_version(cluster, 2, "--eject-after", "10m")
        for receiver in publishers:
            wait_for_version(receiver, "v2")
        sender.kill()
    cancel_push(start_slow_push(cluster, 30, "--max-rate", "2mbit", seed=3)[0])
    address = start_monitor_with_inventory(cluster)
    inventory = json.load(open_url(address, "/overview.json"))["inventory"]
    expected_states = ["up_to_date", "up_to_date", "not_selected" if is_canary else "unreachable"]
    assert (inventory["version"], [member["state"] for member in inventory["members"]]) == ("v2", expected_states)


def test_ejection_by_a_revocation_is_counted(cluster):
    for number in 1, 2:
        start_version(cluster, number).wait_for_report()
    cluster.receivers[-1].kill()
    start_operation(cluster, "revoke", "--version", "v1", *EARLY_EJECTION).wait_for_report(3)
    address = start_monitor_with_inventory(cluster)
    assert read_metric(address, "send_ejected_members") == 1
    assert json.load(open_url(address, "/status.json"))["operation"] == "revoke"
    assert list_firing_alerts(cluster, address, 5) == {"TreecastMembersEjected"}


@pytest.mark.parametrize("operation", ["canary", "retire"])
def test_ejection_alert_lasts_an_hour_from_the_latest_verdict(cluster, operation):
    start_version(cluster, 1).wait_for_report()
    (path,) = cluster.directory.glob("state/datasets/*/reports/*.json")
    path.write_text(json.dumps(json.loads(path.read_text()) | {"finished_at": "2020-01-01T00:00:00.000Z"}))
    cluster.receivers[-1].kill()
    if operation == "canary":
        start_version(cluster, 2, *select_receivers(*cluster.receivers[1:]), *EARLY_EJECTION).wait_for_report(3)
    else:
        start_operation(cluster, "retire", *EARLY_EJECTION).wait_for_report(3)
    address = start_monitor_with_inventory(cluster)
    assert "TreecastMembersEjected" in list_firing_alerts(cluster, address, 5)
    assert "TreecastMembersEjected" not in list_firing_alerts(cluster, address, 65)


def test_dataset_that_this_state_never_delivered_raises_an_alert_until_it_is_retired(cluster):
    start_version(cluster, 1, state_name="lost-state").wait_for_report()
    assert start_operation(cluster, "send", cluster.directory / "missing").wait_for_exit() == 2
    address = start_monitor_with_inventory(cluster)
    alerts = [list_firing_alerts(cluster, address, hours * 60) for hours in (25, 27)]
    start_operation(cluster, "retire").wait_for_report()
    alerts.append(list_firing_alerts(cluster, start_monitor_with_inventory(cluster), 27 * 60))
    assert alerts == [set(), {"TreecastPushMissing"}, set()]


def test_cancelled_push_raises_no_alert(cluster):
    start_version(cluster, 1).wait_for_report()
    cancel_push(start_slow_push(cluster, 30, "--max-rate", "2mbit", seed=2)[0])
    assert list_firing_alerts(cluster, start_monitor_with_inventory(cluster), 20) == set()


def test_cancelled_stream_raises_no_alert(cluster):
    sender, _ = cluster.start_stream("updates")
    wait_until(lambda: sender.get_status().get("joined_count") == 3, "every member has joined")
    run_treecast("cancel", "updates", "--stream", "--state-dir", sender.state_directory).check_returncode()
    sender.wait_for_report(1)
    assert list_firing_alerts(cluster, start_monitor_with_inventory(cluster), 20) == set()


def test_refused_push_of_revoked_contents_raises_no_alert(cluster):
    for number in 1, 2:
        start_version(cluster, number).wait_for_report()
    start_operation(cluster, "revoke", "--version", "v1").wait_for_report()
    assert start_version(cluster, 1, "--version", "v3").wait_for_exit() == 2
    assert list_firing_alerts(cluster, start_monitor_with_inventory(cluster), 20) == set()


def test_push_that_a_newer_sender_stopped_is_superseded(cluster):
    start_version(cluster, 1).wait_for_report()
    sender, _ = start_slow_push(cluster, 30, "--max-rate", "2mbit", seed=2)
    start_version(cluster, 3, state_name="other-state").wait_for_report()
    sender.wait_for_report(1)
    address = start_monitor_with_inventory(cluster)
    alerts = list_firing_alerts(cluster, address, 20)
    start_operation(cluster, "revoke", "--version", "v1").wait_for_report()
    assert (alerts, read_metric(address, "send_state", state="superseded")) == (set(), 1)
