"""A take-over passes bytes that are missing from the only holder's segment, as it passes changed ones."""

import os

from take_over_support import (
    SHORT_TIMEOUT, get_spool_directory, run_take_over, start_confirmed_stream, write_and_confirm,
)

from tools.testbed.seeded_bytes import SeededBytes

FRAME_SIZE = 100_000
FRAME_COUNT = 8


def test_take_over_keeps_the_frames_after_a_short_segment(start_cluster):
    cluster = start_cluster(1, receiver_options=("--stream-spool", "1600kB"))
    [receiver] = cluster.receivers
    frames = [SeededBytes(seed).read(FRAME_SIZE) for seed in range(FRAME_COUNT)]
    sender, sender_input = start_confirmed_stream(cluster, frames[0])
    for count, frame in enumerate(frames[1:], start=2):
        write_and_confirm(sender, sender_input, frame, count * FRAME_SIZE)
    sender.kill()
    receiver.kill()
    segments = sorted(get_spool_directory(receiver).glob("*.segment.*"))
    assert len(segments) >= 3
    os.truncate(segments[-2], 1000)
    cluster.start_receivers()

    assert run_take_over(cluster, *SHORT_TIMEOUT) == FRAME_COUNT * FRAME_SIZE
