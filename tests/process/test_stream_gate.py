"""`wait --stream STREAM --through OFFSET`."""

import re
import shutil
import signal

import pytest

from stream_gate_support import (
    BASE, check_gate_opens, check_gate_refuses, push_base, run_wait, start_based_stream, start_discarding_reader,
    start_stream_with_gap, start_wait)
from stream_support import STREAM_NAME, send_stream, wait_for_offset
from support import DATASET, MB
from take_over_support import (
    SHORT_TIMEOUT, flip_bit, get_spool_directory, get_transfer_id, lose_sender_with_ahead_member,
    start_confirmed_stream, write_and_confirm)
from test_stream_take_over import start_take_over, write_and_wait
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

SMALL_SPOOL = ("--stream-spool", "2MB")
NO_STATEMENT = "the sender has stated no offset since this wait began"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(data_path=DataPath.LOOPBACK)


def test_gate_needs_the_version_and_the_stream_with_that_base(cluster):
    receiver = cluster.receivers[0]
    job = start_wait(cluster, receiver, 4, "--", "sh", "-c", "echo $TREECAST_VERSION $TREECAST_STREAM", version="v2")
    sender, sender_input = start_based_stream(cluster, b"abcd")
    assert check_gate_opens(cluster, receiver, 4) == 4
    check_gate_refuses(cluster, receiver, 5, "released up to offset 4 of 5", timeout="0s")
    sender_input.close()
    sender.wait_for_report()
    assert check_gate_opens(cluster, receiver, "latest") == 4
    check_gate_refuses(cluster, receiver, 5, "it has ended at offset 4, below 5")

    push_base(cluster, "v2")
    check_gate_refuses(cluster, receiver, 4, f"which has the base {DATASET}@v1", timeout="0s", version="v2")
    send_stream(cluster, b"efgh", "--base", f"{DATASET}@v3")
    check_gate_refuses(cluster, receiver, 4, f"dataset {DATASET} version v3 is not", timeout="0s", version="v3")
    assert job.is_running()
    send_stream(cluster, b"ijkl", "--base", f"{DATASET}@v2")
    assert (job.wait_for_exit(60), job.stdout_pipe.read()) == (0, b"v2 updates\n")


def test_unreleased_bytes_do_not_count(cluster):
    receiver, _, silent_receiver = cluster.receivers
    _, sender_input = start_based_stream(cluster, b"ab")
    silent_receiver.process.pause()
    write_and_wait(sender_input, b"cd", [receiver], 4)
    assert check_gate_opens(cluster, receiver, 2) == 2
    job = start_wait(cluster, receiver, "latest", "--", "printenv", "TREECAST_STREAM_OFFSET")
    check_gate_refuses(cluster, receiver, 3, "released up to offset 2 of 3", timeout="2s")
    assert job.is_running()
    silent_receiver.process.resume()
    assert (job.wait_for_exit(60), job.stdout_pipe.read()) == (0, b"4\n")


def test_bytes_that_a_take_over_abandons_never_count(cluster):
    ahead_receiver, other_receiver, _ = cluster.receivers
    sender, sender_input = start_based_stream(cluster, b"ab")
    check_gate_opens(cluster, ahead_receiver, 2)
    lose_sender_with_ahead_member(cluster, sender, sender_input, b"cd", 4)
    check_gate_refuses(cluster, ahead_receiver, 4, "released up to offset 2 of 4", timeout="0s")
    sender, sender_input = start_take_over(cluster, "--input-offset", 2, *BASE, *SHORT_TIMEOUT)
    sender_input.write(b"CDEF")
    assert check_gate_opens(cluster, other_receiver, 6) == 6
    cluster.start_receivers([ahead_receiver])
    check_gate_refuses(cluster, ahead_receiver, 4, "take-over")


