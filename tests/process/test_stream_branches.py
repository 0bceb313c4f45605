"""`tail` never joins two branches or two streams, whatever has happened to its receiver's disk."""

import shutil

import pytest

from stream_support import STREAM_NAME, run_tail, send_stream, wait_for_offset, wipe_receiver
from support import MB
from take_over_support import (
    SHORT_TIMEOUT, copy_directory, flip_bit, generate_key, get_spool_directory, get_transfer_id, install_keys,
    lose_sender_with_ahead_member, run_take_over, start_confirmed_stream, write_and_confirm,
)
from test_stream_take_over import start_take_over
from tools.testbed.polling import wait_until
from tools.testbed.seeded_bytes import SeededBytes


def start_on_standby(cluster, text, *options):
    arguments = ["stream", STREAM_NAME, "--input-offset", "spooled", *options, "--", "printf", text]
    return cluster.start_sender(STREAM_NAME, arguments, state_directory=cluster.directory / "standby")


def test_readers_stop_before_the_abandoned_bytes_of_their_receiver(cluster):
    receiver = cluster.receivers[0]
    content = SeededBytes(1).read(4 * MB)
    blocked_tail = cluster.start_tail(receiver, STREAM_NAME)
    sender, sender_input = start_confirmed_stream(cluster, content, "--base", "ref@1")
    lose_sender_with_ahead_member(cluster, sender, sender_input, b"old", len(content) + 3)
    assert run_take_over(cluster, *SHORT_TIMEOUT) == len(content)
    cluster.start_receivers([receiver])
    start_on_standby(cluster, "NEW BYTES").wait_for_report(3, timeout_s=60)

    assert (len(blocked_tail.stdout_pipe.read()), blocked_tail.wait_for_exit(30)) == (len(content), 1)

    start_on_standby(cluster, "x", "--base", "ref@2").wait_for_report(timeout_s=60)
    exit_code, output, log = run_tail(cluster, receiver, "--base", "ref@1", "--from-offset", len(content) - 1)
    assert (exit_code, output) == (1, content[-1:]) and "take-over" in log


@pytest.mark.parametrize("fault", ["wiped before the take-over", "wiped between its steps", "restored", "new key"])
def test_consumer_of_abandoned_bytes_cannot_resume(cluster, fault):
    receiver = cluster.receivers[0]
    sender, sender_input = start_confirmed_stream(cluster, b"ab")
    transfer_id = get_transfer_id(receiver)
    copy_directory(receiver.process, receiver.data_directory, cluster.directory / "backup")
    lose_sender_with_ahead_member(cluster, sender, sender_input, b"cd", 4)
    if fault == "wiped before the take-over":
        wipe_receiver(cluster, receiver)
        wait_for_offset(receiver, 2)
    assert run_take_over(cluster, *SHORT_TIMEOUT) == 2
    if fault == "wiped between its steps":
        wipe_receiver(cluster, receiver)
        wait_until((get_spool_directory(receiver) / "history").exists, "the receiver has stored the fence")
    elif fault == "restored":
        shutil.rmtree(receiver.data_directory)
        (cluster.directory / "backup").rename(receiver.data_directory)
    elif fault == "new key":
        generate_key(cluster, "new")
        install_keys(cluster, "receiver.key", "new")
        install_keys(cluster, "sender.key", "new")
    if not receiver.is_running():
        cluster.start_receivers([receiver])
    start_on_standby(cluster, "CD").wait_for_report(3 if fault == "new key" else 0, timeout_s=60)

    exit_code, output, log = run_tail(cluster, receiver, "--transfer", transfer_id, "--from-offset", 3)

    assert (exit_code, output) == (1, b"") and "from offset 2 on" in log


def test_refused_resume_marks_nothing_as_read(start_cluster):
    cluster = start_cluster(receiver_options=("--stream-spool", "8MB"))
    receiver = cluster.receivers[0]
    start_confirmed_stream(cluster, b"ab")[0].kill()
    transfer_id = get_transfer_id(receiver)
    sender, sender_input = start_take_over(cluster, "--input-offset", 2)
    write_and_confirm(sender, sender_input, bytes(4 * MB), 2 + 4 * MB)
    wipe_receiver(cluster, receiver)
    wait_for_offset(receiver, 2 + 4 * MB)

    options = ["--transfer", transfer_id, "--from-offset", 4 * MB, "--mark-skipped-read"]
    assert run_tail(cluster, receiver, *options)[:2] == (1, b"")

    assert list((get_spool_directory(receiver) / "marks").iterdir()) == []


def test_take_over_removes_the_read_marks_of_the_abandoned_branch(cluster):
    receiver = cluster.receivers[0]
    start_confirmed_stream(cluster, b"ab")[0].kill()
    # As after a power cut that removed frames which a reader had passed.
    mark_path = get_spool_directory(receiver) / "marks" / f"{get_transfer_id(receiver)}.read.{MB:016x}"
    mark_path.touch()

    start_on_standby(cluster, "cd", "--take-over").wait_for_report(timeout_s=60)

    assert not mark_path.exists()


def test_members_report_an_earlier_stream_of_the_same_base(cluster):
    receiver, *other_receivers = cluster.receivers
    send_stream(cluster, b"first stream", "--base", "ref@A")
    send_stream(cluster, b"second stream", "--base", "ref@B")
    receiver.kill()
    sender = start_on_standby(cluster, "third", "--base", "ref@A")
    for other_receiver in other_receivers:
        wait_for_offset(other_receiver, 5)
    wipe_receiver(cluster, receiver)
    sender.wait_for_report(timeout_s=60)

    assert run_tail(cluster, receiver, "--base", "ref@A", "--from-offset", 2)[:2] == (2, b"")


def test_damaged_history_hides_neither_a_take_over_nor_a_replaced_stream(cluster):
    receiver = cluster.receivers[0]
    start_confirmed_stream(cluster, b"ab", "--base", "ref@A")[0].kill()
    transfer_id = get_transfer_id(receiver)
    start_on_standby(cluster, "CDEF", "--take-over").wait_for_report(timeout_s=60)
    start_on_standby(cluster, "next", "--base", "ref@B").wait_for_report(timeout_s=60)
    flip_bit(get_spool_directory(receiver) / "history")
    start_on_standby(cluster, "last", "--base", "ref@C").wait_for_report(timeout_s=60)

    assert run_tail(cluster, receiver, "--transfer", transfer_id, "--from-offset", 4)[:2] == (1, b"")
    assert run_tail(cluster, receiver, "--transfer", transfer_id)[:2] == (0, b"abCDEF")
    assert cluster.start_tail(receiver, STREAM_NAME, "--base", "ref@A").wait_for_exit(30) == 1


@pytest.mark.parametrize("suffixes", [("checkpoint",), ("checkpoint", "synced")])
def test_receiver_with_a_damaged_checkpoint_keeps_its_trimmed_spool(start_cluster, suffixes):
    cluster = start_cluster(1, receiver_options=("--stream-spool", "8MB", "--stream-retention", "4MB"))
    [receiver] = cluster.receivers
    content = SeededBytes(1).read(12 * MB)
    sender, sender_input = start_confirmed_stream(cluster, content, "--buffer", "1MB")
    receiver.kill()
    for suffix in suffixes:
        flip_bit(next(get_spool_directory(receiver).glob(f"*.{suffix}")))

    cluster.start_receivers()
    sender_input.close()

    assert sender.wait_for_report(timeout_s=60)["delivered"] == [receiver.name]
    assert run_tail(cluster, receiver, "--from-offset", 10 * MB)[:2] == (0, content[10 * MB:])
