"""What operators do, and what happens to them, in a normal year."""

import json
import shutil
import signal
import time

import pytest

from support import (
    DATASET,
    MB,
    check_delivery,
    generate_source,
    get_ejections,
    probe_gate,
    push_dataset,
    start_slow_push,
    wait_for_version,
)
from tools.testbed.datasets import hash_files, invert_bytes, list_files_by_size
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path


def test_status_names_the_rate_cap_that_slows_a_push(cluster):
    sender, _ = start_slow_push(cluster, 30)
    wait_until(lambda: sender.get_status()["limit"]["cause"] == "max_rate", "the cause is max_rate", 25)
    text = run_treecast("status", "--state-dir", sender.state_directory).stdout
    assert "max-rate" in text.replace("_", "-")


def test_status_names_the_host_that_slows_a_push(cluster):
    slow_name = cluster.receivers[1].name
    cluster.fabric.set_rate(slow_name, 4_000_000)
    sender = cluster.start_send(generate_source(cluster, 40 * MB), DATASET)

    def is_host_named():
        status = sender.get_status()
        return status and (status["limit"]["member"] == slow_name or status["slowest"] == [slow_name])

    wait_until(is_host_named, f"the status names {slow_name}")
    assert slow_name in run_treecast("status", "--state-dir", sender.state_directory).stdout


def test_returning_hosts_fetch_from_neighbours_at_a_capped_rate(create_cluster):
    cluster = create_cluster(8)
    absent_receivers = cluster.receivers[::3]
    cluster.start_receivers([receiver for receiver in cluster.receivers if receiver not in absent_receivers])
    source = generate_source(cluster, 6 * MB)
    options = ["--version", "v1", "--eject-after", "5s", "--catch-up-rate", "8mbit"]
    cluster.start_send(source, DATASET, *options).wait_for_report(expected_exit_code=3)
    start_time = time.monotonic()
    cluster.start_receivers(absent_receivers)
    for receiver in absent_receivers:
        wait_for_version(receiver, "v1")
        assert time.monotonic() - start_time > 5
    assert cluster.find_wrong_copies(source, DATASET) == {}


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGINT], ids=lambda number: number.name)
def test_same_command_sends_only_the_rest_after_the_sender_dies(cluster, signal_number):
    sender, source = start_slow_push(cluster, 15)
    wait_until(lambda: sender.get_status()["sent_offset"] >= 12 * MB, "80% is sent")
    version = sender.get_status()["version"]
    sender.send_signal(signal_number)
    assert sender.wait_for_exit(30) == (1 if signal_number == signal.SIGINT else -signal.SIGKILL)
    resumed_sender = cluster.start_send(source, DATASET)
    report = check_delivery(cluster, resumed_sender, source)
    assert report["version"] == version and version in resumed_sender.read_output()
    assert report["counters"]["data_bytes_sent"] < 7.5 * MB


def test_label_conflict_after_the_loss_of_the_senders_state_cancels_the_push(cluster):
    new_receiver = cluster.receivers[0]
    sender = cluster.start_send(generate_source(cluster), DATASET, "--version", "v1")
    sender.wait_for_report()
    new_receiver.kill()
    for directory in (sender.state_directory, new_receiver.data_directory):
        shutil.rmtree(directory)
    cluster.start_receivers([new_receiver])

    sender = cluster.start_send(
        generate_source(cluster, 20_000_000, 2), DATASET, "--version", "v1", "--max-rate", "8mbit", "--max-ejected", "2"
    )

    assert "version_conflict" in sender.wait_for_report(1)["error"]
    wait_until(lambda: new_receiver.get_transfer(DATASET, "v1").get("state") == "failed", "v1 is cancelled")


def test_label_conflict_at_an_ejected_member_cancels_the_push(start_cluster):
    cluster = start_cluster(2)
    holder, other_receiver = cluster.receivers
    sender = cluster.start_send(generate_source(cluster), DATASET, "--version", "v1")
    sender.wait_for_report()
    for receiver in cluster.receivers:
        receiver.kill()
    for directory in (sender.state_directory, other_receiver.data_directory):
        shutil.rmtree(directory)
    cluster.start_receivers([other_receiver])
    sender, _ = start_slow_push(cluster, 20, "--version", "v1", seed=2)
    run_treecast("eject", DATASET, holder.name, "--state-dir", sender.state_directory).check_returncode()

    cluster.start_receivers([holder])

    assert "version_conflict" in sender.wait_for_report(1, timeout_s=60)["error"]
    assert probe_gate(other_receiver, "v1") == 1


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
    assert result.returncode != 0 and "version_conflict" in result.stderr and "To reopen it" in result.stderr

    shutil.rmtree(sender.state_directory)
    cluster.start_receivers([holder])
    cluster.start_send(original_source, DATASET, *options).wait_for_report(3)
    assert probe_gate(holder, "v1") == 0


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
    shutil.rmtree(receiver.data_directory / "datasets" / DATASET / lost_directory)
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
    time.sleep(3)
    cluster.fabric.set_inbound_loss(receiver.name, 0.0)
    assert [gate.wait_for_exit() for gate in gates] == [0, 0]


