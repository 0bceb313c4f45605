"""The behaviour of `stream` and `tail` that the stream scenarios do not cover."""

import os
import shutil
import subprocess
import time

import pytest

from support import MB, get_ejections
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.seeded_bytes import SeededBytes
from tools.testbed.streams import StreamProducer, StreamReader, StreamSpec

STREAM_NAME = "updates"


def test_empty_stream_ends_normally(cluster):
    sender, sender_input = cluster.start_stream(STREAM_NAME)
    sender_input.close()
    assert sender.wait_for_report(timeout_s=60)["bytes"] == 0
    result = cluster.receivers[0].run_command("tail", STREAM_NAME)
    assert (result.returncode, result.stdout) == (0, "")


def test_short_writes_arrive_and_an_idle_producer_ejects_nobody(cluster):
    stream = StreamSpec(STREAM_NAME, seed=1, total_bytes=20)
    readers = [StreamReader(cluster, receiver, stream) for receiver in cluster.receivers]
    options = ["--min-rate", "10mbit", "--rate-window", "2s", "--eject-after", "4s"]
    sender, sender_input = cluster.start_stream(STREAM_NAME, *options)
    content = SeededBytes(stream.seed)
    sender_input.write(content.read(10))
    wait_until(lambda: all(reader.get_offset() == 10 for reader in readers), "every reader has the first write")
    time.sleep(6)
    sender_input.write(content.read(10))
    sender_input.close()
    assert sender.wait_for_report(timeout_s=60)["ejected"] == []
    for reader in readers:
        reader.wait_for_end()


def test_readers_start_at_any_offset_without_the_daemon(cluster):
    stream = StreamSpec(STREAM_NAME, seed=1, total_bytes=3 * MB)
    StreamProducer(cluster, stream).sender.wait_for_report(timeout_s=60)
    receiver = cluster.receivers[0]
    receiver.kill()
    for offset, expected_code in (0, 0), (1, 0), (2 * MB + 7, 0), (3 * MB, 0), (3 * MB + 1, 1):
        assert StreamReader(cluster, receiver, stream, offset).wait_for_exit(30) == expected_code


def test_full_buffer_blocks_the_producer_and_drops_nothing(cluster):
    stream = StreamSpec(STREAM_NAME, seed=1, total_bytes=24 * MB)
    readers = [StreamReader(cluster, receiver, stream) for receiver in cluster.receivers]
    cluster.receivers[0].process.pause()
    producer = StreamProducer(cluster, stream, "--buffer", "4MB", "--max-ejected", "0")
    wait_until(lambda: readers[1].get_offset() > 2 * MB, "the others have read most of the buffer")
    wait_until(lambda: producer.sender.get_status()["limit"]["cause"] == "buffer_full", "the buffer is full")
    time.sleep(3)
    assert producer.get_offset() < 8 * MB
    cluster.receivers[0].process.resume()
    producer.sender.wait_for_report(timeout_s=120)
    for reader in readers:
        reader.wait_for_end()


@pytest.mark.parametrize("is_receiver_running", [False, True])
def test_unread_spool_is_ejected_and_a_trimmed_offset_is_an_error(start_cluster, is_receiver_running):
    cluster = start_cluster(receiver_options=("--stream-spool", "16MB"))
    unread_receiver, *read_receivers = cluster.receivers
    # One member retains the whole stream. Otherwise the ejected one has a gap if it falls behind the others' spools.
    read_receivers[1].kill()
    read_receivers[1].start("--stream-spool", "64MB")
    read_receivers[1].wait_until_ready()
    stream = StreamSpec(STREAM_NAME, seed=1, total_bytes=48 * MB)
    readers = [StreamReader(cluster, receiver, stream) for receiver in read_receivers]
    sender = StreamProducer(cluster, stream, "--buffer", "4MB", "--min-rate", "0", "--rate-window", "5s").sender
    assert get_ejections(sender.wait_for_report(3, timeout_s=120)) == {unread_receiver.name: "spool_full"}
    for reader in readers:
        reader.wait_for_end()

    late_reader = StreamReader(cluster, read_receivers[0], stream)
    assert (late_reader.wait_for_exit(30), late_reader.get_offset()) == (1, 0)
    if not is_receiver_running:
        unread_receiver.kill()
    first_reader = StreamReader(cluster, unread_receiver, stream)
    # Reading lets a running receiver trim its spool and catch up. wait_for_exit accepts 0 only after the last byte.
    assert first_reader.wait_for_exit(60) in ((0, 3) if is_receiver_running else (3,))
    assert first_reader.get_offset() > 8 * MB


