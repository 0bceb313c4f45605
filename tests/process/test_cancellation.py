"""Cancelled pushes, and the repair of the current version after them."""

import time

import pytest

from decision_support import assert_labels_remain, get_record_path
from storage_support import get_version_directory
from support import DATASET, generate_source, probe_gate, push_dataset, start_slow_push, wait_for_version
from tools.testbed.datasets import invert_bytes, list_files_by_size
from tools.testbed.hashing import hash_files
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.removal import remove_path


def test_label_conflict_after_the_loss_of_the_senders_state_cancels_the_push(cluster):
    new_receiver = cluster.receivers[0]
    sender = cluster.start_send(generate_source(cluster), DATASET, "--version", "v1")
    sender.wait_for_report()
    new_receiver.kill()
    for directory in (sender.state_directory, new_receiver.data_directory):
        remove_path(directory)
    cluster.start_receivers([new_receiver])

    sender = cluster.start_send(
        generate_source(cluster, 20_000_000, 2), DATASET, "--version", "v1", "--max-rate", "8mbit", "--max-ejected", "2"
    )

    assert "version_conflict" in sender.wait_for_report(1)["error"]
    wait_until(lambda: new_receiver.get_transfer(DATASET, "v1").get("state") == "failed", "v1 is cancelled")


def test_label_conflict_at_an_ejected_member_cancels_the_push(start_cluster):
    cluster = start_cluster(2)
    holder, other_receiver = cluster.receivers
    original_source = generate_source(cluster)
    sender = cluster.start_send(original_source, DATASET, "--version", "v1")
    sender.wait_for_report()
    for receiver in cluster.receivers:
        receiver.kill()
    for directory in (sender.state_directory, other_receiver.data_directory):
        remove_path(directory)
    cluster.start_receivers([other_receiver])
    sender, _ = start_slow_push(cluster, 20, "--version", "v1", seed=2)
    run_treecast("eject", DATASET, holder.name, "--state-dir", sender.state_directory).check_returncode()

    cluster.start_receivers([holder])

    assert "version_conflict" in sender.wait_for_report(1, timeout_s=60)["error"]
    wait_for_version(other_receiver, "v1")
    assert hash_files(get_version_directory(other_receiver, "v1")) == hash_files(original_source)


def test_cancelled_push_publishes_nothing(cluster):
    published_source = generate_source(cluster)
    push_dataset(cluster, published_source, "--version", "v1")
    sender, _ = start_slow_push(cluster, 30, "--version", "v2", seed=2)
    assert run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).returncode == 0
    assert sender.wait_for_report(expected_exit_code=1)["delivered"] == []
    for receiver in cluster.receivers:
        wait_until(lambda: receiver.get_transfer(DATASET, "v2").get("state") == "failed", "v2 is cancelled")
        assert probe_gate(receiver, "v2") == 1
    assert cluster.find_wrong_copies(published_source, DATASET) == {}


def cancel_push(cluster, version_number):
    version = f"v{version_number}"
    sender, _ = start_slow_push(cluster, 30, "--version", version, seed=version_number)
    run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).check_returncode()
    sender.wait_for_report(expected_exit_code=1)
    for receiver in cluster.receivers:
        wait_until(lambda: receiver.get_transfer(DATASET, version).get("state") == "failed", "the push is cancelled")


def test_neighbours_repair_the_current_version_after_cancelled_pushes(cluster):
    receiver, source = cluster.receivers[0], generate_source(cluster)
    push_dataset(cluster, source, "--version", "v1")
    for seed in (2, 3):
        cancel_push(cluster, seed)
        invert_bytes(list_files_by_size(receiver.get_current_directory(DATASET))[0], 5)
        wait_for_version(receiver, "v1")
        assert cluster.find_wrong_copies(source, DATASET) == {}

    for member in cluster.receivers:
        member.kill()
    invert_bytes(list_files_by_size(receiver.get_current_directory(DATASET))[0], 5)
    for frame_file in receiver.data_directory.glob(f"datasets/{DATASET}/logs/*/frames"):
        frame_file.unlink()
    cluster.start_receivers()
    wait_for_version(receiver, "v1")
    assert cluster.find_wrong_copies(source, DATASET) == {}
    assert receiver.get_transfer(DATASET, "v3")["detail"] == "the sender cancelled the transfer"
    push_dataset(cluster, generate_source(cluster, seed=4), "--version", "v4")