def test_latest_needs_a_statement_of_the_sender_after_the_start(start_cluster):
    cluster = start_cluster(12, data_path=DataPath.LOOPBACK)
    sender, sender_input = start_based_stream(cluster, b"ab")
    jobs = [start_wait(cluster, receiver, "latest") for receiver in cluster.receivers]
    assert [job.wait_for_exit(60) for job in jobs] == [0] * len(jobs)

    # The paused member finds heartbeats in its socket that are older than the wait.
    receiver = cluster.receivers[-1]
    receiver.process.pause()
    sender_input.write(b"cd")
    wait_for_offset(cluster.receivers[0], 4)
    sender.pause()
    job = start_wait(cluster, receiver, "latest", timeout="3s")
    receiver.process.resume()
    assert job.wait_for_exit(60) == 1 and NO_STATEMENT in job.read_log()
    sender.resume()
    assert check_gate_opens(cluster, receiver, "latest") == 4

    sender.kill()
    check_gate_refuses(cluster, receiver, "latest", NO_STATEMENT, timeout="2s")
    receiver.kill()
    check_gate_refuses(cluster, receiver, "latest", NO_STATEMENT, timeout="1s")
    assert check_gate_opens(cluster, receiver, 4) == 4
    cluster.start_receivers([receiver])
    job = start_wait(cluster, receiver, "latest")
    cluster.start_stream(STREAM_NAME, *BASE, "--input-offset", 4)
    assert job.wait_for_exit(60) == 0


def test_latest_does_not_trust_a_sender_that_was_taken_over(cluster):
    stale_receiver, *other_receivers = cluster.receivers
    old_sender, _ = start_based_stream(cluster, b"ab")
    check_gate_opens(cluster, stale_receiver, "latest")
    old_sender.pause()
    stale_receiver.kill()
    sender, sender_input = start_take_over(cluster, "--input-offset", 2, *BASE, *SHORT_TIMEOUT)
    write_and_confirm(sender, sender_input, b"cd", 4)
    for process in sender, *other_receivers:
        process.kill()
    cluster.start_receivers([stale_receiver])
    old_sender.resume()
    wait_until(lambda: stale_receiver.get_transfer(STREAM_NAME)["stream"]["sender_offset"] == 2,
               "the member hears the old sender")
    check_gate_refuses(cluster, stale_receiver, "latest", NO_STATEMENT, timeout="3s")


def test_skipped_bytes_close_the_gate_and_read_ones_do_not(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK, receiver_options=SMALL_SPOOL)
    late_receiver, reading_receiver, _ = cluster.receivers
    _, _, gap_end = start_stream_with_gap(cluster)
    for _ in "before a restart", "after it":
        for through in 1001, 6 * MB, 7 * MB, "latest":
            check_gate_refuses(cluster, late_receiver, through, f"a gap from offset 1000 to {gap_end},")
        assert check_gate_opens(cluster, late_receiver, 1000) == 1000
        assert check_gate_opens(cluster, reading_receiver, "latest") == 6 * MB
        for receiver in late_receiver, reading_receiver:
            receiver.kill()
        cluster.start_receivers([late_receiver, reading_receiver])

    # Without the checkpoint, nothing shows that the trimmed bytes were read.
    reading_receiver.kill()
    flip_bit(next(get_spool_directory(reading_receiver).glob("*.checkpoint")))
    cluster.start_receivers([reading_receiver])
    check_gate_refuses(cluster, reading_receiver, 6 * MB, "a gap from offset 0 to")


