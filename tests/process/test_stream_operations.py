"""Spools without a reader, a reader from the latest offset, and the move of a stream to another base."""

import os

from stream_support import STREAM_NAME, run_tail, wait_for_offset
from support import MB
from tools.testbed.polling import wait_until

SPOOL_SIZE = 4 * MB


def start_receivers(receivers, *options):
    for receiver in receivers:
        receiver.start("--stream-spool", SPOOL_SIZE, *options)
        receiver.wait_until_ready()


def stop_stream_after(cluster, content, *options):
    sender, sender_input = cluster.start_stream(STREAM_NAME, *options)
    sender_input.write(content)
    wait_for_offset(cluster.receivers[0], len(content))
    assert sender.terminate() == 1


def test_status_names_unread_spools_and_retention_trims_what_no_reader_needs(create_cluster):
    cluster = create_cluster()
    start_receivers(cluster.receivers[:1], "--stream-retention", MB)
    start_receivers(cluster.receivers[1:])
    content = os.urandom(4 * SPOOL_SIZE)
    tail = cluster.start_tail(cluster.receivers[0], STREAM_NAME)
    sender, sender_input = cluster.start_stream(STREAM_NAME, "--max-ejected", 0)
    sender_input.write(b"a")
    assert tail.stdout_pipe.read(1) == b"a"
    sender_input.write(content)
    sender_input.close()

    def names_unread_spools():
        status = sender.get_status()
        has_cause = status.get("limit", {}).get("cause") == "spool_unread"
        return has_cause and any("spool_unread" in member["conditions"] for member in status["members"])

    wait_until(names_unread_spools, "the status names the unread spools")
    for receiver in cluster.receivers[1:]:
        receiver.kill()
    start_receivers(cluster.receivers[1:], "--stream-retention", MB)
    wait_until(
        lambda: cluster.receivers[0].get_transfer(STREAM_NAME)["limit_cause"] == "spool_unread",
        "the blocked reader keeps its spool full",
    )
    assert (tail.stdout_pipe.read() == content, tail.wait_for_exit(30)) == (True, 0)
    sender.wait_for_report(timeout_s=60)
    exit_code, output, log = run_tail(cluster, cluster.receivers[1])
    assert (exit_code, output) == (1, b"")
    assert "the earliest offset after it" in log


def test_bytes_before_the_latest_offset_do_not_fill_the_spool(create_cluster):
    cluster = create_cluster(1)
    start_receivers(cluster.receivers)
    sender, sender_input = cluster.start_stream(STREAM_NAME)
    sender_input.write(bytes(3 * MB))
    wait_for_offset(cluster.receivers[0], 3 * MB)
    tail = cluster.start_tail(cluster.receivers[0], STREAM_NAME, "--from-offset", "latest")
    os.set_blocking(tail.stdout_pipe.fileno(), False)
    wait_until(lambda: sender_input.write(b"\0") and tail.stdout_pipe.read(), "the reader has started")
    os.set_blocking(tail.stdout_pipe.fileno(), True)
    content = os.urandom(3 * SPOOL_SIZE)
    sender_input.write(content)
    sender_input.close()
    assert (tail.stdout_pipe.read().endswith(content), tail.wait_for_exit(30)) == (True, 0)
    sender.wait_for_report(timeout_s=60)


def test_end_delivers_a_stopped_stream(cluster):
    stop_stream_after(cluster, b"ab")
    cluster.start_stream(STREAM_NAME, "--end")[0].wait_for_report(timeout_s=60)
    assert run_tail(cluster, cluster.receivers[1])[:2] == (0, b"ab")
    sender, _ = cluster.start_stream(STREAM_NAME, "--end")
    assert sender.wait_for_exit(60) == 2
    assert "no unfinished stream" in sender.read_log()


def test_one_command_moves_a_stream_to_another_base_and_resumes_it(cluster):
    stop_stream_after(cluster, b"ab", "--base", "reference@1")
    producer = 'echo "$TREECAST_STREAM_BASE $TREECAST_INPUT_OFFSET"; [ "$TREECAST_INPUT_OFFSET" != 0 ]'
    options = ["--end-previous", "--base", "reference@2", "--input-offset", "spooled", "--", "sh", "-c", producer]
    for exit_code in 1, 0:
        cluster.start_stream(STREAM_NAME, *options)[0].wait_for_report(exit_code, timeout_s=60)
    for receiver in cluster.receivers:
        assert run_tail(cluster, receiver, "--base", "reference@1")[:2] == (0, b"ab")
        assert run_tail(cluster, receiver, "--base", "reference@2")[:2] == (0, b"reference@2 0\nreference@2 14\n")
