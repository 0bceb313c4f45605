"""What an earlier or a later key has signed still counts as the stream."""

import os
import time

import pytest

from stream_support import STREAM_NAME, run_tail, wait_for_offset, wipe_receiver
from support import MB
from take_over_support import (
    SHORT_TIMEOUT, generate_key, install_keys, kill_and_eject, run_take_over, start_confirmed_stream,
    wait_for_take_over_offset, write_and_confirm,
)
from test_stream_take_over import start_take_over, write_and_wait
from tools.testbed.polling import wait_until


@pytest.fixture
def cluster(create_cluster):
    """Its receivers accept the keys `original` and `new`."""
    cluster = create_cluster()
    generate_key(cluster, "new")
    install_keys(cluster, "receiver.key", "original", "new")
    cluster.start_receivers()
    return cluster


@pytest.mark.parametrize("part_size", [MB, 10])
def test_members_stay_complete_through_five_rotations(cluster, part_size):
    parts = [b"%d" % index * part_size for index in range(6)]
    sender, sender_input = start_confirmed_stream(cluster, parts[0], "--buffer", "500kB")
    key_name = "original"
    for rotation_count in range(1, 6):
        time.sleep(0.5)  # The stored release point follows the confirmation within 200 ms, and is needed 3 runs later.
        sender.terminate()
        previous_key_name, key_name = key_name, generate_key(cluster, f"key{rotation_count}").name
        install_keys(cluster, "receiver.key", previous_key_name, key_name)
        install_keys(cluster, "sender.key", key_name)
        offset = rotation_count * part_size
        sender, sender_input = cluster.start_stream(STREAM_NAME, "--buffer", "500kB", "--input-offset", offset)
        write_and_confirm(sender, sender_input, parts[rotation_count], offset + part_size)
    sender.kill()

    assert len(start_take_over(cluster, "--end")[0].wait_for_report(timeout_s=60)["delivered"]) == 3
    assert run_tail(cluster, cluster.receivers[0])[:2] == (0, b"".join(parts))


def test_take_over_with_both_keys_continues_the_stream_of_the_earlier_one(cluster):
    start_confirmed_stream(cluster, b"ab")[0].kill()
    install_keys(cluster, "sender.key", "new")
    sender, _ = start_take_over(cluster)
    assert sender.wait_for_exit(60) == 2 and "a key that --key lacks" in sender.read_log()
    install_keys(cluster, "sender.key", "new", "original")

    assert run_take_over(cluster) == 2

    install_keys(cluster, "receiver.key", "new")
    wipe_receiver(cluster, cluster.receivers[0])
    start_take_over(cluster, "--input-offset", 2, "--", "printf", "cd")[0].wait_for_report(timeout_s=60)
    assert run_tail(cluster, cluster.receivers[0])[:2] == (0, b"abcd")


def test_take_over_with_the_previous_key_changes_nothing(cluster):
    *holders, lagging_receiver = cluster.receivers
    start_confirmed_stream(cluster, b"ab")[0].kill()
    lagging_receiver.kill()
    new_key_option = ("--key", cluster.directory / "new" / "sender.key")
    sender, sender_input = cluster.start_stream(STREAM_NAME, "--input-offset", 2, *new_key_option)
    write_and_wait(sender_input, b"cd", holders, 4)
    sender.kill()
    lagging_receiver.start("--key", cluster.directory / "original" / "receiver.key")
    lagging_receiver.wait_until_ready()

    assert run_take_over(cluster, "--eject-after", "10s") is None

    lagging_receiver.kill()
    cluster.start_receivers([lagging_receiver])
    assert run_take_over(cluster, *new_key_option, host="third") == 4


@pytest.mark.parametrize("is_restarted", [False, True])
def test_old_sender_fails_after_its_successor_has_rotated_the_key(cluster, is_restarted):
    old_sender, _ = start_confirmed_stream(cluster, b"ab", *SHORT_TIMEOUT)
    old_sender.pause()
    assert run_take_over(cluster) == 2
    new_key_option = ("--key", cluster.directory / "new" / "sender.key")
    arguments = ["stream", STREAM_NAME, "--input-offset", 2, *new_key_option, "--"]
    arguments += ["sh", "-c", "while printf x; do sleep 0.01; done"]
    sender = cluster.start_sender(STREAM_NAME, arguments, state_directory=cluster.directory / "standby")
    wait_until(lambda: sender.get_status().get("confirmed_offset", 0) > 2, "the members follow the new key")

    if is_restarted:
        old_sender.kill()
        old_sender, _ = cluster.start_stream(STREAM_NAME, "--input-offset", 2, *SHORT_TIMEOUT)
    else:
        old_sender.resume()

    assert "a newer sender has taken over" in old_sender.wait_for_report(1, timeout_s=40)["error"]
    assert sender.is_running()


def test_new_stream_of_a_new_key_knows_the_earlier_stream(cluster):
    start_confirmed_stream(cluster, b"ab")[0].kill()
    cluster.receivers[0].kill()
    install_keys(cluster, "sender.key", "new")
    arguments = ["stream", STREAM_NAME, "--", "printf", "other"]
    sender = cluster.start_sender(STREAM_NAME, arguments, state_directory=cluster.directory / "standby")
    for receiver in cluster.receivers[1:]:
        wait_for_offset(receiver, 5)
    wipe_receiver(cluster, cluster.receivers[0])
    sender.wait_for_report(timeout_s=60)

    assert run_tail(cluster, cluster.receivers[0], "--from-offset", 2)[:2] == (2, b"")


def test_take_over_with_only_a_member_that_missed_a_rotation_keeps_confirmed_bytes(cluster):
    behind, *holders = cluster.receivers
    sender, _ = start_confirmed_stream(cluster, b"ab")
    kill_and_eject(sender, behind)
    sender.terminate()
    install_keys(cluster, "sender.key", "new", "original")
    sender, sender_input = cluster.start_stream(STREAM_NAME, "--input-offset", 2)
    write_and_confirm(sender, sender_input, os.urandom(20 * MB), 20 * MB + 2)
    sender.kill()
    install_keys(cluster, "receiver.key", "new")
    install_keys(cluster, "sender.key", "new")
    cluster.write_roster([behind])
    for holder in holders:
        holder.process.pause()
    cluster.start_receivers([behind])

    standby, _ = start_take_over(cluster, "--eject-after", "20s")
    wait_until(lambda: "asking the members" in standby.read_log(), "the take-over has begun")
    time.sleep(1.5)  # The sender reads the member's record before the holders can update it.
    for holder in holders:
        holder.process.resume()

    offset = wait_for_take_over_offset(standby)
    assert offset in (None, 20 * MB + 2)
    assert run_take_over(cluster) == 20 * MB + 2
