"""--min-rate tells a member's own link from a shared one while the member or its neighbour has a backlog."""

import time

from stream_support import STREAM_NAME
from support import DATASET, MB, generate_source
from test_partial_partitions import get_durable_offset
from test_rate_floor_evasion import get_member_status

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath
from tools.testbed.streams import StreamProducer, StreamSpec


def wait_for_ejection(sender, receiver, timeout_s):
    """Returns the ejection reason of `receiver`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (reason := get_member_status(sender, receiver)["ejection_reason"]) and time.monotonic() < deadline:
        time.sleep(0.3)
    return reason


def test_stream_ejects_a_slow_member_that_holds_the_full_buffer(start_cluster):
    cluster = start_cluster(6, data_path=DataPath.FANOUT, rack_size=3)
    slow_receiver = cluster.receivers[3]
    stream = StreamSpec(STREAM_NAME, seed=1, total_bytes=1000 * MB, bits_per_s=24_000_000)
    options = ("--min-rate", "12mbit", "--buffer", "8MB", "--rate-window", "8s")
    sender = StreamProducer(cluster, stream, *options).sender
    wait_until(lambda: (sender.get_status().get("confirmed_offset") or 0) > MB, "every member has confirmed 1 MB")

    cluster.get_fanout().update_links({f"receiver.{slow_receiver.name}": {"rate": "4mbit", "queue": "32KiB"}})

    reason = wait_for_ejection(sender, slow_receiver, timeout_s=15)
    assert reason == "below_rate_floor"


def test_push_keeps_a_member_behind_a_narrow_rack_link_whose_neighbour_was_paused(start_cluster):
    cluster = start_cluster(4, data_path=DataPath.RELAY, rack_size=2)
    healthy_receiver, neighbour = cluster.receivers[2:]
    source = generate_source(cluster, 100 * MB)
    options = ("--version", "v1", "--max-rate", "40mbit", "--min-rate", "20mbit", "--rate-window", "4s")
    sender = cluster.start_send(source, DATASET, *options)
    wait_until(lambda: neighbour.get_transfer(DATASET).get("durable_offset"), f"{neighbour.name} has stored a part")
    neighbour.process.pause()
    wait_until(lambda: get_durable_offset(healthy_receiver) > 30 * MB, f"{healthy_receiver.name} has stored 30 MB")

    cluster.get_fanout().update_links({'rack."site0/site0-rack1"': {"rate": "12mbit", "queue": "128KiB"}})
    neighbour.process.resume()

    reason = wait_for_ejection(sender, healthy_receiver, timeout_s=7)
    assert reason is None
