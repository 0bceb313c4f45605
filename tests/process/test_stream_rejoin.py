"""Members that join a stream after the data that they need has expired."""

import shutil
import time

import pytest

from stream_support import STREAM_NAME, run_tail, wait_for_offset, wipe_receiver
from support import MB
from tools.testbed.polling import wait_until
from tools.testbed.seeded_bytes import SeededBytes
from tools.testbed.streams import StreamProducer, StreamReader, StreamSpec

STREAM = StreamSpec(STREAM_NAME, seed=1, total_bytes=25 * MB)
OPTIONS = ("--buffer", "2MB", "--eject-after", "5s")


@pytest.fixture
def content():
    return SeededBytes(STREAM.seed).read(STREAM.total_bytes)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(receiver_options=("--stream-spool", "8MB"))


@pytest.mark.parametrize("is_wiped", [False, True])
def test_long_absent_member_rejoins_and_is_reported_as_late(cluster, content, is_wiped):
    late_receiver, *other_receivers = cluster.receivers
    readers = [StreamReader(cluster, receiver, STREAM) for receiver in other_receivers]
    sender, sender_input = cluster.start_stream(STREAM_NAME, *OPTIONS)
    sender_input.write(content[:MB])
    wait_for_offset(late_receiver, MB)
    late_receiver.kill()
    if is_wiped:
        shutil.rmtree(late_receiver.data_directory)
    sender_input.write(content[MB:24 * MB])
    for receiver in other_receivers:
        wait_for_offset(receiver, 24 * MB)
    wait_until(lambda: sender.get_status()["confirmed_offset"] == 24 * MB, "the stream is idle")
    time.sleep(1)  # The release point follows.
    listings = [receiver.run_command("tail", STREAM_NAME, "--list").stdout for receiver in other_receivers]
    late_receiver.start("--stream-spool", "16MB")
    wait_for_offset(late_receiver, 24 * MB)

    # Neither restart may turn the member into one that holds the whole stream.
    sender.kill()
    late_receiver.kill()
    late_receiver.start("--stream-spool", "16MB")
    sender, sender_input = cluster.start_stream(STREAM_NAME, "--input-offset", 24 * MB, *OPTIONS)
    wait_until(lambda: sender.get_status().get("ejected_count") == 0, "the member is readmitted")
    sender_input.write(content[24 * MB:])
    sender_input.close()
    report = sender.wait_for_report(3, timeout_s=60)
    for reader in readers:
        reader.wait_for_end()
    assert (report["delivered"], report["ejected"]) == ([receiver.name for receiver in other_receivers], [])
    [entry] = report["joined_late"]
    first_offset = entry["first_offset"]
    assert entry["name"] == late_receiver.name
    assert first_offset == min(int(listing.split()[1]) for listing in listings)

    # The data from before the absence is kept, and the reader stops at the gap.
    exit_code, output, log = run_tail(cluster, late_receiver)
    assert (exit_code, output) == (1, b"" if is_wiped else content[:MB])
    assert f"the earliest offset after it is {first_offset}" in log
    assert run_tail(cluster, late_receiver, "--from-offset", first_offset - 1)[:2] == (1, b"")
    exit_code, output, log = run_tail(cluster, late_receiver, "--from-offset", "earliest")
    assert (exit_code, output) == (0, content[first_offset:])
    assert f"from offset {first_offset}" in log


def test_member_that_is_wiped_under_load_rejoins_without_an_ejection(cluster, content):
    wiped_receiver, *other_receivers = cluster.receivers
    stream = StreamSpec(STREAM_NAME, STREAM.seed, STREAM.total_bytes, bits_per_s=32_000_000)
    readers = [StreamReader(cluster, receiver, stream) for receiver in cluster.receivers]
    sender = StreamProducer(cluster, stream, "--buffer", "2MB", "--max-ejected", 0).sender
    wait_until(lambda: readers[0].get_offset() > 12 * MB, "the beginning has expired")
    readers[0].tail.kill()
    wipe_receiver(cluster, wiped_receiver)
    exit_code, output, _ = run_tail(cluster, wiped_receiver, "--from-offset", "earliest")
    [entry] = sender.wait_for_report(3, timeout_s=60)["joined_late"]
    assert (exit_code, output) == (0, content[entry["first_offset"]:])
    for reader in readers[1:]:
        reader.wait_for_end()
