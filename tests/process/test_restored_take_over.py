"""A take-over with a restored state directory, while the only member that is ahead of it is down."""

from stream_support import wait_for_offset
from take_over_support import (
    SHORT_TIMEOUT, copy_directory, lose_sender_with_ahead_member, run_take_over, start_confirmed_stream,
    write_and_confirm,
)
from test_stream_forks import resume_with_text
from test_stream_take_over import start_take_over


def test_bytes_confirmed_after_a_take_over_with_restored_state_survive_the_next_one(cluster):
    sender, sender_input = start_confirmed_stream(cluster, b"ab")
    copy_directory(sender, sender.state_directory, cluster.directory / "backup")
    lose_sender_with_ahead_member(cluster, sender, sender_input, b"X" * 8000, 8002)
    sender, sender_input = start_take_over(cluster, "--input-offset", 2, *SHORT_TIMEOUT, host="backup")
    write_and_confirm(sender, sender_input, b"cdef", 6)
    sender.kill()
    cluster.start_receivers(cluster.receivers[:1])

    offset = run_take_over(cluster, host="third")

    assert offset is not None, "the second take-over named no offset"
    assert offset == 6


def test_take_over_prefers_the_branch_of_the_majority_to_a_longer_one(cluster):
    sender, sender_input = start_confirmed_stream(cluster, b"ab")
    copy_directory(sender, sender.state_directory, cluster.directory / "backup")
    lose_sender_with_ahead_member(cluster, sender, sender_input, b"X" * 8000, 8002)
    sender = resume_with_text(cluster, "backup", "cdef")
    for receiver in cluster.receivers[1:]:
        wait_for_offset(receiver, 6)
    sender.kill()
    cluster.start_receivers(cluster.receivers[:1])

    assert run_take_over(cluster, host="third") == 6
