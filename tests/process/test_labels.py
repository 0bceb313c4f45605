"""Version labels that are reused after a loss of state, and gates on a checksum."""

import os
import shutil
import subprocess

import pytest

from support import (
    DATASET,
    MB,
    fill_file_system,
    generate_source,
    probe_gate,
    push_dataset,
    skip_unless_mounting_is_allowed,
    start_slow_push,
)
from tools.testbed.datasets import invert_bytes, list_files_by_size
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.tmpfs import mount_tmpfs


def test_label_conflict_closes_the_gate_until_the_original_contents_return(cluster):
    holder, *other_receivers = cluster.receivers
    original_source = generate_source(cluster)
    sender = cluster.start_send(original_source, DATASET, "--version", "v1")
    sender.wait_for_report()
    shutil.rmtree(sender.state_directory)
    holder.kill()
    for receiver in other_receivers:
        receiver.kill()
        shutil.rmtree(receiver.data_directory)
    cluster.start_receivers(other_receivers)
    options = ("--version", "v1", "--eject-after", "3s", "--max-ejected", len(other_receivers))
    cluster.start_send(generate_source(cluster, MB, 2), DATASET, *options).wait_for_report(3)

    cluster.start_receivers([holder])
    wait_until(lambda: probe_gate(holder, "v1") != 0, "the holder's gate is closed")
    for receiver in cluster.receivers:
        receiver.kill()
    result = holder.run_command("wait", DATASET, "--version", "v1")
    assert result.returncode != 0 and "version_conflict" in result.stderr and "reopens the gate" in result.stderr

    shutil.rmtree(sender.state_directory)
    cluster.start_receivers([holder])
    cluster.start_send(original_source, DATASET, *options).wait_for_report(3)
    assert probe_gate(holder, "v1") == 0


def prepare_label_reuse(cluster, size):
    """Pushes v1, stops the receivers, and erases all state but the last one's. Returns a source with one other byte."""
    source = cluster.directory / "source.bin"
    source.write_bytes(os.urandom(size))
    sender = cluster.start_send(source, DATASET, "--version", "v1")
    sender.wait_for_report()
    shutil.rmtree(sender.state_directory)
    for receiver in cluster.receivers:
        receiver.kill()
    for receiver in cluster.receivers[:-1]:
        shutil.rmtree(receiver.data_directory)
    invert_bytes(source, source.stat().st_size - 1)
    return source


@pytest.mark.parametrize("size", [1000, 5 * MB])
def test_nobody_publishes_other_contents_while_a_holder_of_the_label_is_running(start_cluster, size):
    cluster = start_cluster(8)
    source = prepare_label_reuse(cluster, size)
    cluster.start_receivers()

    for _ in range(2):
        report = cluster.start_send(source, DATASET, "--version", "v1").wait_for_report(1)
        assert f"{cluster.receivers[-1].name}: version_conflict" in report["error"]
        assert all(probe_gate(receiver, "v1") == 1 for receiver in cluster.receivers[:-1])


def test_returning_holder_closes_its_gate_after_a_partly_published_push_was_cancelled(cluster):
    *other_receivers, holder = cluster.receivers
    source = prepare_label_reuse(cluster, 5 * MB)
    cluster.start_receivers(other_receivers)
    sender = cluster.start_send(source, DATASET, "--version", "v1")
    wait_until(lambda: probe_gate(other_receivers[0], "v1") == 0, "the other contents are published")
    run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).check_returncode()
    sender.wait_for_report(1)

    cluster.start_receivers([holder])

    wait_until(lambda: "version_conflict" in run_gate(holder, "--version", "v1").stderr, "the holder's gate is closed")


def test_holder_with_a_full_disk_prevents_publication_and_its_gate_stays_closed(create_cluster):
    skip_unless_mounting_is_allowed()
    cluster = create_cluster()
    *other_receivers, holder = cluster.receivers
    cluster.resources.enter_context(mount_tmpfs(holder.data_directory, 8 * MB))
    cluster.start_receivers()
    source = prepare_label_reuse(cluster, MB)
    fill_file_system(holder.data_directory)
    cluster.start_receivers()

    assert "version_conflict" in cluster.start_send(source, DATASET, "--version", "v1").wait_for_report(1)["error"]
    assert all(probe_gate(receiver, "v1") == 1 for receiver in other_receivers)
    wait_until(lambda: probe_gate(holder, "v1") == 1, "the holder's gate is closed")
    for receiver in cluster.receivers:
        receiver.kill()
    (holder.data_directory / "filler").unlink()
    cluster.start_receivers([holder])
    assert "version_conflict" in holder.run_command("wait", DATASET, "--version", "v1").stderr


def test_sender_remembers_a_holder_that_has_stopped(cluster):
    *other_receivers, holder = cluster.receivers
    source = prepare_label_reuse(cluster, 1000)
    cluster.start_receivers()
    cluster.start_send(source, DATASET, "--version", "v1").wait_for_report(1)
    holder.kill()

    report = cluster.start_send(source, DATASET, "--version", "v1", "--eject-after", "3s").wait_for_report(1)

    assert f"{holder.name}: version_conflict" in report["error"]
    assert all(probe_gate(receiver, "v1") == 1 for receiver in other_receivers)


