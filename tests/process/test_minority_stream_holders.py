"""A take-over whose majority lacks confirmed bytes after a roster change, or has an abandoned branch."""

import contextlib
import os

import pytest
from stream_support import STREAM_NAME
from support import MB
from take_over_support import (
    SHORT_TIMEOUT, copy_directory, get_transfer_id, kill_and_eject, run_take_over, start_confirmed_stream,
    write_and_confirm,
)
from test_stream_forks import resume_with_text
from test_stream_take_over import start_take_over, write_and_wait

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

CONTENT_SIZE = 12 * MB


def eject_and_limit_spools(sender, receivers):
    for receiver in receivers:
        kill_and_eject(sender, receiver)
        receiver.start("--stream-spool", "4MB")  # Without a reader, this stops its catch-up.
        receiver.wait_until_ready()


@pytest.mark.parametrize("remaining_count", [5, 3])
def test_take_over_keeps_bytes_that_were_confirmed_after_a_reload(start_cluster, remaining_count):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    holder, *ejected = cluster.receivers[2:]
    sender, sender_input = start_confirmed_stream(cluster, b"ab")
    eject_and_limit_spools(sender, ejected)
    cluster.write_roster(cluster.receivers[-remaining_count:])
    if run_treecast("reload", STREAM_NAME, "--stream", "--state-dir", sender.state_directory).returncode != 0:
        cluster.write_roster(cluster.receivers)
    write_and_wait(sender_input, os.urandom(CONTENT_SIZE - 2), [holder], CONTENT_SIZE)
    # A sender that waits for the ejected members confirms no more, which is correct.
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: sender.get_status()["confirmed_offset"] == CONTENT_SIZE, "all is confirmed", timeout_s=10)
    confirmed_offset = sender.get_status()["confirmed_offset"]
    sender.kill()
    holder.kill()

    offset = run_take_over(cluster, *SHORT_TIMEOUT)

    assert offset is None or offset >= confirmed_offset


@pytest.mark.parametrize("remaining_count", [5, 3])
def test_second_take_over_keeps_bytes_that_were_confirmed_before_a_roster_change(start_cluster, remaining_count):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    holder, *ejected = cluster.receivers[2:]
    sender, sender_input = start_confirmed_stream(cluster, b"ab")
    eject_and_limit_spools(sender, ejected)
    write_and_confirm(sender, sender_input, os.urandom(CONTENT_SIZE - 2), CONTENT_SIZE)
    sender.kill()
    cluster.write_roster(cluster.receivers[-remaining_count:])
    sender, _ = start_take_over(cluster, "--input-offset", CONTENT_SIZE, host="first")
    for receiver in cluster.receivers[2:]:
        wait_until(lambda: get_transfer_id(receiver).endswith(".1"), "the first take-over has resumed", timeout_s=60)
    sender.kill()
    holder.kill()

    offset = run_take_over(cluster, *SHORT_TIMEOUT, host="second")

    assert offset in (None, CONTENT_SIZE)


@pytest.mark.parametrize(
    "member_count, abandoned_content, down_count",
    [
        (5, b"X", 0),
        (5, b"X", 2),
        (3, b"X" * 8000, 1),
    ],
    ids=["all_answer", "outnumbered", "tie"],
)
def test_take_over_keeps_the_confirmed_branch(start_cluster, member_count, abandoned_content, down_count):
    cluster = start_cluster(member_count, data_path=DataPath.LOOPBACK)
    minority_count = member_count // 2
    minority, majority = cluster.receivers[:minority_count], cluster.receivers[minority_count:]
    sender, sender_input = start_confirmed_stream(cluster, b"ab")
    copy_directory(sender, sender.state_directory, cluster.directory / "backup")
    for receiver in majority:
        receiver.kill()
    write_and_wait(sender_input, abandoned_content, minority, 2 + len(abandoned_content))
    sender.kill()
    for receiver in minority:
        receiver.kill()
    cluster.start_receivers(majority)
    sender = resume_with_text(cluster, "backup", "cdefgh", *SHORT_TIMEOUT)
    wait_until(lambda: sender.get_status().get("confirmed_offset") == 8, "offset 8 is confirmed", timeout_s=60)
    sender.kill()
    for receiver in majority[:down_count]:
        receiver.kill()
    cluster.start_receivers(minority)

    offset = run_take_over(cluster, *SHORT_TIMEOUT)

    assert offset in (None, 8)
