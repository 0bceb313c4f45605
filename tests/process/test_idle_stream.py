"""The members of an idle stream report less often, and lose nothing by it."""

import time

from stream_support import STREAM_NAME, run_tail
from tools.testbed.polling import wait_until


def count_reports_in_two_seconds(receivers):
    first_counts = [receiver.get_counter("reports_sent") for receiver in receivers]
    time.sleep(2)
    return [receiver.get_counter("reports_sent") - first for receiver, first in zip(receivers, first_counts)]


def test_idle_stream_ejects_only_a_stopped_head_and_continues(start_cluster):
    cluster = start_cluster(6)
    sender, sender_input = cluster.start_stream(STREAM_NAME, "--eject-after", "5s", "--stripes", 1, "--max-children", 2)
    sender_input.write(b"ab")
    wait_until(lambda: sender.get_status().get("confirmed_offset") == 2, "the input is confirmed")
    wait_until(lambda: sorted(count_reports_in_two_seconds(cluster.receivers))[3] <= 6, "most members are idle")
    head = next(receiver for receiver in reversed(cluster.receivers) if receiver.get_transfer(STREAM_NAME)["children"])

    head.kill()
    wait_until(lambda: sender.get_status()["ejected_count"] > 0, "the head is ejected")
    sender_input.write(b"cd")
    sender_input.close()

    assert [entry["name"] for entry in sender.wait_for_report(3, timeout_s=60)["ejected"]] == [head.name]
    for receiver in cluster.receivers:
        assert receiver is head or run_tail(cluster, receiver)[:2] == (0, b"abcd")