def test_holder_without_a_free_inode_closes_its_gate_after_the_sender_was_killed(create_cluster):
    skip_unless_mounting_is_allowed()
    cluster = create_cluster(2)
    other_receiver, holder = cluster.receivers
    cluster.resources.enter_context(mount_tmpfs(holder.data_directory, 8 * MB))
    cluster.start_receivers()
    source = prepare_label_reuse(cluster, MB)
    cluster.start_receivers([other_receiver])
    sender = cluster.start_send(source, DATASET, "--version", "v1")
    wait_until(lambda: probe_gate(other_receiver, "v1") == 0, "the other contents are published")
    sender.kill()
    other_receiver.kill()
    cluster.start_receivers([holder])
    wait_until(lambda: holder.get_transfer(DATASET)["state"] == "complete", "the holder has re-verified v1")
    holder.process.pause()
    usage = os.statvfs(holder.data_directory)
    options = f"remount,nr_inodes={usage.f_files - usage.f_ffree}"
    subprocess.run(["mount", "-o", options, holder.data_directory], check=True)
    holder.process.resume()

    cluster.start_receivers([other_receiver])

    wait_until(lambda: "version_conflict" in run_gate(holder, "--version", "v1").stderr, "the holder's gate is closed")


def test_refused_push_does_not_make_the_original_contents_conflict(cluster):
    source = prepare_label_reuse(cluster, 1000)
    cluster.start_receivers()
    cluster.start_send(source, DATASET, "--version", "v1").wait_for_report(1)
    invert_bytes(source, 999)

    assert "changed" in cluster.start_send(source, DATASET, "--version", "v1").wait_for_report(1)["error"]


def run_gate(receiver, *options):
    return receiver.run_command("wait", DATASET, "--timeout", "0s", *options)


def test_checksum_selects_any_kept_version(cluster):
    receiver = cluster.receivers[0]
    sender = cluster.start_send(generate_source(cluster), DATASET, "--version", "v1")
    checksum = sender.wait_for_report()["checksum"]
    assert sender.read_output().split()[-2:] == ["checksum", checksum]
    push_dataset(cluster, generate_source(cluster, seed=2), "--version", "v2")

    assert run_gate(receiver, "--checksum", checksum.upper()).stdout.endswith("/versions/v1\n")
    assert run_gate(receiver, "--checksum", "0" * 64).returncode == 1
    for malformed_checksum in ("", checksum[:-2], checksum + "00", "g" * 64):
        assert run_gate(receiver, "--version", "v1", "--checksum", malformed_checksum).returncode == 2
    assert run_gate(receiver, "--checksum", checksum, "--any-version").returncode == 2

    receiver.kill()
    invert_bytes(list_files_by_size(receiver.data_directory / "datasets" / DATASET / "versions/v1")[0], 5)
    assert run_gate(receiver, "--checksum", checksum).returncode == 1


def test_checksum_tells_two_contents_of_one_label_apart_before_the_holder_hears_of_the_conflict(start_cluster):
    cluster = start_cluster(2)
    holder, other_receiver = cluster.receivers
    sender = cluster.start_send(generate_source(cluster), DATASET, "--version", "v1")
    old_checksum = sender.wait_for_report()["checksum"]
    for receiver in cluster.receivers:
        receiver.kill()
    for directory in (sender.state_directory, other_receiver.data_directory):
        shutil.rmtree(directory)
    cluster.start_receivers([other_receiver])
    sender = cluster.start_send(generate_source(cluster, seed=2), DATASET, "--version", "v1", "--eject-after", "5s")
    new_checksum = sender.wait_for_report(3)["checksum"]

    for options in (["--checksum", new_checksum], ["--checksum", new_checksum, "--version", "v1"]):
        assert [run_gate(receiver, *options).returncode for receiver in (holder, other_receiver)] == [1, 0]
    result = holder.run_command("wait", DATASET, "--version", "v1", "--checksum", new_checksum)
    assert result.returncode == 1 and old_checksum in result.stderr

    cluster.start_receivers([holder])
    wait_until(lambda: probe_gate(holder, "v1") != 0, "the label's gate is closed")
    assert run_gate(holder, "--checksum", old_checksum).returncode == 0


@pytest.mark.parametrize("state", ["failed", "ejected"])
def test_checksum_alone_waits_despite_the_failure_of_another_version(cluster, state):
    receiver, source = cluster.receivers[0], generate_source(cluster)
    checksum = cluster.start_send(source, "other-dataset").wait_for_report()["checksum"]
    sender, _ = start_slow_push(cluster, 30, "--version", "v1", seed=2)
    if state == "ejected":
        run_treecast("eject", DATASET, receiver.name, "--state-dir", sender.state_directory).check_returncode()
    else:
        run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).check_returncode()
    wait_until(lambda: receiver.get_transfer(DATASET, "v1")["state"] == state, f"v1 is in state {state}")
    sender.kill()

    command = [get_binary_path(), "wait", DATASET, "--data-dir", receiver.data_directory, "--checksum", checksum]
    gate = cluster.start_process("wait", command)
    result = receiver.run_command("wait", DATASET, "--checksum", checksum, "--timeout", "3s")
    assert result.returncode == 1 and f"version v1 is in state {state}" in result.stderr
    push_dataset(cluster, source, "--version", "v2")
    assert gate.wait_for_exit() == 0 and gate.read_output().endswith("/versions/v2\n")