def test_resuming_requires_the_input_offset(cluster):
    sender, sender_input = cluster.start_stream(STREAM_NAME)
    sender_input.write(b"first")
    wait_until(lambda: sender.get_status().get("spooled_offset") == 5, "the input is spooled")
    sender.kill()
    second_sender, _ = cluster.start_stream(STREAM_NAME)
    assert second_sender.wait_for_exit(30) == 2
    assert "--input-offset" in second_sender.read_log()


def start_unfinished_stream(cluster):
    stream = StreamSpec(STREAM_NAME, seed=1, total_bytes=100 * MB, bits_per_s=1_000_000)
    reader, producer = StreamReader(cluster, cluster.receivers[0], stream), StreamProducer(cluster, stream)
    wait_until(reader.get_offset, "the reader has output")
    return producer.sender, reader


def test_reader_tells_a_cancelled_stream_from_a_normal_end(cluster):
    sender, reader = start_unfinished_stream(cluster)
    assert run_treecast("cancel", STREAM_NAME, "--stream", "--state-dir", sender.state_directory).returncode == 0
    assert (sender.wait_for_exit(60), reader.wait_for_exit(60)) == (1, 1)


def test_fresh_sender_state_never_appends_to_the_old_stream(cluster):
    old_sender, old_reader = start_unfinished_stream(cluster)
    old_sender.kill()
    old_sender.state_directory.rename(cluster.directory / "lost-state")
    new_stream = StreamSpec(STREAM_NAME, seed=2, total_bytes=8 * MB)
    StreamProducer(cluster, new_stream).sender.wait_for_report(timeout_s=120)
    assert old_reader.wait_for_exit(60) == 1
    StreamReader(cluster, cluster.receivers[0], new_stream).wait_for_end()


def test_slow_reader_loses_nothing_to_a_faster_one(start_cluster):
    cluster = start_cluster(receiver_count=1, receiver_options=("--stream-spool", "16MB"))
    stream = StreamSpec(STREAM_NAME, seed=1, total_bytes=40 * MB)
    slow_reader = cluster.start_tail(cluster.receivers[0], STREAM_NAME)
    fast_reader = StreamReader(cluster, cluster.receivers[0], stream)
    sender = StreamProducer(cluster, stream, "--buffer", "4MB").sender
    output = b""
    for _ in range(16):
        output += slow_reader.stdout_pipe.read(50_000)
        time.sleep(0.5)
    output += slow_reader.stdout_pipe.read()
    assert slow_reader.wait_for_exit(30) == 0
    assert output == SeededBytes(stream.seed).read(stream.total_bytes)
    fast_reader.wait_for_end()
    assert sender.wait_for_report(timeout_s=60)["ejected"] == []


def start_paused_reader(start_cluster, *options):
    cluster = start_cluster(receiver_count=2, receiver_options=("--stream-spool", "16MB"))
    stream = StreamSpec(STREAM_NAME, seed=1, total_bytes=40 * MB)
    readers = [StreamReader(cluster, cluster.receivers[index], stream) for index in (0, 0, 1)]
    sender, sender_input = cluster.start_stream(STREAM_NAME, "--buffer", "40MB", "--min-rate", "0", *options)
    content = SeededBytes(stream.seed)
    sender_input.write(content.read(1000))
    wait_until(readers[0].get_offset, "the reader has output")
    readers[0].tail.pause()
    sender_input.write(content.read(stream.total_bytes - 1000))
    sender_input.close()
    return sender, readers[0], readers[1]


def test_paused_reader_loses_nothing_to_a_running_one(start_cluster):
    sender, paused_reader, running_reader = start_paused_reader(start_cluster, "--rate-window", "60s")
    wait_until(lambda: sender.get_status()["limit"]["cause"] == "spool_unread", "the paused reader's spool is full")
    time.sleep(8)
    paused_reader.tail.resume()
    paused_reader.wait_for_end()
    running_reader.wait_for_end()
    assert sender.wait_for_report(timeout_s=60)["ejected"] == []


def test_paused_reader_fills_the_spool_and_has_its_receiver_ejected(start_cluster):
    sender, paused_reader, _ = start_paused_reader(start_cluster, "--rate-window", "2s")
    assert get_ejections(sender.wait_for_report(3, timeout_s=120)) == {paused_reader.receiver.name: "spool_full"}


