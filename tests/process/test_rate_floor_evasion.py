"""--min-rate applies to a member that runs only part of the time, or loses many packets."""

import itertools
import time

import pytest
from known_bugs import expect_bug, mark_open_bug
from stream_support import STREAM_NAME
from support import ONE_MB_PER_S, start_slow_push

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

FLOOR_OPTIONS = ("--min-rate", "6mbit", "--rate-window", "3s")
EJECTION_TIMEOUT_S = 20
UPTIME_S = 0.3
DOWNTIME_S = 2


def crash_receiver(receiver):
    receiver.kill()
    time.sleep(DOWNTIME_S)
    receiver.start()
    receiver.wait_until_ready()


def pause_receiver(receiver):
    receiver.process.pause()
    time.sleep(DOWNTIME_S)
    receiver.process.resume()


def get_member_status(sender, receiver):
    return next(member for member in sender.get_status()["members"] if member["name"] == receiver.name)


def start_endless_stream(cluster, *options):
    arguments = ["stream", STREAM_NAME, *options, "--", "cat", "/dev/urandom"]
    sender = cluster.start_sender(STREAM_NAME, arguments)
    wait_until(lambda: sender.get_status().get("confirmed_offset"), "every member has confirmed a part")
    return sender


def repeat_fault_until_ejection(sender, receiver, inject_fault):
    """Returns the ejection reason of `receiver`, or None after EJECTION_TIMEOUT_S."""
    deadline = time.monotonic() + EJECTION_TIMEOUT_S
    reason = None
    while not reason and time.monotonic() < deadline:
        inject_fault(receiver)
        time.sleep(UPTIME_S)
        reason = get_member_status(sender, receiver)["ejection_reason"]
    return reason


@pytest.mark.parametrize("inject_fault", [crash_receiver, pause_receiver])
def test_push_ejects_an_intermittent_member_below_the_floor(start_cluster, inject_fault):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    sender, _ = start_slow_push(cluster, 40, *FLOOR_OPTIONS)
    reason = repeat_fault_until_ejection(sender, cluster.receivers[-1], inject_fault)
    assert reason == "below_rate_floor"


@pytest.mark.parametrize("location, count", [("far,a", 1), ("near,b", 3)], ids=["site", "rack"])
def test_push_ejects_a_crashing_member_without_a_healthy_neighbour(start_cluster, location, count):
    cluster = start_cluster(7, data_path=DataPath.LOOPBACK)
    crashing = cluster.receivers[-count:]
    rows = [f"{node.name},{node.address},{location if node in crashing else 'near,a'}\n" for node in cluster.receivers]
    cluster.roster_path.write_text("name,address,site,rack\n" + "".join(rows))
    sender, _ = start_slow_push(cluster, 40, *FLOOR_OPTIONS, "--site", "near")

    def crash_receivers(_):
        for receiver in crashing:
            receiver.kill()
        time.sleep(DOWNTIME_S)
        cluster.start_receivers(crashing)

    assert repeat_fault_until_ejection(sender, crashing[-1], crash_receivers) == "below_rate_floor"


# A restart that takes 4 s at a full buffer ejects the member as unreachable.
def test_stream_ejects_a_crashing_member_that_blocks_its_buffer(start_cluster):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    sender = start_endless_stream(cluster, *ONE_MB_PER_S, *FLOOR_OPTIONS, "--buffer", "4MB")
    reason = repeat_fault_until_ejection(sender, cluster.receivers[-1], crash_receiver)
    assert reason is not None


def test_stream_ejects_a_lossy_member_below_the_floor(start_cluster):
    cluster = start_cluster(5)
    receiver = cluster.receivers[-1]
    sender = start_endless_stream(cluster, "--max-rate", "16mbit", "--min-rate", "12mbit", "--buffer", "16MB")
    cluster.fabric.set_inbound_loss(receiver.placement.host, 0.5)
    reason = repeat_fault_until_ejection(sender, receiver, lambda _: None)
    assert reason == "below_rate_floor", get_member_status(sender, receiver)


def observe_lossy_member(start_cluster):
    """Yields the ejection reason and the mean confirmed rate of a member near the floor, every EJECTION_TIMEOUT_S."""
    cluster = start_cluster(5)
    receiver = cluster.receivers[-1]
    sender = start_endless_stream(cluster, "--max-rate", "16mbit", "--min-rate", "12mbit", "--buffer", "16MB")
    cluster.fabric.set_inbound_loss(receiver.placement.host, 0.35)
    start_time, start_offset = time.monotonic(), get_member_status(sender, receiver)["confirmed_offset"]
    while True:
        reason = repeat_fault_until_ejection(sender, receiver, lambda _: None)
        confirmed_size = get_member_status(sender, receiver)["confirmed_offset"] - start_offset
        yield reason, 8 * confirmed_size / (time.monotonic() - start_time)


@mark_open_bug("member-near-rate-floor-is-ejected-late", strict=False)
def test_stream_ejects_a_lossy_member_unless_it_confirms_at_the_floor(start_cluster):
    reason, rate = next(observe_lossy_member(start_cluster))
    with expect_bug():
        assert reason == "below_rate_floor" or rate >= 12_000_000


def test_lossy_member_does_not_stay_below_the_floor(start_cluster):
    for reason, rate in itertools.islice(observe_lossy_member(start_cluster), 4):
        if reason or rate >= 12_000_000:
            break
    assert reason == "below_rate_floor" or rate >= 12_000_000
