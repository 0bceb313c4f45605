"""`stream --take-over` after the loss of a sender."""

import os
import shutil

import pytest

from stream_support import STREAM_NAME, run_tail, send_stream, wait_for_offset, wipe_receiver
from support import MB, get_ejections
from tools.testbed.nodes import find_transfer, run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.seeded_bytes import SeededBytes
from tools.testbed.streams import StreamReader, StreamSpec


def start_take_over(cluster, *options, host="standby"):
    read_descriptor, write_descriptor = os.pipe()
    arguments = ["stream", STREAM_NAME, "--take-over", *options]
    sender = cluster.start_sender(STREAM_NAME, arguments, open(read_descriptor, "rb"), cluster.directory / host)
    return sender, cluster.resources.enter_context(open(write_descriptor, "wb", buffering=0))


def write_and_wait(sender_input, content, receivers, end_offset):
    sender_input.write(content)
    for receiver in receivers:
        wait_for_offset(receiver, end_offset)


def test_take_over_names_the_replay_offset_and_serves_a_member_that_is_behind(start_cluster):
    cluster = start_cluster(loss=0.02)
    stream = StreamSpec(STREAM_NAME, seed=1, total_bytes=16 * MB)
    content = SeededBytes(stream.seed).read(stream.total_bytes)
    readers = [StreamReader(cluster, receiver, stream) for receiver in cluster.receivers]
    old_sender, sender_input = cluster.start_stream(STREAM_NAME)
    write_and_wait(sender_input, content[:MB], cluster.receivers, MB)
    cluster.receivers[0].kill()
    write_and_wait(sender_input, content[MB:12 * MB], cluster.receivers[1:], 12 * MB)
    old_sender.kill()

    sender, _ = start_take_over(cluster, "--eject-after", "5s")
    assert sender.wait_for_exit(60) == 2
    assert f"up to offset {12 * MB}" in sender.read_log()
    assert find_transfer(sender.read_stored_status(), STREAM_NAME)["spooled_offset"] == 12 * MB

    sender, sender_input = start_take_over(cluster, "--input-offset", 11 * MB)
    sender_input.write(b"other contents")
    assert "the input differs" in sender.wait_for_report(1, timeout_s=60)["error"]

    cluster.start_receivers(cluster.receivers[:1])
    sender, sender_input = start_take_over(cluster, "--input-offset", 11 * MB)
    sender_input.write(content[11 * MB:])
    sender_input.close()
    assert len(sender.wait_for_report(timeout_s=60)["delivered"]) == 3
    for reader in readers:
        reader.wait_for_end()


def test_old_sender_stops_and_can_only_take_the_stream_over_again(cluster):
    tails = [cluster.start_tail(receiver, STREAM_NAME) for receiver in cluster.receivers]
    old_sender, old_input = cluster.start_stream(STREAM_NAME)
    write_and_wait(old_input, b"ab", cluster.receivers, 2)
    old_sender.pause()
    old_input.write(b"XX")
    sender, sender_input = start_take_over(cluster, "--input-offset", 2)
    wait_until(lambda: sender.get_status().get("confirmed_offset") == 2, "the members follow the new sender")

    old_sender.resume()
    assert "taken over" in old_sender.wait_for_report(1, timeout_s=60)["error"]
    for _ in range(2):
        old_sender, _ = cluster.start_stream(STREAM_NAME, "--input-offset", 2)
        assert "taken over" in old_sender.wait_for_report(1, timeout_s=60)["error"]
    write_and_wait(sender_input, b"cd", cluster.receivers, 4)

    last_sender, last_input = start_take_over(cluster, "--input-offset", 4, host=old_sender.state_directory.name)
    write_and_wait(last_input, b"ef", cluster.receivers, 6)
    assert "taken over" in sender.wait_for_report(1, timeout_s=60)["error"]
    last_input.close()
    last_sender.wait_for_report(timeout_s=60)
    for tail in tails:
        assert (tail.stdout_pipe.read(), tail.wait_for_exit(30)) == (b"abcdef", 0)


