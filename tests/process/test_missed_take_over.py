"""A member is down from before a take-over until a later stream has begun."""

import pytest
from stream_support import run_tail, wait_for_offset
from take_over_support import SHORT_TIMEOUT, lose_sender_with_ahead_member, start_confirmed_stream
from test_stale_stream_sender import resume_stream
from test_stream_branches import start_on_standby


def abandon_bytes_of_first_member(cluster):
    """The stream ends as b"abcd". The first member is down, and holds b"abXX"."""
    sender, sender_input = start_confirmed_stream(cluster, b"ab", "--base", "ref@1")
    lose_sender_with_ahead_member(cluster, sender, sender_input, b"XX", 4)
    start_on_standby(cluster, "cd", "--take-over", *SHORT_TIMEOUT).wait_for_report(3, timeout_s=90)


def append_text(cluster, state_name, text, end_offset, *options):
    sender = resume_stream(cluster, state_name, *options, command=("sh", "-c", f"printf {text}; exec sleep 300"))
    for receiver in cluster.receivers[1:]:
        wait_for_offset(receiver, end_offset)
    return sender


def restart_and_read_first_stream(cluster, end_offset):
    receiver = cluster.receivers[0]
    cluster.start_receivers([receiver])
    wait_for_offset(receiver, end_offset)
    return run_tail(cluster, receiver, "--base", "ref@1")


@pytest.mark.parametrize("state_name", ["standby", "third"])
def test_reader_learns_of_a_take_over_that_its_member_missed(cluster, state_name):
    abandon_bytes_of_first_member(cluster)
    append_text(cluster, state_name, "x", 1, "--base", "ref@2")

    exit_code, output, log = restart_and_read_first_stream(cluster, 1)

    assert (exit_code, output) == (1, b"ab") and "take-over has replaced this receiver's bytes from offset 2" in log


def test_missed_take_over_is_announced_after_a_take_over_of_the_next_stream(cluster):
    abandon_bytes_of_first_member(cluster)
    append_text(cluster, "standby", "x", 1, "--base", "ref@2").kill()
    append_text(cluster, "third", "y", 2, "--take-over", *SHORT_TIMEOUT)

    exit_code, output, log = restart_and_read_first_stream(cluster, 2)

    assert (exit_code, output) == (1, b"ab") and "take-over has replaced this receiver's bytes from offset 2" in log


def test_reader_reports_a_missed_take_over_that_is_no_longer_announced(cluster):
    abandon_bytes_of_first_member(cluster)
    append_text(cluster, "standby", "x", 1, "--base", "ref@2").kill()
    resume_stream(cluster, "third", "--take-over", *SHORT_TIMEOUT, command=("true",)).wait_for_report(3, timeout_s=90)
    append_text(cluster, "third", "yyy", 3, "--base", "ref@3")

    exit_code, _, log = restart_and_read_first_stream(cluster, 3)

    assert exit_code == 1
    assert any(f"missed may have replaced its bytes from offset {offset} on" in log for offset in (0, 2)), log
    assert run_tail(cluster, cluster.receivers[1], "--base", "ref@1")[:2] == (0, b"abcd")
    assert run_tail(cluster, cluster.receivers[1], "--base", "ref@2")[:2] == (0, b"x")
