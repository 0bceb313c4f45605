"""A take-over whose members all answer, although only removed members hold the confirmed bytes."""

import os

import pytest
from decision_support import kill_receivers
from stream_support import STREAM_NAME, wipe_receiver
from support import MB
from take_over_support import SHORT_TIMEOUT, kill_and_eject, run_take_over, start_confirmed_stream, write_and_confirm

from tools.testbed.nodes import run_treecast
from tools.testbed.spec import DataPath


@pytest.mark.parametrize("keeps_holder", [False, True], ids=["all-holders-removed", "last-holder-wiped"])
def test_take_over_keeps_confirmed_bytes_that_only_removed_members_hold(start_cluster, keeps_holder):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    holder, *ejected = cluster.receivers[2:]
    confirmed_offset = 12 * MB
    sender, sender_input = start_confirmed_stream(cluster, b"ab")
    for receiver in ejected:
        kill_and_eject(sender, receiver)
        receiver.start("--stream-spool", "4MB")  # Without a reader, this stops its catch-up.
        receiver.wait_until_ready()
    write_and_confirm(sender, sender_input, os.urandom(confirmed_offset - 2), confirmed_offset)
    cluster.write_roster([holder, *ejected] if keeps_holder else ejected)
    if run_treecast("reload", STREAM_NAME, "--stream", "--state-dir", sender.state_directory).returncode != 0:
        cluster.write_roster(cluster.receivers)
    elif keeps_holder:
        kill_receivers(cluster.receivers[:2])  # Otherwise the wiped holder may fetch the confirmed bytes from them.
    sender.kill()
    if keeps_holder:
        kill_receivers(ejected)  # Their receive windows may hold the bytes that their spools have no room for.
        wipe_receiver(cluster, holder)
        for receiver in ejected:
            receiver.start("--stream-spool", "4MB")
            receiver.wait_until_ready()

    offset = run_take_over(cluster, *SHORT_TIMEOUT)

    assert offset in (None, confirmed_offset)
    if offset is None:
        assert run_take_over(cluster, *SHORT_TIMEOUT, "--force-roster") < confirmed_offset
