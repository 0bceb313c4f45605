"""One content per version label, and gates on a checksum."""

import os
import struct
import subprocess
import time
import zlib

import pytest

from support import (
    DATASET,
    MB,
    build_preload_wrapper,
    check_delivery,
    fill_file_system,
    generate_source,
    get_ejections,
    probe_gate,
    push_dataset,
    skip_unless_mounting_is_allowed,
    start_slow_push,
    wait_for_version,
    write_roster,
)
from tools.testbed.datasets import invert_bytes, list_files_by_size
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.removal import remove_path
from tools.testbed.spec import DataPath
from tools.testbed.tmpfs import mount_tmpfs


def send_v1(cluster, source, state_name, *options):
    arguments = ["send", source, "--dataset", DATASET, "--version", "v1", *options]
    return cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / state_name)


def wait_until_majority_is_awaited(sender, receiver):
    wait_until(lambda: "waiting for a majority" in sender.read_log() or probe_gate(receiver, "v1") == 0, "a decision")
    assert probe_gate(receiver, "v1") == 1


def test_two_senders_with_separate_state_publish_one_content(start_cluster):
    cluster = start_cluster(3)
    push_dataset(cluster, generate_source(cluster, seed=3), "--version", "v0")
    minority, *majority = cluster.receivers
    for receiver in majority:
        receiver.kill()
    first_sender = send_v1(cluster, generate_source(cluster), "first-state")
    wait_until_majority_is_awaited(first_sender, minority)
    minority.process.pause()
    first_sender.pause()
    cluster.start_receivers(majority)

    source = generate_source(cluster, seed=2)
    second_sender = send_v1(cluster, source, "second-state")
    wait_for_version(majority[0], "v1")
    first_sender.resume()
    minority.process.resume()

    check_delivery(cluster, second_sender, source)
    assert "a newer sender has taken over" in first_sender.wait_for_report(1)["error"]


def test_data_spreads_and_publication_waits_until_half_with_the_first_name_is_present(start_cluster):
    cluster = start_cluster(4)
    first, second, third, fourth = cluster.receivers
    push_dataset(cluster, generate_source(cluster, seed=2), "--version", "v0")
    first.kill()
    second.kill()
    source = generate_source(cluster)
    error = send_v1(cluster, source, "state", "--deadline", "4s").wait_for_report(1)["error"]
    assert f"2 of 4 members agree, and publication needs 3, or 2 including {first.name}" in error

    sender = send_v1(cluster, source, "state")
    wait_until_majority_is_awaited(sender, third)
    assert "waiting for a majority" in run_treecast("status", "--state-dir", sender.state_directory).stdout
    assert third.get_transfer(DATASET, "v1")["durable_offset"] == MB and probe_gate(third, "v0") == 0
    fourth.kill()
    cluster.start_receivers([first])
    wait_for_version(third, "v1")


def test_generated_label_needs_a_majority(start_cluster):
    cluster = start_cluster(3)
    for receiver in cluster.receivers[:2]:
        receiver.kill()
    options = ["--eject-after", "3s", "--max-ejected", "2", "--deadline", "10s"]
    sender = cluster.start_send(generate_source(cluster), DATASET, *options)
    assert "waiting for a majority" in sender.wait_for_report(1)["error"]
    assert not cluster.receivers[2].get_current_directory(DATASET).exists()


def test_copy_with_other_modification_times_fails_and_closes_no_gate(cluster):
    source, copy = generate_source(cluster), cluster.directory / "copy"
    push_dataset(cluster, source, "--version", "v1")
    subprocess.run(["cp", "-r", source, copy], check=True)

    error = send_v1(cluster, copy, "empty-state").wait_for_report(1)["error"]

    for receiver in cluster.receivers:
        wait_until(lambda: receiver.get_transfer(DATASET)["state"] == "failed", "the push is cancelled")
        assert probe_gate(receiver, "v1") == 0
    assert "only modification times differ" in error
    damaged = cluster.receivers[0]
    invert_bytes(list_files_by_size(damaged.get_current_directory(DATASET))[0], 5)
    wait_for_version(damaged, "v1")
    assert cluster.find_wrong_copies(source, DATASET) == {}
    check_delivery(cluster, send_v1(cluster, source, "empty-state"), source)


