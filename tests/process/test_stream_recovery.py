"""Late joins and unsent input after a member or the sender of a stream has failed."""

import re

import pytest

from stream_support import STREAM_NAME, wipe_receiver
from support import MB
from take_over_support import kill_and_eject, start_confirmed_stream, write_and_confirm
from test_stream_take_over import start_take_over

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until

# The documented wait for a silent neighbour is 60 s.
LATE_JOIN_TIMEOUT_S = 85


@pytest.mark.slow
def test_wiped_member_awaits_a_dead_neighbour_only_once(start_cluster):
    cluster = start_cluster(5, receiver_options=("--stream-spool", "8MB", "--stream-retention", "4MB"))
    *_, neighbour, receiver = cluster.receivers
    sender, _ = start_confirmed_stream(cluster, bytes(12 * MB), "--buffer", "1MB")
    kill_and_eject(sender, neighbour)

    wipe_receiver(cluster, receiver)

    def has_joined():
        return receiver.get_transfer(STREAM_NAME).get("durable_offset") == 12 * MB

    wait_until(has_joined, "the member has joined", timeout_s=LATE_JOIN_TIMEOUT_S)


def test_logged_command_exits_after_the_unsent_input(cluster):
    sender, sender_input = start_confirmed_stream(cluster, b"ab")
    for receiver in cluster.receivers:
        receiver.kill()
    sender_input.write(b"unsent")
    wait_until(lambda: sender.get_status().get("spooled_offset") == 8, "the input is spooled")
    sender.kill()
    cluster.start_receivers()
    standby, standby_input = start_take_over(cluster, "--input-offset", 2)
    write_and_confirm(standby, standby_input, b"cd", 4)
    standby.kill()
    sender, _ = start_take_over(cluster, host="state")
    sender.wait_for_exit(60)
    arguments = re.search("`treecast (tail .*?)`", sender.read_log())[1].split()

    assert run_treecast(*arguments, timeout_s=30).stdout == "abunsent"
