"""The ejection reason of a member that returns with bytes that a take-over has abandoned."""

from support import get_ejections
from take_over_support import SHORT_TIMEOUT, lose_sender_with_ahead_member, start_confirmed_stream, write_and_confirm
from test_stream_take_over import start_take_over

from tools.testbed.polling import wait_until


def test_conflict_replaces_the_ejection_for_absence(cluster):
    ahead_receiver = cluster.receivers[0]
    sender, sender_input = start_confirmed_stream(cluster, b"ab")
    lose_sender_with_ahead_member(cluster, sender, sender_input, b"cd", 4)
    sender, sender_input = start_take_over(cluster, "--input-offset", 2, *SHORT_TIMEOUT)
    write_and_confirm(sender, sender_input, b"CDEF", 6)

    cluster.start_receivers([ahead_receiver])
    wait_until(lambda: "version_conflict" in ahead_receiver.process.read_log(), "the member finds the conflict")
    wait_until(lambda: sender.get_status().get("joined_count") == 3, "the member reports to the sender")
    wait_until(lambda: "version_conflict" in str(sender.get_status()), "the sender shows the conflict")
    write_and_confirm(sender, sender_input, b"G", 7)
    sender_input.close()

    report = sender.wait_for_report(3)
    assert get_ejections(report) == {ahead_receiver.name: "version_conflict"}
