"""A sender on another host, which has the key and perhaps the source, but no state."""

import shutil
import signal

import pytest
from support import DATASET, MB, check_delivery, generate_source, push_dataset, start_slow_push, write_roster

from tools.testbed.datasets import hash_files, invert_bytes, list_files_by_size
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def start_other_sender(cluster, *arguments):
    state_directory = cluster.directory / "other-state"
    return cluster.start_sender(DATASET, [*arguments, "--dataset", DATASET], state_directory=state_directory)


def get_file_digests(report):
    return {file["path"]: file["sha256"] for file in report["files"]}


@pytest.mark.parametrize("data_path", [DataPath.FANOUT, DataPath.RELAY])
def test_senders_with_missing_or_stale_state_send_only_the_change(start_cluster, data_path):
    cluster = start_cluster(data_path=data_path, loss=0.03)
    push_dataset(cluster, generate_source(cluster, seed=2))
    source = generate_source(cluster, 20 * MB)
    check_delivery(cluster, start_other_sender(cluster, "send", source), source)
    shutil.rmtree(cluster.directory / "other-state")
    for offset, state_name in enumerate(["state", "other-state"]):
        invert_bytes(list_files_by_size(source)[0], offset)
        arguments = ["send", source, "--dataset", DATASET]
        sender = cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / state_name)
        report = check_delivery(cluster, sender, source)
        assert report["counters"]["data_bytes_sent"] < MB / 2
        assert get_file_digests(report) == hash_files(source)


@pytest.mark.parametrize("options", [("--version", "v1"), ()])
def test_interrupted_push_is_finished_without_resending_stored_bytes(cluster, options):
    sender, source = start_slow_push(cluster, 20, *options, "--max-rate", "32mbit")
    for receiver in cluster.receivers:
        wait_until(lambda: receiver.get_transfer(DATASET)["durable_offset"] > 6 * MB, "6 MB are stored")
    sender.kill()
    copy = shutil.copytree(source, cluster.directory / "copy")
    report = check_delivery(cluster, start_other_sender(cluster, "send", copy, *options), source)
    assert report["counters"]["data_bytes_sent"] < 14.2 * MB
    for receiver in cluster.receivers:
        assert receiver.get_transfer(DATASET)["reused_bytes"] > 6 * MB


def test_reloaded_roster_is_asked_if_the_first_was_silent(cluster):
    cluster.receivers[0].kill()
    running_roster = write_roster(cluster, cluster.receivers[1:])
    write_roster(cluster, cluster.receivers[:1]).rename(cluster.roster_path)
    sender = start_other_sender(cluster, "send", generate_source(cluster))
    wait_until(sender.get_status, "the sender is running")
    running_roster.rename(cluster.roster_path)
    sender.send_signal(signal.SIGHUP)
    assert sender.wait_for_report(timeout_s=60)["delivered"] == [receiver.name for receiver in cluster.receivers[1:]]


def test_rollback_needs_no_state(cluster):
    source = generate_source(cluster, 5 * MB)
    expected_report = push_dataset(cluster, source, "--version", "v1")
    push_dataset(cluster, generate_source(cluster, seed=2), "--version", "v2")
    assert start_other_sender(cluster, "rollback", "--version", "v0").wait_for_exit(60) == 2
    report = check_delivery(cluster, start_other_sender(cluster, "rollback", "--version", "v1"), source)
    expected_files = [file | {"sha256": None} for file in expected_report["files"]]  # Only the sender keeps digests.
    assert (report["checksum"], report["files"]) == (expected_report["checksum"], expected_files)


def test_damaged_headers_of_a_member_are_not_accepted_for_a_rollback(start_cluster):
    cluster = start_cluster(1)
    push_dataset(cluster, generate_source(cluster, 5 * MB), "--version", "v1")
    [frame_file] = cluster.receivers[0].data_directory.rglob("frames")
    source = generate_source(cluster, seed=2)
    push_dataset(cluster, source, "--version", "v2")
    invert_bytes(frame_file, frame_file.stat().st_size // 2, 200)
    sender = start_other_sender(cluster, "rollback", "--version", "v1")
    assert sender.wait_for_exit(60) == 2
    assert "intact copy" in sender.read_log()
    assert cluster.find_wrong_copies(source, DATASET) == {}
