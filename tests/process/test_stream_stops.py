"""A stream's sender exits after a stop or the end of its input, and a stop does not fork the stream."""

import contextlib
import signal

from stream_support import STREAM_NAME, wait_for_offset
from support import MB
from take_over_support import copy_directory, kill_and_eject, start_confirmed_stream, write_and_confirm
from test_stale_stream_sender import resume_stream
from test_stream_ends import NEXT_BASE_OPTIONS, start_producer, stop_first_stream

from tools.testbed.polling import wait_until


def wait_for_exit_code(process, timeout_s):
    """Returns None if `process` still runs after `timeout_s`."""
    with contextlib.suppress(TimeoutError):
        return process.wait_for_exit(timeout_s)
    return None


def wait_for_joined_count(sender, joined_count):
    def has_joined_count():
        status = sender.get_status()
        return status.get("running") and status["joined_count"] == joined_count

    wait_until(has_joined_count, f"{joined_count} members have joined")


def test_restored_sender_that_is_stopped_without_a_majority_does_not_fork_the_stream(cluster):
    lagging_receiver, *holders = cluster.receivers
    sender, sender_input = start_confirmed_stream(cluster, b"ab")
    copy_directory(sender, sender.state_directory, cluster.directory / "backup")
    kill_and_eject(sender, lagging_receiver)
    write_and_confirm(sender, sender_input, b"cd", 4)
    sender.kill()
    for holder in holders:
        holder.process.pause()
    sender = resume_stream(cluster, "backup", command=("printf", "XXXXXX"))
    wait_until(lambda: "waiting for a majority" in sender.read_log(), "the sender waits for a majority")
    assert sender.terminate() == 1
    spooled_offset = sender.read_report()["bytes"]
    for holder in holders:
        holder.process.resume()
    cluster.start_receivers([lagging_receiver])

    exit_code = wait_for_exit_code(resume_stream(cluster, "backup"), 20)

    durable_offset = lagging_receiver.get_transfer(STREAM_NAME).get("durable_offset", 0)
    assert durable_offset <= 4 and (exit_code, spooled_offset) == (1, 2)


def test_repeatedly_stopped_sender_exits_while_no_input_is_released(cluster):
    cluster.receivers[-1].kill()
    script = f"trap 'head -c {60 * MB} /dev/zero; exit' TERM; echo trap is set >&2; while :; do sleep 0.1; done"
    for _ in range(5):
        sender = start_producer(cluster, script, "--buffer", 2 * MB, "--min-rate", 0, "--input-offset", "spooled")
        wait_for_joined_count(sender, 2)
        wait_until(lambda: "trap is set" in sender.read_log(), "the producer handles SIGTERM")
        sender.send_signal(signal.SIGTERM)
        exit_code = wait_for_exit_code(sender, 20)
        sender.kill()
        assert exit_code == 1


def test_pipe_ends_the_stream_after_a_reload_during_the_previous_end(cluster):
    stop_first_stream(cluster)
    cluster.receivers[-1].kill()
    sender, sender_input = cluster.start_stream(STREAM_NAME, *NEXT_BASE_OPTIONS)
    wait_for_joined_count(sender, 2)
    cluster.write_roster(cluster.receivers[:-1])
    sender.send_signal(signal.SIGHUP)
    sender_input.write(b"bc")
    wait_for_offset(cluster.receivers[0], 2)

    sender_input.close()

    assert wait_for_exit_code(sender, 15) == 0
