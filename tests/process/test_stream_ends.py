"""A stream ends normally only with all of its producer's output, and the result tells who missed that end."""

import os
import signal

import pytest
from stream_support import STREAM_NAME, run_tail, wait_for_offset
from support import MB, build_preload_wrapper, get_ejections

from tools.testbed.polling import wait_until

NEXT_BASE_OPTIONS = ("--base", "reference@2", "--end-previous")


def start_producer(cluster, script, *options):
    return cluster.start_stream(STREAM_NAME, *options, "--", "sh", "-c", script)[0]


def stop_first_stream(cluster):
    sender = start_producer(cluster, "printf a; exec sleep 60", "--base", "reference@1")
    for receiver in cluster.receivers:
        wait_for_offset(receiver, 1)
    assert sender.terminate() == 1


@pytest.mark.parametrize("wrapper", ["{}", "({}); true"], ids=["producer", "child"])
def test_stopped_sender_spools_what_its_producer_flushes_even_beyond_the_buffer(cluster, wrapper):
    script = wrapper.format(f"trap 'head -c {5 * MB} /dev/zero; exit' TERM; printf a; while :; do sleep 0.1; done")
    sender = start_producer(cluster, script, "--base", "reference@1", "--buffer", 2 * MB)
    wait_for_offset(cluster.receivers[0], 1)
    assert sender.terminate() == 1
    start_producer(cluster, "echo", *NEXT_BASE_OPTIONS).wait_for_report()
    exit_code, output, _ = run_tail(cluster, cluster.receivers[0], "--base", "reference@1")
    assert (exit_code, len(output)) == (0, 5 * MB + 1)


def test_signal_to_the_senders_process_group_does_not_reach_its_producer(cluster):
    sender = start_producer(cluster, "trap 'printf b; exit 0' HUP; printf a; while :; do sleep 0.1; done")
    wait_for_offset(cluster.receivers[0], 1)
    os.killpg(sender.pid, signal.SIGHUP)
    wait_until(lambda: "reloaded the roster" in sender.read_log() or not sender.is_running(), "the signal is handled")
    with pytest.raises(TimeoutError):
        sender.wait_for_exit(1)
    assert (sender.terminate(), sender.read_report()["bytes"]) == (1, 1)


def test_end_of_a_pipe_after_sighup_leaves_the_stream_unfinished(cluster):
    sender, sender_input = cluster.start_stream(STREAM_NAME)
    sender_input.write(b"a")
    wait_for_offset(cluster.receivers[0], 1)
    sender.send_signal(signal.SIGHUP)
    wait_until(lambda: "reloaded the roster" in sender.read_log(), "the signal is handled")
    sender_input.close()
    assert "after a SIGHUP" in sender.wait_for_report(1)["error"]

    sender, sender_input = cluster.start_stream(STREAM_NAME, "--input-offset", 1)
    sender_input.write(b"b")
    sender_input.close()
    assert run_tail(cluster, cluster.receivers[0])[:2] == (0, b"ab")


def test_sighup_reloads_a_sender_whose_unused_stdin_is_closed(cluster):
    sender, sender_input = cluster.start_stream(STREAM_NAME, "--", "sh", "-c", "printf a; exec sleep 60")
    sender_input.close()
    wait_for_offset(cluster.receivers[0], 1)
    sender.send_signal(signal.SIGHUP)
    wait_until(lambda: "reloaded the roster" in sender.read_log() or not sender.is_running(), "the signal is handled")
    assert sender.is_running()
    sender.terminate()


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_result_names_the_member_that_missed_the_previous_end(cluster, is_interrupted):
    stop_first_stream(cluster)
    absent = cluster.receivers[-1]
    absent.kill()
    sender, sender_input = cluster.start_stream(STREAM_NAME, *NEXT_BASE_OPTIONS, "--eject-after", "8s")
    sender_input.write(b"bc")
    wait_for_offset(cluster.receivers[0], 2)
    absent.start()
    wait_for_offset(absent, 2)
    sender.terminate() if is_interrupted else sender_input.close()
    assert sender.wait_for_report(1 if is_interrupted else 3).get("missed_previous_end") == [absent.name]
    assert f"{absent.name} missed the previous stream's end" in sender.read_log()


def test_report_file_never_describes_the_delivered_previous_stream(cluster):
    stop_first_stream(cluster)
    sender, sender_input = cluster.start_stream(STREAM_NAME, *NEXT_BASE_OPTIONS)
    sender_input.write(b"bc")
    wait_for_offset(cluster.receivers[0], 2)
    assert not sender.report_path.exists()


def test_command_fails_if_it_cannot_record_the_previous_end(cluster, system_call_faults):
    stop_first_stream(cluster)
    error_directory = cluster.directory / "errors"
    error_directory.mkdir()
    cluster.receivers[-1].process.pause()
    wrapper = build_preload_wrapper(system_call_faults, FAULT_PENDING_ERRORS=error_directory)
    arguments = ["stream", STREAM_NAME, *NEXT_BASE_OPTIONS, "--", "printf", "b"]
    sender = cluster.start_sender(STREAM_NAME, arguments, wrapper=wrapper)
    wait_until(sender.get_status, "the sender is running")
    (error_directory / ".transfer.tmp").touch()
    cluster.receivers[-1].process.resume()
    assert sender.wait_for_exit(60) == 1
    cluster.start_sender(STREAM_NAME, arguments).wait_for_report()
    assert run_tail(cluster, cluster.receivers[0], "--base", "reference@2")[:2] == (0, b"b")


def test_stream_without_a_rate_floor_waits_for_a_silent_member_until_eject_after(cluster):
    paused = cluster.receivers[-1]
    options = ("--min-rate", 0, "--buffer", 2 * MB, "--eject-after", "10s")
    sender, sender_input = cluster.start_stream(STREAM_NAME, *options)
    sender_input.write(b"a")
    wait_until(lambda: sender.get_status().get("confirmed_offset") == 1, "every member has joined")
    paused.process.pause()
    sender_input.write(bytes(3 * MB))
    sender_input.close()
    report = sender.wait_for_report(3)
    assert get_ejections(report) == {paused.name: "unreachable"}
    assert float(report["ejected"][0]["detail"].split()[-2]) >= 10


def test_offset_above_the_largest_size_is_exact(cluster):
    start_producer(cluster, "printf a").wait_for_report()
    offset = 2**53 + 1
    exit_code, _, log = run_tail(cluster, cluster.receivers[0], "--from-offset", offset)
    assert exit_code == 1 and f"offset {offset} is beyond the end" in log
