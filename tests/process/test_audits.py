"""Re-hashes after a restart, after a reboot and on the periodic schedule: what they read, find and report."""

import json
import signal
import time
import uuid

import pytest
from storage_support import DiskCounters, build_bind_wrapper, get_version_directory, mount_data_disk, requires_root
from support import DATASET, MB, probe_gate, push_dataset

from tools.testbed.datasets import invert_bytes, write_seeded_file
from tools.testbed.loop_disk import corrupt_image
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.spec import DataPath

WEEK_S = 7 * 24 * 3600


def wait_for_rehash(receiver):
    wait_until(lambda: not receiver.get_status()["rehashing"], "the re-hash has finished")


@requires_root
@pytest.mark.parametrize("file_system", ["ext4", "xfs"])
def test_restart_reads_shared_storage_once(create_cluster, file_system):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK, receiver_options=("--keep-versions", "5"))
    receiver = cluster.receivers[0]
    image_path = mount_data_disk(cluster, receiver, file_system)
    cluster.start_receivers()
    source = cluster.directory / "source"
    for index in range(10):
        write_seeded_file(source / f"file{index}", 2 * MB, index)
    for index in range(5):
        path = write_seeded_file(source / "changing", MB, f"night{index}")
        if index == 0:
            oldest_bytes = path.read_bytes()[1000:1064]
        push_dataset(cluster, source, "--version", f"v{index}")
    receiver.kill()
    counters = DiskCounters(receiver.data_directory)
    cluster.start_receivers()
    wait_for_rehash(receiver)
    assert 25 * MB <= counters.count_read_bytes() <= 1.2 * 25 * MB

    receiver.kill()
    corrupt_image(image_path, oldest_bytes)
    cluster.start_receivers()
    wait_for_rehash(receiver)
    assert [probe_gate(receiver, f"v{index}") for index in range(5)] == [1, 0, 0, 0, 0]


@requires_root
@pytest.mark.parametrize("has_receiver", [True, False])
def test_jobs_share_one_rehash_after_a_reboot(create_cluster, has_receiver):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    mount_data_disk(cluster, receiver, "ext4")
    cluster.start_receivers()
    path = write_seeded_file(cluster.directory / "source/file", 100 * MB, "file")
    push_dataset(cluster, path.parent, "--version", "v1")
    receiver.kill()
    counters = DiskCounters(receiver.data_directory)
    wrapper = build_bind_wrapper(cluster, "/proc/sys/kernel/random/boot_id", f"{uuid.uuid4()}\n")
    if has_receiver:
        receiver.start(wrapper=wrapper)
        receiver.wait_until_ready()
    command = [*wrapper, get_binary_path(), "wait", DATASET, "--data-dir", receiver.data_directory]
    command += ["--version", "v1", "--timeout", "0s"]
    jobs = [cluster.start_process(f"wait{index}", command) for index in range(8)]
    assert [job.wait_for_exit(100) for job in jobs] == [0] * len(jobs)
    # If an overloaded receiver does not answer, the jobs share a second re-hash.
    assert 100 * MB <= counters.count_read_bytes() < 250 * MB


@requires_root
def test_periodic_audit_repairs_a_rotted_byte(create_cluster):
    cluster = create_cluster(2, data_path=DataPath.LOOPBACK, receiver_options=("--audit-interval", "2s"))
    receiver = cluster.receivers[0]
    image_path = mount_data_disk(cluster, receiver, "ext4", 64 * MB)
    cluster.start_receivers()
    path = write_seeded_file(cluster.directory / "source/file", MB, "file")
    push_dataset(cluster, path.parent, "--version", "v1")
    corrupt_image(image_path, path.read_bytes()[1000:1064])
    wait_until(lambda: receiver.get_status()["audit"]["damage_count"] == 1, "the audit has found the damage")
    wait_until(lambda: probe_gate(receiver, "v1") == 0, "the version is repaired")
    assert receiver.run_command("verify", DATASET).returncode == 0
    assert (get_version_directory(receiver, "v1") / "file").read_bytes() == path.read_bytes()
    assert "the audit found damage in dataset" in receiver.process.read_log()

    arguments = ["inventory", "--roster", cluster.roster_path, "--key", cluster.key_directory / "receiver.key"]
    members = json.loads(run_treecast(*arguments, "--json").stdout)["members"]
    assert {member["name"]: member["audit"]["damage_count"] for member in members} == {
        receiver.name: 1,
        cluster.receivers[1].name: 0,
    }
    assert "has found damage" in run_treecast(*arguments).stdout


def test_audit_schedule_and_results_survive_a_restart(create_cluster):
    cluster = create_cluster(2, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    cluster.start_receivers()

    def get_scheduled_audit(member):
        wait_until(lambda: member.get_status()["audit"]["state"] == "scheduled", "the audit is scheduled")
        return member.get_status()["audit"]

    due_times_s = [get_scheduled_audit(member)["due_at_s"] for member in cluster.receivers]
    assert due_times_s[0] != due_times_s[1]
    assert all(time.time() - 60 < due_time_s <= time.time() + WEEK_S for due_time_s in due_times_s)

    def restart_receiver(*options):
        receiver.process.send_signal(signal.SIGTERM)
        receiver.process.wait_for_exit(30)
        assert receiver.read_stored_status()["audit"]["state"] == "stopped"
        receiver.start(*options)
        receiver.wait_until_ready()

    restart_receiver("--audit-interval", "1s")
    path = write_seeded_file(cluster.directory / "source/file", MB, "file")
    push_dataset(cluster, path.parent, "--version", "v1")
    stored_path = get_version_directory(receiver, "v1") / "file"
    stored_path.chmod(0o644)
    invert_bytes(stored_path, 1000)
    wait_until(lambda: receiver.get_status()["audit"]["damage_count"] == 1, "the audit has found the damage")
    restart_receiver()
    audit = get_scheduled_audit(receiver)
    assert (audit["due_at_s"] - due_times_s[0]) % WEEK_S == 0
    assert audit["damage_count"] == 1

    restart_receiver("--audit-interval", "0s")
    assert receiver.get_status()["audit"]["state"] == "disabled"
