"""A take-over after a member was removed from a stream's roster and added again."""

import os

from stream_support import STREAM_NAME
from support import MB
from take_over_support import SHORT_TIMEOUT, kill_and_eject, run_take_over, start_confirmed_stream, write_and_confirm
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until


def reload_roster(cluster, sender, receivers):
    cluster.write_roster(receivers)
    run_treecast("reload", STREAM_NAME, "--stream", "--state-dir", sender.state_directory).check_returncode()


def test_readded_member_does_not_count_towards_a_take_over_before_it_has_caught_up(cluster):
    holder, ejected, readded = cluster.receivers
    confirmed_offset = 12 * MB
    sender, sender_input = start_confirmed_stream(cluster, b"ab")
    reload_roster(cluster, sender, [holder, ejected])
    kill_and_eject(sender, ejected)
    write_and_confirm(sender, sender_input, os.urandom(confirmed_offset - 2), confirmed_offset)
    readded.kill()
    readded.start("--stream-spool", "4MB")  # Without a reader, this stops its catch-up.
    readded.wait_until_ready()
    reload_roster(cluster, sender, cluster.receivers)
    wait_until(lambda: readded.get_transfer(STREAM_NAME).get("durable_offset", 0) > 2, f"{readded.name} catches up")
    sender.kill()
    holder.kill()
    cluster.start_receivers([ejected])

    offset = run_take_over(cluster, *SHORT_TIMEOUT)

    assert offset in (None, confirmed_offset)
