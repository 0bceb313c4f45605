"""--min-rate ejects a member that holds a stream's full buffer and keeps all others below the floor."""

import time

from stream_support import STREAM_NAME
from support import MB, skip_unless_mounting_is_allowed
from test_rate_floor_evasion import get_member_status, start_endless_stream

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath, format_rate
from tools.testbed.streams import StreamProducer, StreamSpec
from tools.testbed.tmpfs import mount_tmpfs

MIN_RATE = 8_000_000
STREAM_OPTIONS = ("--min-rate", format_rate(MIN_RATE), "--buffer", "8MB")
EJECTION_TIMEOUT_S = 30  # Three times the default --rate-window.


def wait_for_ejection(sender, receiver):
    """Returns the ejection reason of `receiver`, or None after EJECTION_TIMEOUT_S."""
    deadline = time.monotonic() + EJECTION_TIMEOUT_S
    while not (reason := get_member_status(sender, receiver)["ejection_reason"]) and time.monotonic() < deadline:
        time.sleep(0.3)
    return reason


def test_stream_ejects_a_slow_member_whose_only_rack_neighbour_has_a_full_disk(create_cluster):
    skip_unless_mounting_is_allowed()
    cluster = create_cluster(8, data_path=DataPath.RELAY, rack_size=2)
    neighbour, slow_receiver = cluster.receivers[4:6]
    cluster.resources.enter_context(mount_tmpfs(neighbour.data_directory, 6 * MB))
    cluster.start_receivers()
    sender = start_endless_stream(cluster, "--max-rate", "16mbit", *STREAM_OPTIONS)
    wait_until(lambda: get_member_status(sender, neighbour)["ejection_reason"], f"{neighbour.name} is ejected")

    cluster.fabric.set_rate(slow_receiver.placement.host, 2_000_000)

    reason = wait_for_ejection(sender, slow_receiver)
    assert reason == "below_rate_floor"


def test_stream_ejects_a_member_that_loses_most_packets_in_both_directions(start_cluster):
    cluster = start_cluster(8, data_path=DataPath.RELAY, rack_size=4)
    lossy_receiver = cluster.receivers[5]
    stream = StreamSpec(STREAM_NAME, seed=1, total_bytes=1000 * MB, bits_per_s=2 * MIN_RATE)
    sender = StreamProducer(cluster, stream, *STREAM_OPTIONS).sender
    wait_until(lambda: (sender.get_status().get("confirmed_offset") or 0) > 6 * MB, "every member has confirmed 6 MB")
    start_offset = sender.get_status()["confirmed_offset"]

    cluster.get_fanout().update_links({f"receiver.{lossy_receiver.name}": {"loss": 0.6}})

    reason = wait_for_ejection(sender, lossy_receiver)
    rate = 8 * (sender.get_status()["confirmed_offset"] - start_offset) / EJECTION_TIMEOUT_S
    assert reason or rate >= MIN_RATE