@pytest.mark.parametrize("lost_directory", ["labels/v1", "versions/v1"])
def test_current_version_that_is_lost_after_a_cancelled_push_is_restored(cluster, lost_directory):
    receiver, source = cluster.receivers[0], generate_source(cluster)
    push_dataset(cluster, source, "--version", "v1")
    cancel_push(cluster, 2)
    receiver.kill()
    remove_path(receiver.data_directory / "datasets" / DATASET / lost_directory)
    cluster.start_receivers([receiver])
    wait_for_version(receiver, "v1")
    assert cluster.find_wrong_copies(source, DATASET) == {}


def test_gate_without_a_label_waits_for_a_repair_despite_a_cancelled_push(cluster):
    receiver = cluster.receivers[0]
    checksum = push_dataset(cluster, generate_source(cluster), "--version", "v1")["checksum"]
    cancel_push(cluster, 2)
    cluster.fabric.set_inbound_loss(receiver.name, 1.0)
    invert_bytes(list_files_by_size(receiver.get_current_directory(DATASET))[0], 5)
    assert receiver.run_command("verify", DATASET).returncode == 1
    command = [get_binary_path(), "wait", DATASET, "--data-dir", receiver.data_directory]
    gates = [cluster.start_process("wait", [*command, word]) for word in (f"--checksum={checksum}", "--any-version")]
    for gate in gates:
        wait_until(lambda: "waiting: " in gate.read_log(), "the gate has seen the damaged version")
    time.sleep(3)
    cluster.fabric.set_inbound_loss(receiver.name, 0.0)
    assert [gate.wait_for_exit() for gate in gates] == [0, 0]


def test_neighbours_repair_a_version_that_was_published_before_its_push_was_cancelled(start_cluster):
    cluster = start_cluster(4)
    late_receiver, *holders = cluster.receivers
    receiver, source = holders[0], generate_source(cluster)
    cluster.start_send(generate_source(cluster, seed=3), DATASET, "--version", "v0").wait_for_report()
    cluster.start_sender(DATASET, ["retire", "--dataset", DATASET]).wait_for_report()  # Leaves only the records.
    late_receiver.kill()
    sender = cluster.start_send(source, DATASET, "--version", "v1")
    for holder in holders:
        wait_for_version(holder, "v1")
    run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).check_returncode()
    sender.wait_for_report(expected_exit_code=1)
    cluster.start_receivers([late_receiver])
    wait_until(lambda: late_receiver.get_transfer(DATASET, "v1").get("state") == "failed", "v1 is cancelled")

    def check_repair():
        invert_bytes(list_files_by_size(receiver.get_current_directory(DATASET))[0], 5)
        wait_for_version(receiver, "v1")
        assert cluster.find_wrong_copies(source, DATASET, holders) == {}
        assert probe_gate(late_receiver, "v1") == 1

    check_repair()
    for holder in holders:
        holder.kill()
    remove_path(receiver.get_current_directory(DATASET).resolve())
    cluster.start_receivers(holders)
    wait_for_version(receiver, "v1")
    check_repair()
    cancel_push(cluster, 2)
    check_repair()


def test_current_version_stays_usable_after_a_cancelled_push_and_the_retirement_of_its_key(start_cluster):
    cluster = start_cluster(1)
    receiver = cluster.receivers[0]
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    receiver.kill()
    remove_path(cluster.key_directory)
    run_treecast("keygen", "--output-dir", cluster.key_directory).check_returncode()
    cluster.start_receivers()
    cancel_push(cluster, 2)
    assert receiver.get_transfer(DATASET, "v2")["cancelled"] and b"v2" in get_record_path(receiver).read_bytes()
    assert_labels_remain([receiver], ["v1"], 1)
    assert probe_gate(receiver, "v1") == 0
