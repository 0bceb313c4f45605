"""What operators do, and what happens to them, in a normal year."""

import json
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
from tools.testbed.removal import remove_path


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


def test_operator_ejects_a_member(cluster):
    sender, _ = start_slow_push(cluster, 6)
    name = cluster.receivers[0].name
    assert run_treecast("eject", DATASET, "unknown", "--state-dir", sender.state_directory).returncode != 0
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
    "damage_file", [lambda path: invert_bytes(path, 100), remove_path], ids=["rot", "deletion"]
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