def test_retention_closes_the_gate_also_for_a_replaced_stream(start_cluster):
    cluster = start_cluster(2, data_path=DataPath.LOOPBACK, receiver_options=(*SMALL_SPOOL, "--stream-retention=1MB"))
    idle_receiver, reading_receiver = cluster.receivers
    reader = start_discarding_reader(cluster, reading_receiver)
    sender, sender_input = start_based_stream(cluster, bytes(500_000), "--buffer", "300kB")
    sender_input.close()
    sender.wait_for_report()
    assert reader.wait_for_exit(60) == 0
    assert check_gate_opens(cluster, idle_receiver, "latest") == 500_000
    transfer_id = get_transfer_id(idle_receiver)

    push_base(cluster, "v2")
    start_confirmed_stream(cluster, bytes(3 * MB), "--base", f"{DATASET}@v2", "--buffer", "300kB")
    for receiver in cluster.receivers:
        assert not list(get_spool_directory(receiver).glob(f"{transfer_id}.*"))
    assert check_gate_opens(cluster, reading_receiver, "latest") == 500_000
    check_gate_refuses(cluster, idle_receiver, 1, "a gap from offset 0 to 500000,")
    gap_end = idle_receiver.get_transfer(STREAM_NAME)["stream"]["gap"]["end_offset"]
    assert 1_500_000 < gap_end < 3 * MB
    check_gate_refuses(cluster, idle_receiver, 3 * MB, f"a gap from offset 0 to {gap_end},", version="v2")


def test_lost_segment_closes_the_gate_until_it_is_repaired(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK, receiver_options=SMALL_SPOOL)
    receiver = cluster.receivers[0]
    start_based_stream(cluster, bytes(MB), "--buffer", "200kB")
    check_gate_opens(cluster, receiver, MB)
    receiver.process.pause()
    path = sorted(get_spool_directory(receiver).glob("*.segment.*"))[1]
    contents = path.read_bytes()
    path.write_bytes(contents[:100])
    check_gate_refuses(cluster, receiver, MB, "is missing or short", timeout="0s")
    receiver.process.resume()
    check_gate_opens(cluster, receiver, MB)
    assert path.read_bytes() == contents


def test_cancelled_stream_fails_a_wait_beyond_its_released_bytes(cluster):
    receiver = cluster.receivers[0]
    sender, _ = start_based_stream(cluster, b"ab")
    check_gate_opens(cluster, receiver, 2)
    job = start_wait(cluster, receiver, 3, timeout=None)
    run_treecast("cancel", STREAM_NAME, "--stream", "--state-dir", sender.state_directory).check_returncode()
    assert job.wait_for_exit(60) == 1 and "cancelled or replaced" in job.read_log()
    check_gate_refuses(cluster, receiver, "latest", "cancelled or replaced")
    assert check_gate_opens(cluster, receiver, 2) == 2


def test_offset_is_refused_if_another_stream_had_the_base(cluster):
    receiver = cluster.receivers[0]
    sender, _ = start_based_stream(cluster, b"abcd")
    check_gate_opens(cluster, receiver, 4)
    first_id = get_transfer_id(receiver)
    sender.send_signal(signal.SIGKILL)
    sender.wait_for_exit()
    shutil.rmtree(sender.state_directory / "streams")
    start_confirmed_stream(cluster, b"AB", *BASE)
    exit_code, log = run_wait(cluster, receiver, 2)
    assert exit_code == 2
    second_id = re.search(r"add --transfer (\w+)", log)[1]
    assert check_gate_opens(cluster, receiver, 2, "--transfer", second_id) == 2
    assert check_gate_opens(cluster, receiver, "latest") == 2
    check_gate_refuses(cluster, receiver, 4, "up to offset 2 of 4", "--transfer", second_id, timeout="0s")
    assert check_gate_opens(cluster, receiver, 4, "--transfer", first_id) == 4


@pytest.mark.parametrize("options, expected_message", [
    ("--stream updates", "--stream requires --through"),
    ("--through 1", "--through requires --stream"),
    ("--stream updates --through=", "--through"),
    ("--stream updates --through earliest", "--through"),
    ("--stream updates --through -1", "--through"),
    ("--stream ../updates --through 1", "--stream"),
    ("--stream updates --through 1 --transfer 12", "--transfer"),
])
def test_bad_stream_option_is_refused(tmp_path, options, expected_message):
    result = run_treecast("wait", DATASET, "--version=v1", "--data-dir", tmp_path, "--timeout=0s", *options.split())
    assert result.returncode == 2 and expected_message in result.stderr
