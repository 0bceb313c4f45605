"""Which stream, and which offset of it, a reader gets."""

import shutil
from pathlib import Path

import pytest

from stream_support import STREAM_NAME, run_tail, send_stream, wait_for_offset, wipe_receiver
from tools.testbed.polling import wait_until


@pytest.mark.parametrize(
    "receiver_count, removed_path",
    [(1, None), (1, f"state/streams/{STREAM_NAME}"), (3, "state")],
    ids=["the sender's transfer remains", "the sender's history remains", "only other members know"],
)
def test_offset_of_an_earlier_stream_is_refused_after_a_wipe(start_cluster, receiver_count, removed_path):
    cluster = start_cluster(receiver_count)
    receiver = cluster.receivers[0]
    send_stream(cluster, b"a" * 9000)
    assert run_tail(cluster, receiver, "--from-offset", 8000)[:2] == (0, b"a" * 1000)
    wipe_receiver(cluster, receiver)
    if removed_path:
        shutil.rmtree(cluster.directory / removed_path)
    send_stream(cluster, b"b" * 9000)

    exit_code, output, log = run_tail(cluster, receiver, "--from-offset", 8000)
    assert (exit_code, output) == (2, b"")
    assert "--transfer" in log
    # The listing has the earlier stream too, if a neighbour offered it after the wipe.
    rows = map(str.split, receiver.run_command("tail", STREAM_NAME, "--list").stdout.splitlines())
    (transfer_id,) = (row[0] for row in rows if row[-1] == "current")
    assert run_tail(cluster, receiver, "--from-offset", 8000, "--transfer", transfer_id)[:2] == (0, b"b" * 1000)


def test_reader_waits_for_the_stream_with_its_base(cluster):
    receiver = cluster.receivers[0]
    send_stream(cluster, b"first", "--base", "reference@v1")
    tail = cluster.start_tail(receiver, STREAM_NAME, "--base", "reference@v2")
    send_stream(cluster, b"no base")
    assert send_stream(cluster, b"second", "--base", "reference@v2")["base"] == "reference@v2"
    assert (tail.stdout_pipe.read(), tail.wait_for_exit(30)) == (b"second", 0)
    assert run_tail(cluster, receiver, "--base", "reference@v1")[:2] == (0, b"first")


def test_base_names_a_stream_only_while_no_other_has_it(cluster):
    arguments = ["--base", "reference@v2", "--from-offset", 3]
    send_stream(cluster, b"first", "--base", "reference@v1")
    send_stream(cluster, b"second", "--base", "reference@v2")
    assert run_tail(cluster, cluster.receivers[0], *arguments)[:2] == (0, b"ond")
    send_stream(cluster, b"third", "--base", "reference@v2")
    assert run_tail(cluster, cluster.receivers[0], *arguments)[:2] == (2, b"")


@pytest.mark.parametrize("base", ["reference", "reference@", "@v1", "a@b@c", "../a@v1"])
def test_malformed_base_is_a_usage_error(create_cluster, base):
    cluster = create_cluster(1)
    assert cluster.start_stream(STREAM_NAME, "--base", base)[0].wait_for_exit(30) == 2
    assert run_tail(cluster, cluster.receivers[0], "--base", base)[0] == 2


def test_resume_cannot_change_the_base(cluster):
    sender, sender_input = cluster.start_stream(STREAM_NAME, "--base", "reference@v1")
    sender_input.write(b"abc")
    wait_for_offset(cluster.receivers[0], 3)
    sender.kill()
    sender, _ = cluster.start_stream(STREAM_NAME, "--input-offset", 3, "--base", "reference@v2")
    assert sender.wait_for_exit(30) == 2
    assert "reference@v1" in sender.read_log()
    assert send_stream(cluster, b"def", "--input-offset", 3)["base"] == "reference@v1"


def test_latest_starts_at_the_current_end(cluster):
    receiver = cluster.receivers[0]
    sender, sender_input = cluster.start_stream(STREAM_NAME)
    sender_input.write(b"old")
    wait_for_offset(receiver, 3)
    tail = cluster.start_tail(receiver, STREAM_NAME, "--from-offset", "latest")
    descriptors = f"/proc/{tail.pid}/fd"
    wait_until(lambda: any(".segment." in str(path.resolve()) for path in Path(descriptors).iterdir()), "tail runs")
    sender_input.write(b"new")
    sender_input.close()
    assert (tail.stdout_pipe.read(), tail.wait_for_exit(30)) == (b"new", 0)
    assert "from offset 3" in tail.read_log()
    assert run_tail(cluster, receiver, "--from-offset", "earliest")[:2] == (0, b"oldnew")
    assert run_tail(cluster, receiver, "--from-offset", "latest")[:2] == (0, b"")
