"""What the monitor and systemd make of a stream's state."""

import re

from monitor_support import list_firing_alerts, start_monitor_with_inventory
from operations_support import read_metric
from stream_support import STREAM_NAME, send_stream, wait_for_offset
from test_stream_ends import start_producer
from test_unit_restarts import read_unit

from tools.testbed.processes import REPOSITORY_ROOT


def test_member_on_an_earlier_stream_is_outdated(cluster):
    send_stream(cluster, b"first")
    cluster.write_roster(cluster.receivers[:2])
    sender, sender_input = cluster.start_stream(STREAM_NAME)
    sender_input.write(b"second")
    for receiver in cluster.receivers[:2]:
        wait_for_offset(receiver, 6)
    cluster.write_roster(cluster.receivers)

    address = start_monitor_with_inventory(cluster)

    assert read_metric(address, "inventory_outdated_members", kind="stream") == 1


def test_producer_that_keeps_failing_raises_an_alert_while_it_runs(cluster):
    for _ in range(3):
        start_producer(cluster, "printf a; exit 1", "--input-offset", "spooled").wait_for_report(1, timeout_s=60)
    start_producer(cluster, "printf a; exec sleep 300", "--input-offset", "spooled")
    wait_for_offset(cluster.receivers[0], 4)

    alerts = list_firing_alerts(cluster, start_monitor_with_inventory(cluster), 1)

    assert "TreecastStreamFailingRepeatedly" in alerts


def test_stopped_unit_has_not_failed_and_a_killed_one_restarts(cluster):
    unit = (REPOSITORY_ROOT / "packaging/systemd/treecast-stream@.service").read_text()
    options, _ = read_unit("stream")
    sender = start_producer(cluster, "printf a; exec sleep 300", *options)
    wait_for_offset(cluster.receivers[0], 1)

    exit_code = str(sender.terminate())

    for setting in "SuccessExitStatus", "RestartForceExitStatus":
        assert exit_code in re.search(f"^{setting}=(.*)", unit, re.M)[1].split()
    assert start_producer(cluster, "exit 1", "--input-offset", "spooled", *options).wait_for_exit(60) == 1
