"""A reload adds many members to a stream whose members retain much released data."""

import contextlib

import pytest
from stream_support import STREAM_NAME, wait_for_offset
from support import MB, ONE_MB_PER_S

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

RETAINED_BYTES = 60 * MB
LIVE_BYTES = 3 * MB


@pytest.mark.parametrize("floor_options", [(), ("--min-rate", "1mbit")], ids=["no_floor", "floor"])
def test_stream_continues_while_added_members_fetch_released_data(start_cluster, floor_options):
    cluster = start_cluster(6, data_path=DataPath.LOOPBACK)
    members = cluster.receivers[:3]
    cluster.write_roster(members)
    sender, sender_input = cluster.start_stream(STREAM_NAME, "--buffer", "8MB", "--min-rate", "0")
    sender_input.write(bytes(RETAINED_BYTES))
    for member in members:
        wait_for_offset(member, RETAINED_BYTES)
    sender.terminate()
    trigger_path = cluster.directory / "trigger"
    script = f"until [ -e {trigger_path} ]; do sleep 0.1; done; head -c {LIVE_BYTES} /dev/zero"
    options = ("--input-offset", "spooled", "--buffer", "1MB", *ONE_MB_PER_S, *floor_options)
    sender, _ = cluster.start_stream(STREAM_NAME, *options, "--", "timeout", "120", "sh", "-c", script)
    wait_until(lambda: sender.get_status().get("confirmed_offset") == RETAINED_BYTES, "the stream is resumed")

    cluster.write_roster(cluster.receivers)
    run_treecast("reload", STREAM_NAME, "--stream", "--state-dir", sender.state_directory).check_returncode()
    trigger_path.touch()

    def get_live_byte_count():
        return members[0].get_transfer(STREAM_NAME)["durable_offset"] - RETAINED_BYTES

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: get_live_byte_count() == LIVE_BYTES, "the live data has arrived", timeout_s=20)
    assert get_live_byte_count() == LIVE_BYTES
