"""`tail` fails only for a lasting fault of the stream that it reads."""

import shutil

import pytest
from stream_support import STREAM_NAME, send_stream, wait_for_offset
from support import block_opening

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path


def test_awaited_stream_begins_between_two_reads_of_the_state(start_cluster):
    cluster = start_cluster(1)
    receiver = cluster.receivers[0]
    send_stream(cluster, b"first", "--base", "reference@1")
    receiver.process.terminate()
    old_directory = cluster.directory / "old"
    shutil.copytree(receiver.data_directory, old_directory, ignore=shutil.ignore_patterns("*.sock"))
    cluster.start_receivers()
    _, sender_input = cluster.start_stream(STREAM_NAME, "--base", "reference@2")
    sender_input.write(b"a")
    wait_for_offset(receiver, 1)

    # A lease blocks the reader as it opens the old transfer record. The directory changes meanwhile.
    link = cluster.directory / "link"
    link.symlink_to(old_directory)
    with block_opening(next(old_directory.glob(f"transfers/*{STREAM_NAME}"))) as is_opening:
        options = ("--base", "reference@2", "--from-offset", 1, "--data-dir", link)
        tail = cluster.start_tail(receiver, STREAM_NAME, *options)
        wait_until(is_opening, "the reader opens the record")
        link.unlink()
        link.symlink_to(receiver.data_directory)
    with pytest.raises(TimeoutError):
        tail.wait_for_exit(1)
    sender_input.write(b"b")
    sender_input.close()
    assert (tail.stdout_pipe.read(), tail.wait_for_exit(30)) == (b"b", 0)


def test_ejection_from_the_previous_stream_does_not_end_the_wait_for_the_next(cluster):
    receiver = cluster.receivers[0]
    sender, sender_input = cluster.start_stream(STREAM_NAME, "--base", "reference@1")
    sender_input.write(b"a")
    wait_for_offset(receiver, 1)
    options = ("--stream", "--state-dir", sender.state_directory)
    run_treecast("eject", STREAM_NAME, receiver.name, *options).check_returncode()
    wait_until(lambda: receiver.get_transfer(STREAM_NAME)["state"] == "ejected", "the notice has arrived")

    tail = cluster.start_tail(receiver, STREAM_NAME, "--base", "reference@2")
    wait_until(lambda: "waiting for stream" in tail.read_log(), "the reader waits")
    assert cluster.start_tail(receiver, STREAM_NAME, "--from-offset", 100).wait_for_exit(60) == 3
    sender_input.close()
    sender.wait_for_report(3)
    send_stream(cluster, b"second", "--base", "reference@2")
    assert (tail.stdout_pipe.read(), tail.wait_for_exit(30)) == (b"second", 0)


def test_read_error_in_a_frame_requests_a_repair(start_cluster):
    cluster = start_cluster(2)
    receiver = cluster.receivers[0]
    send_stream(cluster, b"content")
    segment_path = next(receiver.data_directory.glob(f"streams/{STREAM_NAME}/*.segment.*"))
    mark_path = segment_path.parent / "marks" / f"{segment_path.name[:16]}.damaged"
    tracer = ["strace", "-P", segment_path, "-P", mark_path, "-e", "inject=pread64:error=EIO:when=1..2"]
    command = [*tracer, get_binary_path(), "tail", STREAM_NAME, "--data-dir", receiver.data_directory]
    tail = cluster.start_process("tail", command)
    assert (tail.wait_for_exit(60), tail.read_output()) == (0, "content")
    assert mark_path.name in tail.read_log()
