"""A take-over and a late join keep the bytes of members that are silent, full or damaged."""

import shutil
import time

import pytest

from stream_support import STREAM_NAME, run_tail, wait_for_offset
from support import MB, fill_file_system, skip_unless_mounting_is_allowed
from take_over_support import (
    SHORT_TIMEOUT, copy_directory, damage_segment, kill_and_eject, run_take_over, start_confirmed_stream,
    wait_for_take_over_offset, write_and_confirm,
)
from test_stream_take_over import start_take_over
from tools.testbed.polling import wait_until
from tools.testbed.seeded_bytes import SeededBytes
from tools.testbed.tmpfs import mount_tmpfs

FRAMES = [SeededBytes(seed).read(1000) for seed in range(8)]


def confirm_frames(sender, sender_input):
    """Sends FRAMES after the first, one frame at a time."""
    for frame_count, frame in enumerate(FRAMES[1:], start=2):
        write_and_confirm(sender, sender_input, frame, 1000 * frame_count)


def test_members_with_full_disks_do_not_count_as_empty(create_cluster):
    skip_unless_mounting_is_allowed()
    cluster = create_cluster()
    *holders, lagging_receiver = cluster.receivers
    with mount_tmpfs(holders[0].data_directory, 16 * MB), mount_tmpfs(holders[1].data_directory, 16 * MB):
        try:
            cluster.start_receivers()
            sender, sender_input = start_confirmed_stream(cluster, b"ab")
            kill_and_eject(sender, lagging_receiver)
            write_and_confirm(sender, sender_input, b"cd", 4)
            sender.kill()
            for receiver in holders:
                receiver.kill()
                fill_file_system(receiver.data_directory)
            cluster.start_receivers()

            sender, _ = start_take_over(cluster, *SHORT_TIMEOUT)

            assert wait_for_take_over_offset(sender) is None
            assert f"a removed key: {holders[0].name}, {holders[1].name}" in sender.read_log()
        finally:
            for receiver in holders:
                receiver.kill()


@pytest.mark.parametrize("distance", [pytest.param(500, id="payload"), pytest.param(1000, id="next header")])
@pytest.mark.parametrize("frame_indexes", [(1, 4), (2, 2)])
def test_take_over_keeps_the_frames_after_a_damaged_one(start_cluster, frame_indexes, distance):
    cluster = start_cluster(2)
    sender, sender_input = start_confirmed_stream(cluster, FRAMES[0])
    confirm_frames(sender, sender_input)
    sender.kill()
    for receiver, frame_index in zip(cluster.receivers, frame_indexes):
        damage_segment(receiver, FRAMES[frame_index], distance)

    assert run_take_over(cluster) == 8000


@pytest.mark.parametrize("is_restored", [False, True])
def test_wiped_or_restored_member_does_not_outvote_a_paused_holder(cluster, is_restored):
    holder, reset_receiver, lagging_receiver = cluster.receivers
    sender, sender_input = start_confirmed_stream(cluster, b"ab")
    copy_directory(reset_receiver.process, reset_receiver.data_directory, cluster.directory / "backup")
    kill_and_eject(sender, lagging_receiver)
    write_and_confirm(sender, sender_input, b"cd", 4)
    sender.kill()
    holder.process.pause()
    reset_receiver.kill()
    shutil.rmtree(reset_receiver.data_directory)
    if is_restored:
        (cluster.directory / "backup").rename(reset_receiver.data_directory)
    cluster.start_receivers([reset_receiver, lagging_receiver])
    wait_for_offset(reset_receiver, 2)

    if not is_restored:
        sender, _ = start_take_over(cluster, "--eject-after", "7s")
        assert wait_for_take_over_offset(sender) is None
        assert "needs a majority" in sender.read_log()
    sender, _ = start_take_over(cluster)
    if is_restored:
        time.sleep(9)  # The length of the pause: two rounds of queries go unanswered.
    holder.process.resume()
    assert wait_for_take_over_offset(sender) == 4


def test_returning_member_waits_for_a_paused_holder(create_cluster):
    cluster = create_cluster()
    holder, trimming_receiver, late_receiver = cluster.receivers
    cluster.start_receivers([holder, late_receiver])
    trimming_receiver.start("--stream-spool", "8MB", "--stream-retention", "2MB")
    content = SeededBytes(1).read(12 * MB)
    sender, sender_input = start_confirmed_stream(cluster, content[:1000], "--buffer", "2MB", *SHORT_TIMEOUT)
    late_receiver.kill()
    write_and_confirm(sender, sender_input, content[1000:], len(content))

    holder.process.pause()
    cluster.start_receivers([late_receiver])
    time.sleep(4)  # The length of the pause.
    holder.process.resume()
    wait_for_offset(late_receiver, len(content))
    sender_input.close()

    assert run_tail(cluster, late_receiver)[:2] == (0, content)


def test_returning_member_joins_after_a_frame_that_its_only_holder_has_damaged(create_cluster):
    cluster = create_cluster(2)
    holder, late_receiver = cluster.receivers
    cluster.start_receivers([holder])
    content = SeededBytes(1).read(5 * MB)
    sender, sender_input = start_confirmed_stream(cluster, content, "--buffer", "2MB", *SHORT_TIMEOUT)
    damage_segment(holder, content[:100])
    time.sleep(12)  # The holder drops its intact copy from RAM, which nothing reports.

    cluster.start_receivers([late_receiver])

    wait_for_offset(late_receiver, len(content))
    wait_until(lambda: sender.get_status()["ejected_count"] == 0, "the member is readmitted")
    sender_input.close()
    exit_code, output, _ = run_tail(cluster, late_receiver, "--from-offset", "earliest")
    assert exit_code == 0 and content.endswith(output) and len(output) >= len(content) - 2**20


def test_take_over_with_a_smaller_roster_notifies_the_removed_member(cluster):
    *remaining_receivers, removed_receiver = cluster.receivers
    start_confirmed_stream(cluster, b"ab")[0].kill()
    cluster.write_roster(remaining_receivers)

    report = start_take_over(cluster, "--end")[0].wait_for_report(timeout_s=60)

    assert report["removed"] == [removed_receiver.name]
    wait_until(lambda: removed_receiver.get_transfer(STREAM_NAME)["ejection_reason"] == "removed", "it has its notice")
    assert run_tail(cluster, removed_receiver)[:2] == (3, b"ab")
