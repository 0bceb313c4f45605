"""A stream whose --max-ejected allows the ejection of most members."""

import contextlib

import pytest
from decision_support import kill_receivers
from take_over_support import SHORT_TIMEOUT, run_take_over, start_confirmed_stream
from test_stream_take_over import start_take_over, write_and_wait

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

LIMITS = ["50%", "100%"]


@pytest.mark.parametrize("max_ejected", LIMITS)
def test_take_over_keeps_bytes_that_were_confirmed_while_most_members_were_down(start_cluster, max_ejected):
    cluster = start_cluster(3, data_path=DataPath.LOOPBACK)
    holder, *majority = cluster.receivers
    sender, sender_input = start_confirmed_stream(cluster, b"ab", "--max-ejected", max_ejected, "--eject-after", "3s")
    kill_receivers(majority)
    write_and_wait(sender_input, b"cdef", [holder], 6)
    # A sender that waits for the majority confirms no more, which is correct.
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: sender.get_status()["confirmed_offset"] == 6, "offset 6 is confirmed", timeout_s=15)
    confirmed_offset = sender.get_status()["confirmed_offset"]
    sender.kill()
    holder.kill()
    cluster.start_receivers(majority)

    offset = run_take_over(cluster, *SHORT_TIMEOUT)

    assert offset is None or offset >= confirmed_offset


@pytest.mark.parametrize("max_ejected", LIMITS)
def test_old_sender_does_not_deliver_a_stream_that_was_taken_over(start_cluster, max_ejected):
    cluster = start_cluster(3, data_path=DataPath.LOOPBACK)
    holder, *majority = cluster.receivers
    sender, sender_input = start_confirmed_stream(cluster, b"ab", "--max-ejected", max_ejected, "--eject-after", "3s")
    sender.pause()
    holder.kill()
    new_sender, new_input = start_take_over(cluster, "--input-offset", 2, *SHORT_TIMEOUT)
    write_and_wait(new_input, b"new", majority, 5)
    new_sender.kill()
    kill_receivers(majority)

    cluster.start_receivers([holder])
    sender.resume()
    write_and_wait(sender_input, b"old", [holder], 5)
    sender_input.close()

    # A sender that waits for the majority does not exit, which is correct.
    with contextlib.suppress(TimeoutError):
        wait_until(sender.report_path.exists, "the old sender has written its report", timeout_s=15)
    assert not sender.report_path.exists() or sender.read_report()["result"] == "failed"