def test_current_version_stays_usable_after_a_cancelled_push_and_the_retirement_of_its_key(start_cluster):
    cluster = start_cluster(1)
    receiver = cluster.receivers[0]
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    receiver.kill()
    shutil.rmtree(cluster.key_directory)
    run_treecast("keygen", "--output-dir", cluster.key_directory).check_returncode()
    cluster.start_receivers()
    cancel_push(cluster, 2)
    time.sleep(1)
    assert probe_gate(receiver, "v1") == 0


def test_operator_ejects_a_member(cluster):
    sender, _ = start_slow_push(cluster, 6)
    name = cluster.receivers[0].name
    assert run_treecast("eject", DATASET, "stranger", "--state-dir", sender.state_directory).returncode != 0
    assert run_treecast("eject", DATASET, name, "--state-dir", sender.state_directory).returncode == 0
    report = sender.wait_for_report(expected_exit_code=3)
    assert get_ejections(report) == {name: "operator"}
    assert report["ejected"][0]["notice_acknowledged"]


def test_clean_up_leaves_the_version_that_a_job_holds(cluster):
    busy_receiver, idle_receiver, _ = cluster.receivers
    source = generate_source(cluster)
    push_dataset(cluster, source, "--version", "v1")
    held_directory = busy_receiver.get_current_directory(DATASET).resolve()
    unused_directory = idle_receiver.get_current_directory(DATASET).resolve()
    marker_path = cluster.directory / "job-is-running"
    gate = [get_binary_path(), "wait", DATASET, "--data-dir", busy_receiver.data_directory, "--version", "v1"]
    script = 'touch "$0"; while test -e "$0"; do sleep 0.1; done; echo "$TREECAST_PATH"; exit 7'
    job = cluster.start_process("job", [*gate, "--", "sh", "-c", script, marker_path])
    wait_until(marker_path.exists, "the job is running")
    for seed in 2, 3, 4:
        push_dataset(cluster, generate_source(cluster, seed=seed), "--version", f"v{seed}")
    wait_until(lambda: not unused_directory.exists(), "the version that no job holds is deleted")
    assert probe_gate(idle_receiver, "v3") == 0
    assert hash_files(held_directory) == hash_files(source)
    marker_path.unlink()
    assert job.wait_for_exit() == 7
    assert job.read_output() == f"{held_directory}\n"


@pytest.mark.parametrize(
    "damage_file", [lambda path: invert_bytes(path, 100), lambda path: path.unlink()], ids=["rot", "deletion"]
)
def test_verify_finds_damage_and_closes_the_gate_until_neighbours_repair_it(cluster, damage_file):
    receiver, source = cluster.receivers[0], generate_source(cluster, 4 * MB)
    push_dataset(cluster, source, "--version", "v1")
    assert receiver.run_command("verify", DATASET).returncode == 0
    damaged_path = list_files_by_size(receiver.get_current_directory(DATASET))[0]
    damage_file(damaged_path)
    cluster.fabric.set_inbound_loss(receiver.name, 1.0)
    result = receiver.run_command("verify", DATASET)
    assert result.returncode == 1 and damaged_path.name in result.stdout
    assert f"treecast rollback --dataset {DATASET} --version v1" in result.stderr
    assert probe_gate(receiver, "v1") == 1
    cluster.fabric.set_inbound_loss(receiver.name, 0.0)
    wait_for_version(receiver, "v1")
    assert cluster.find_wrong_copies(source, DATASET) == {}


def test_old_and_new_keys_work_side_by_side(create_cluster):
    cluster = create_cluster()
    key_directories = [cluster.key_directory, cluster.directory / "new-keys"]
    run_treecast("keygen", "--output-dir", key_directories[1]).check_returncode()
    combined_path = cluster.directory / "combined.key"
    combined_path.touch(mode=0o600)
    combined_path.write_bytes(b"".join((directory / "receiver.key").read_bytes() for directory in key_directories))
    cluster.start_receivers()
    for seed, receiver in enumerate(cluster.receivers):
        receiver.process.terminate()
        receiver.start("--key", combined_path)
        push_dataset(cluster, generate_source(cluster, seed=seed), "--version", f"old-key-{seed}")
    push_dataset(cluster, generate_source(cluster, seed=9), "--key", key_directories[1] / "sender.key")


def test_stored_reports_say_what_a_host_held_on_a_date(cluster):
    receiver = cluster.receivers[0]
    first_report = push_dataset(cluster, generate_source(cluster), "--version", "v1")
    receiver.kill()
    sender = cluster.start_send(generate_source(cluster, seed=2), DATASET, "--version", "v2", "--eject-after", "4s")
    sender.wait_for_report(expected_exit_code=3)

    def list_reports(*options):
        result = run_treecast("reports", DATASET, "--state-dir", sender.state_directory, "--json", *options)
        return [json.loads(line) for line in result.stdout.splitlines()]

    reports = list_reports("--member", receiver.name, "--since", first_report["started_at"][:10])
    assert [(entry["version"], receiver.name in entry["delivered"]) for entry in reports] == [
        ("v1", True),
        ("v2", False),
    ]
    assert reports[0]["files"] == first_report["files"]
    assert list_reports("--until", "2001-01-01") == []