def test_labels_without_a_signed_binding_are_kept_by_their_majority(cluster):
    source = generate_source(cluster)
    push_dataset(cluster, source, "--version", "v1")
    push_dataset(cluster, generate_source(cluster, seed=2), "--version", "v2")
    for receiver in cluster.receivers:
        (receiver.data_directory / "bindings" / DATASET / "v1").unlink()

    report = send_v1(cluster, generate_source(cluster, seed=3), "second-state").wait_for_report(1)

    assert "version_conflict" in report["error"]
    assert all(probe_gate(receiver, "v1") == 0 for receiver in cluster.receivers)
    push_dataset(cluster, source, "--version", "v1")


def write_generation(directory, generation):
    """Writes a record of format 1, which every release reads."""
    shifts = range(0, max(generation.bit_length(), 1), 7)
    body = bytes(generation >> shift & 0x7F | (0x80 if shift < shifts[-1] else 0) for shift in shifts)
    directory.mkdir(parents=True)
    (directory / "generation").write_bytes(b"TCR1" + struct.pack("<IB", zlib.crc32(body), len(body)) + body)


def start_with_foreign_version(create_cluster, generation=0):
    """Returns a cluster whose last member holds a v1 that the cluster's sender key has not signed."""
    cluster = create_cluster(3, data_path=DataPath.LOOPBACK)
    *other_receivers, outlier = cluster.receivers
    keys = cluster.directory / "other-keys"
    run_treecast("keygen", "--output-dir", keys).check_returncode()
    with (keys / "receiver.key").open("a") as file:
        file.write((cluster.key_directory / "receiver.key").read_text())
    outlier.start("--key", keys / "receiver.key")
    cluster.start_receivers(other_receivers)
    write_generation(cluster.directory / "other-state" / "datasets" / DATASET, generation)
    options = ("--key", keys / "sender.key", "--roster", write_roster(cluster, [outlier]))
    send_v1(cluster, generate_source(cluster, seed=2), "other-state", *options).wait_for_report()
    return cluster


def test_one_members_unproven_label_cancels_nothing(create_cluster):
    cluster = start_with_foreign_version(create_cluster)
    push_dataset(cluster, generate_source(cluster), "--version", "v1")


def test_one_members_unproven_generation_is_not_adopted(create_cluster):
    cluster = start_with_foreign_version(create_cluster, 2**62 - 2**32)
    sender = cluster.start_send(generate_source(cluster), DATASET, "--eject-after", "3s")
    sender.wait_for_exit()
    (report_path,) = sender.state_directory.glob(f"datasets/{DATASET}/reports/*.json")
    assert int(report_path.stem) < time.time() * 1e6
    assert list(get_ejections(sender.read_report())) == [cluster.receivers[-1].name]
    assert "that this key has not signed" in sender.read_log()


def prepare_label_reuse(cluster, size):
    """Pushes v1, stops the receivers, and erases all state but the last one's. Returns a source with one other byte."""
    source = cluster.directory / "source.bin"
    source.write_bytes(os.urandom(size))
    sender = cluster.start_send(source, DATASET, "--version", "v1")
    sender.wait_for_report()
    remove_path(sender.state_directory)
    for receiver in cluster.receivers:
        receiver.kill()
    for receiver in cluster.receivers[:-1]:
        remove_path(receiver.data_directory)
    invert_bytes(source, source.stat().st_size - 1)
    return source


def check_original_contents(cluster, source):
    """Members with empty disks may fetch the original v1 from its holder, but never publish the changed `source`."""
    changed = source.read_bytes()
    for receiver in cluster.receivers:
        gate = run_gate(receiver, "--version", "v1")
        if gate.returncode == 1 and receiver is not cluster.receivers[-1]:
            continue
        assert gate.returncode == 0
        copy = (cluster.directory / gate.stdout.strip() / source.name).read_bytes()
        assert copy == changed[:-1] + bytes([changed[-1] ^ 0xFF])


@pytest.mark.parametrize("size", [1000, 5 * MB])
def test_nobody_publishes_other_contents_while_a_holder_of_the_label_is_running(start_cluster, size):
    cluster = start_cluster(8)
    source = prepare_label_reuse(cluster, size)
    cluster.start_receivers()

    for _ in range(2):
        report = cluster.start_send(source, DATASET, "--version", "v1").wait_for_report(1)
        assert "version_conflict" in report["error"] and "different contents" in report["error"]
        check_original_contents(cluster, source)
    for receiver in cluster.receivers:
        wait_for_version(receiver, "v1")
    check_original_contents(cluster, source)


