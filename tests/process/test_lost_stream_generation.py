"""A stream resumes without its `generation` record, although its generation is ahead of the clock."""

import pytest
from stream_support import STREAM_NAME, run_tail
from support import build_preload_wrapper
from take_over_support import flip_bit, start_confirmed_stream, write_and_confirm
from test_stream_take_over import start_take_over


@pytest.mark.parametrize("fault", ["unreadable", "damaged"])
def test_stream_resumes_after_a_take_over_without_its_generation_record(cluster, decision_faults, fault):
    start_confirmed_stream(cluster, b"ab")[0].kill()
    sender, sender_input = start_take_over(cluster, "--input-offset", 2)
    write_and_confirm(sender, sender_input, b"cd", 4)
    sender.kill()
    path = sender.state_directory / "streams" / STREAM_NAME / "generation"
    if fault == "damaged":
        flip_bit(path)
    wrapper = build_preload_wrapper(decision_faults, FAULT_UNREADABLE_LINK=path) if fault == "unreadable" else ()

    arguments = ["stream", STREAM_NAME, "--input-offset", 4, "--", "printf", "ef"]
    report = cluster.start_sender(STREAM_NAME, arguments, None, sender.state_directory, wrapper).wait_for_report()

    assert len(report["delivered"]) == len(cluster.receivers)
    assert run_tail(cluster, cluster.receivers[0])[:2] == (0, b"abcdef")
