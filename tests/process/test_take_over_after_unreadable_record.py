"""A member that has started with an unreadable transfer record takes part in a later take-over."""

from stream_support import STREAM_NAME
from support import build_preload_wrapper
from take_over_support import SHORT_TIMEOUT, run_take_over, start_confirmed_stream


def test_take_over_finds_a_stream_whose_record_is_readable_again(start_cluster, decision_faults):
    cluster = start_cluster(1)
    [receiver] = cluster.receivers
    sender, _ = start_confirmed_stream(cluster, b"abcd")
    sender.kill()
    receiver.kill()
    link = cluster.directory / "unreadable"
    link.symlink_to(receiver.data_directory / "transfers" / f"stream-{STREAM_NAME}")
    assert link.exists()
    receiver.start(wrapper=build_preload_wrapper(decision_faults, FAULT_UNREADABLE_LINK=link))
    receiver.wait_until_ready()

    link.unlink()

    assert run_take_over(cluster, *SHORT_TIMEOUT) == 4