def test_majority_of_empty_disks_waits_for_a_briefly_paused_holder(cluster):
    *other_receivers, holder = cluster.receivers
    source = prepare_label_reuse(cluster, 1000)
    cluster.start_receivers([holder])
    holder.process.pause()
    cluster.start_receivers(other_receivers)
    sender = cluster.start_send(source, DATASET, "--version", "v1")
    time.sleep(3)
    holder.process.resume()
    assert "version_conflict" in sender.wait_for_report(1)["error"]
    check_original_contents(cluster, source)


@pytest.mark.parametrize("sync_delay_ms", [0, 200])
def test_returning_holder_replaces_a_copy_that_contradicts_the_commit(cluster, system_call_faults, sync_delay_ms):
    *other_receivers, holder = cluster.receivers
    source = prepare_label_reuse(cluster, MB)
    cluster.start_receivers(other_receivers)
    checksum = send_v1(cluster, source, "state", "--eject-after", "3s").wait_for_report(3)["checksum"]
    result = holder.run_command("wait", DATASET, "--version", "v1", "--checksum", checksum)
    assert result.returncode == 1 and "holds that label with checksum" in result.stderr

    holder.start(wrapper=build_preload_wrapper(system_call_faults, FAULT_SYNC_DELAY_MS=sync_delay_ms))

    wait_until(lambda: run_gate(holder, "--version", "v1", "--checksum", checksum).returncode == 0, "v1 is replaced")
    assert cluster.find_wrong_copies(source, DATASET) == {}


def test_holder_with_a_full_disk_prevents_publication_and_its_gate_stays_open(create_cluster):
    skip_unless_mounting_is_allowed()
    cluster = create_cluster()
    holder = cluster.receivers[-1]
    cluster.resources.enter_context(mount_tmpfs(holder.data_directory, 8 * MB))
    cluster.start_receivers()
    source = prepare_label_reuse(cluster, MB)
    fill_file_system(holder.data_directory)
    cluster.start_receivers()

    assert "version_conflict" in cluster.start_send(source, DATASET, "--version", "v1").wait_for_report(1)["error"]
    check_original_contents(cluster, source)


def test_sender_remembers_a_holder_that_has_stopped(cluster):
    holder = cluster.receivers[-1]
    source = prepare_label_reuse(cluster, 1000)
    cluster.start_receivers()
    cluster.start_send(source, DATASET, "--version", "v1").wait_for_report(1)
    holder.kill()

    report = cluster.start_send(source, DATASET, "--version", "v1", "--eject-after", "3s").wait_for_report(1)

    assert "version_conflict" in report["error"]
    check_original_contents(cluster, source)


def test_holder_without_a_free_inode_closes_its_gate_after_the_sender_was_killed(create_cluster):
    skip_unless_mounting_is_allowed()
    cluster = create_cluster(4)
    other_receiver, voter, paused_receiver, holder = cluster.receivers
    cluster.resources.enter_context(mount_tmpfs(holder.data_directory, 8 * MB))
    cluster.start_receivers()
    source = prepare_label_reuse(cluster, MB)
    cluster.start_receivers([other_receiver, voter, paused_receiver])
    sender = cluster.start_send(source, DATASET, "--version", "v1", "--allow-shrink")
    wait_until(lambda: paused_receiver.get_transfer(DATASET).get("durable_offset", 0) >= MB, "the data has spread")
    paused_receiver.process.pause()  # Delays the verdict by --eject-after.
    run_treecast("eject", DATASET, holder.name, "--state-dir", sender.state_directory).check_returncode()
    wait_until(lambda: probe_gate(other_receiver, "v1") == 0, "the other contents are published")
    sender.check_running()
    sender.kill()
    for receiver in other_receiver, voter, paused_receiver:
        receiver.kill()
    cluster.start_receivers([holder])
    wait_until(lambda: holder.get_transfer(DATASET)["state"] == "complete", "the holder has re-verified v1")
    holder.process.pause()
    usage = os.statvfs(holder.data_directory)
    options = f"remount,nr_inodes={usage.f_files - usage.f_ffree}"
    subprocess.run(["mount", "-o", options, holder.data_directory], check=True)
    holder.process.resume()

    cluster.start_receivers([other_receiver])

    wait_until(lambda: probe_gate(holder, "v1") != 0, "the holder's gate is closed")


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