@pytest.mark.parametrize("is_reachable", [True, False])
def test_bytes_that_one_member_holds_are_kept_or_fail_that_member(cluster, is_reachable):
    ahead_receiver, *other_receivers = cluster.receivers
    tail = cluster.start_tail(ahead_receiver, STREAM_NAME)
    old_sender, sender_input = cluster.start_stream(STREAM_NAME)
    write_and_wait(sender_input, b"ab", cluster.receivers, 2)
    for receiver in other_receivers:
        receiver.kill()
    write_and_wait(sender_input, b"cd", [ahead_receiver], 4)
    assert tail.stdout_pipe.read(2) + tail.stdout_pipe.read(2) == b"abcd"
    old_sender.kill()
    if not is_reachable:
        ahead_receiver.kill()
    cluster.start_receivers(other_receivers)

    content = b"abcdef" if is_reachable else b"abCDEF"
    sender, sender_input = start_take_over(cluster, "--input-offset", 4 if is_reachable else 2, "--eject-after", "10s")
    write_and_wait(sender_input, b"ef" if is_reachable else b"CDEF", other_receivers, 6)
    if not is_reachable:
        cluster.start_receivers([ahead_receiver])
    sender_input.close()
    report = sender.wait_for_report(0 if is_reachable else 3, timeout_s=60)
    assert (tail.stdout_pipe.read(), tail.wait_for_exit(30)) == ((b"ef", 0) if is_reachable else (b"", 1))
    if not is_reachable:
        assert get_ejections(report) == {ahead_receiver.name: "version_conflict"}
        assert "take-over" in tail.read_log()
        ahead_receiver.kill()
        shutil.rmtree(ahead_receiver.data_directory / "streams" / STREAM_NAME)
        cluster.start_receivers([ahead_receiver])
        assert run_tail(cluster, ahead_receiver, "--from-offset", 4)[:2] == (1, b"")
    for receiver in cluster.receivers:
        assert run_tail(cluster, receiver)[:2] == (0, content)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_consumer_of_abandoned_bytes_fails_after_its_member_has_lost_its_disk(cluster, is_replaced):
    ahead_receiver, *other_receivers = cluster.receivers
    old_sender, sender_input = cluster.start_stream(STREAM_NAME)
    write_and_wait(sender_input, b"ab", cluster.receivers, 2)
    for receiver in other_receivers:
        receiver.kill()
    write_and_wait(sender_input, b"cd", [ahead_receiver], 4)
    old_id = ahead_receiver.run_command("tail", STREAM_NAME, "--list").stdout.split()[0]
    old_sender.kill()
    ahead_receiver.kill()
    cluster.start_receivers(other_receivers)
    sender, sender_input = start_take_over(cluster, "--input-offset", 2, "--eject-after", "10s")
    write_and_wait(sender_input, b"CDEF", other_receivers, 6)
    wipe_receiver(cluster, ahead_receiver)
    sender_input.close()
    sender.wait_for_report(timeout_s=60)
    assert run_tail(cluster, ahead_receiver, "--from-offset", 4)[:2] == (1, b"")
    if is_replaced:
        arguments = ["stream", STREAM_NAME, "--", "echo"]
        cluster.start_sender(STREAM_NAME, arguments, state_directory=sender.state_directory).wait_for_report()

    exit_code, output, log = run_tail(cluster, ahead_receiver, "--transfer", old_id, "--from-offset", 4)
    assert (exit_code, output) == (1, b"")
    assert "from offset 2 on" in log
    assert run_tail(cluster, ahead_receiver, "--transfer", old_id, "--from-offset", 2)[:2] == (0, b"CDEF")
    new_id = f"{old_id}.1"
    assert new_id in log and new_id in ahead_receiver.run_command("tail", STREAM_NAME, "--list").stdout.split()
    assert run_tail(cluster, ahead_receiver, "--transfer", new_id, "--from-offset", 4)[:2] == (0, b"EF")
    assert run_tail(cluster, other_receivers[0], "--transfer", old_id, "--from-offset", 4)[:2] == (1, b"")
    assert run_tail(cluster, other_receivers[0], "--transfer", new_id, "--from-offset", 4)[:2] == (0, b"EF")


