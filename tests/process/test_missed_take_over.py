"""A member is down from before a take-over until the next stream has begun."""

import pytest
from known_bugs import expect_bug, mark_open_bug
from stream_support import run_tail, wait_for_offset
from take_over_support import SHORT_TIMEOUT, lose_sender_with_ahead_member, start_confirmed_stream
from test_stale_stream_sender import resume_stream
from test_stream_branches import start_on_standby


@pytest.mark.parametrize(
    "state_name", ["standby", pytest.param("third", marks=mark_open_bug("missed-take-over-after-another-sender"))]
)
def test_reader_learns_of_a_take_over_that_its_member_missed(cluster, state_name):
    receiver = cluster.receivers[0]
    sender, sender_input = start_confirmed_stream(cluster, b"ab", "--base", "ref@1")
    lose_sender_with_ahead_member(cluster, sender, sender_input, b"XX", 4)
    start_on_standby(cluster, "cd", "--take-over", *SHORT_TIMEOUT).wait_for_report(3, timeout_s=90)
    resume_stream(cluster, state_name, "--base", "ref@2", command=("sh", "-c", "printf x; exec sleep 300"))
    wait_for_offset(cluster.receivers[1], 1)
    cluster.start_receivers([receiver])
    wait_for_offset(receiver, 1)

    exit_code, output, log = run_tail(cluster, receiver, "--base", "ref@1")

    assert exit_code == 1
    with expect_bug():
        assert output == b"ab" and "take-over" in log