@pytest.mark.parametrize("failure, exit_code", [("kill -KILL $$", 137), ("sleep 20 & exit 4", 4)])
def test_failed_producer_leaves_the_stream_resumable(cluster, failure, exit_code):
    tail = cluster.start_tail(cluster.receivers[0], STREAM_NAME)
    sender = cluster.start_sender(STREAM_NAME, ["stream", STREAM_NAME, "--", "sh", "-c", f"printf rec; {failure}"])
    report = sender.wait_for_report(1, timeout_s=15)
    assert f"the producer exited with code {exit_code}" in report["error"]
    arguments = ["stream", STREAM_NAME, "--input-offset", "0", "--", "printf", "%s", "record [a,b]"]
    assert len(cluster.start_sender(STREAM_NAME, arguments).wait_for_report(timeout_s=60)["delivered"]) == 3
    assert (tail.stdout_pipe.read(), tail.wait_for_exit(30)) == (b"record [a,b]", 0)


def test_missing_producer_is_a_usage_error(cluster):
    sender = cluster.start_sender(STREAM_NAME, ["stream", STREAM_NAME, "--", cluster.directory / "missing"])
    assert sender.wait_for_exit(30) == 2
    assert "cannot start" in sender.read_log()


def test_reader_has_a_damaged_frame_repaired(cluster):
    stream = StreamSpec(STREAM_NAME, seed=1, total_bytes=5 * MB)
    StreamProducer(cluster, stream).sender.wait_for_report(timeout_s=60)
    segments = (cluster.receivers[0].data_directory / "streams" / STREAM_NAME).glob("*.segment.*")
    with max(segments, key=lambda path: path.stat().st_size).open("r+b") as segment:
        segment.seek(500_000)
        segment.write(bytes(16))
    StreamReader(cluster, cluster.receivers[0], stream).wait_for_end()


def test_spools_follow_the_umask(start_cluster):
    previous_umask = os.umask(0o027)
    try:
        cluster = start_cluster(receiver_count=1)
        sender, _ = start_unfinished_stream(cluster)
    finally:
        os.umask(previous_umask)
    for directory in sender.state_directory, cluster.receivers[0].data_directory:
        segments = list(directory.rglob("*.segment.*"))
        assert segments
        assert not any((path.stat().st_mode | path.parent.stat().st_mode) & 0o027 for path in segments)


@pytest.mark.parametrize(
    "lost_record, new_records",
    [
        pytest.param(b"B", [b"C", b"D"], id="equal frame boundaries"),
        pytest.param(b"B" * 30, [b"C", b"D"], id="different frame boundaries"),
        # No later frame fails the receiver's chain check, so only the claim's run id shows the fork.
        pytest.param(b"B", [b"C"], id="equal log ends"),
    ],
)
def test_sender_with_restored_state_fails_on_a_fork(start_cluster, lost_record, new_records):
    cluster = start_cluster(receiver_count=2)
    ahead_receiver, behind_receiver = cluster.receivers

    def wait_for_offset(receiver, offset):
        wait_until(lambda: (receiver.get_transfer(STREAM_NAME) or {}).get("durable_offset") == offset, "it is stored")

    sender, sender_input = cluster.start_stream(STREAM_NAME)
    sender_input.write(b"A")
    wait_for_offset(behind_receiver, 1)
    behind_receiver.kill()
    sender.kill()
    backup = cluster.directory / "backup"
    subprocess.run(["cp", "-a", sender.state_directory, backup], check=True)
    sender, sender_input = cluster.start_stream(STREAM_NAME, "--input-offset", 1, "--eject-after", "6s")
    sender_input.write(lost_record)
    wait_for_offset(ahead_receiver, 1 + len(lost_record))
    sender.kill()
    shutil.rmtree(sender.state_directory)
    backup.rename(sender.state_directory)

    ahead_receiver.process.pause()
    cluster.start_receivers([behind_receiver])
    sender, sender_input = cluster.start_stream(STREAM_NAME, "--input-offset", 1, "--eject-after", "6s")
    for offset, record in enumerate(new_records, start=2):
        sender_input.write(record)
        wait_for_offset(behind_receiver, offset)
    ahead_receiver.process.resume()
    assert sender.wait_for_exit(60) == 1
    assert "other stream contents" in sender.read_log()

    sender, sender_input = cluster.start_stream(STREAM_NAME, "--take-over", "--input-offset", "spooled", "--", "true")
    report = sender.wait_for_report(3, timeout_s=60)
    assert (len(report["delivered"]), list(get_ejections(report).values())) == (1, ["version_conflict"])