def test_take_over_without_a_majority_leaves_the_running_sender_alone(cluster):
    old_sender, sender_input = cluster.start_stream(STREAM_NAME)
    write_and_wait(sender_input, b"ab", cluster.receivers, 2)
    for receiver in cluster.receivers[1:]:
        receiver.kill()
    sender, _ = start_take_over(cluster, "--input-offset", 2, "--eject-after", "4s")
    assert sender.wait_for_exit(60) == 1
    assert "needs a majority" in sender.read_log()
    cluster.start_receivers(cluster.receivers[1:])
    sender_input.close()
    old_sender.wait_for_report(timeout_s=60)


def test_stream_continues_across_a_key_rotation_and_a_later_take_over(cluster):
    new_keys, key_ring = cluster.directory / "new", cluster.key_directory / "receiver.key"
    run_treecast("keygen", "--output-dir", new_keys).check_returncode()
    new_key_option = ["--key", new_keys / "sender.key"]

    def restart_receivers(retained_keys):
        key_ring.write_text(retained_keys + (new_keys / "receiver.key").read_text())
        for receiver in cluster.receivers:
            receiver.kill()
        cluster.start_receivers()

    tail = cluster.start_tail(cluster.receivers[0], STREAM_NAME)
    sender, sender_input = cluster.start_stream(STREAM_NAME)
    write_and_wait(sender_input, b"ab", cluster.receivers, 2)
    restart_receivers(key_ring.read_text())
    sender.kill()
    sender, sender_input = cluster.start_stream(STREAM_NAME, "--input-offset", 2, *new_key_option)
    write_and_wait(sender_input, b"cd", cluster.receivers, 4)
    restart_receivers("")
    wipe_receiver(cluster, cluster.receivers[1])
    write_and_wait(sender_input, b"ef", cluster.receivers, 6)
    sender.kill()
    sender, sender_input = start_take_over(cluster, "--input-offset", 6, *new_key_option)
    sender_input.close()
    sender.wait_for_report(timeout_s=60)
    assert (tail.stdout_pipe.read(), tail.wait_for_exit(30)) == (b"abcdef", 0)
    assert run_tail(cluster, cluster.receivers[1])[:2] == (0, b"abcdef")


def test_take_over_needs_an_unfinished_stream(cluster):
    assert start_take_over(cluster)[0].wait_for_exit(60) == 2
    send_stream(cluster, b"ab")
    sender, _ = start_take_over(cluster, "--input-offset", 2)
    assert sender.wait_for_exit(60) == 2
    assert "no unfinished stream" in sender.read_log()


def test_member_that_the_old_sender_ejected_is_a_member_again(cluster):
    old_sender, sender_input = cluster.start_stream(STREAM_NAME)
    write_and_wait(sender_input, b"ab", cluster.receivers, 2)
    receiver = cluster.receivers[0]
    run_treecast("eject", STREAM_NAME, receiver.name, "--stream", "--state-dir", old_sender.state_directory)
    wait_until(lambda: receiver.get_transfer(STREAM_NAME)["state"] == "ejected", "the member has its notice")
    old_sender.kill()
    sender, sender_input = start_take_over(cluster, "--input-offset", 2)
    write_and_wait(sender_input, b"cd", cluster.receivers, 4)
    assert receiver.get_transfer(STREAM_NAME)["state"] == "receiving"
    sender_input.close()
    sender.wait_for_report(timeout_s=60)
