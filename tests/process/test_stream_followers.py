"""`receive --follow --stream` gives a host without a roster row the stream and its gate."""

import os

from follower_support import FOLLOW_DATASET, start_follower, sum_sent_bytes, wait_for_log
from follower_support import create_fleet, start_fleet
from stream_gate_support import check_gate_opens, check_gate_refuses, start_based_stream, start_discarding_reader
from stream_support import STREAM_NAME, run_tail, send_stream, wait_for_offset
from support import MB
from take_over_support import SHORT_TIMEOUT, start_confirmed_stream, write_and_confirm
from test_stream_take_over import start_take_over

FOLLOW_STREAM = ("--stream", STREAM_NAME)
SMALL_SPOOL = ("--stream-spool", "2MB")


def test_gate_opens_for_released_bytes_and_tail_reads_to_the_end(create_cluster):
    cluster, [follower] = start_fleet(create_cluster)
    member, _, silent_member = cluster.receivers
    start_follower(follower, member, *FOLLOW_DATASET, *FOLLOW_STREAM)
    sender, sender_input = start_based_stream(cluster, b"ab")
    assert check_gate_opens(cluster, follower, "latest") == 2
    silent_member.process.pause()
    sender_input.write(b"cd")
    wait_for_offset(follower, 4)
    check_gate_refuses(cluster, follower, 3, "released up to offset 2 of 3", timeout="1s")
    silent_member.process.resume()
    assert check_gate_opens(cluster, follower, "latest") == 4
    sender_input.close()
    assert follower.name not in sender.wait_for_report()["delivered"]
    assert run_tail(cluster, follower)[:2] == (0, b"abcd")
    check_gate_refuses(cluster, follower, 5, "it has ended at offset 4, below 5")

    send_stream(cluster, b"second")
    wait_for_offset(follower, 6)


def test_followers_relay_the_stream_and_survive_their_member_and_a_take_over(create_cluster):
    cluster, followers = start_fleet(create_cluster, follower_count=4)
    member, *other_members = cluster.receivers
    content = os.urandom(6 * MB)
    sender, sender_input = start_confirmed_stream(cluster, content[:1000], "--max-ejected", "1", *SHORT_TIMEOUT)
    for follower in followers:
        start_follower(follower, member, *FOLLOW_STREAM)
        wait_for_offset(follower, 1000)
    write_and_confirm(sender, sender_input, content[1000:2 * MB], 2 * MB)
    for follower in followers:
        wait_for_offset(follower, 2 * MB)
    assert sum_sent_bytes(followers) > 3 * MB

    member.kill()
    write_and_confirm(sender, sender_input, content[2 * MB:4 * MB], 4 * MB)
    sender.kill()
    sender, sender_input = start_take_over(cluster, "--input-offset", 4 * MB, "--max-ejected", "1", *SHORT_TIMEOUT)
    sender_input.write(content[4 * MB:])
    sender_input.close()
    sender.wait_for_report(3)
    for follower in followers:
        assert run_tail(cluster, follower)[:2] == (0, content)


def test_late_follower_joins_with_a_gap_unless_an_archive_has_the_bytes(create_cluster):
    cluster, [follower, late_follower] = create_fleet(create_cluster, follower_count=2)
    *members, archive = cluster.receivers
    cluster.write_roster(cluster.receivers, [archive])
    cluster.start_receivers([archive])
    for member in members:
        member.start(*SMALL_SPOOL)
        member.wait_until_ready()
        start_discarding_reader(cluster, member)
    content = os.urandom(6 * MB)
    sender, sender_input = start_based_stream(cluster, content, "--buffer", "500kB", "--max-ejected", "1")
    start_follower(follower, members[0], *FOLLOW_DATASET, *FOLLOW_STREAM)
    assert check_gate_opens(cluster, follower, 6 * MB) == 6 * MB

    follower.kill()
    archive.kill()
    start_follower(late_follower, members[0], *FOLLOW_DATASET, *FOLLOW_STREAM)
    wait_for_log(late_follower, "joining the stream at offset")
    wait_for_offset(late_follower, 6 * MB)
    check_gate_refuses(cluster, late_follower, 6 * MB, "has a gap from offset 0")
