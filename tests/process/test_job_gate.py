"""The job gate is open exactly while a version is what the sender signed."""

import os
import stat

import pytest
from installation import JOB_USER_ID, SERVICE_USER_ID, build_user_wrapper
from storage_support import get_version_directory, mount_data_disk, requires_root, run_as_user, start_as_service_user
from support import (
    DATASET,
    MB,
    build_preload_wrapper,
    generate_source,
    probe_gate,
    push_dataset,
    start_slow_push,
    wait_for_version,
)

from tools.testbed.datasets import hash_files, list_files_by_size
from tools.testbed.loop_disk import corrupt_image
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.spec import DataPath


def describe_tree(directory):
    entries = {path.relative_to(directory): path.lstat() for path in directory.rglob("*")}
    return directory.stat().st_mode, {name: (entry.st_mode, entry.st_mtime_ns) for name, entry in entries.items()}


def add_file(directory):
    """Leaves the mode and the modification time of `directory` as they were."""
    metadata = directory.stat()
    directory.chmod(0o700)
    (directory / "extra").write_text("extra")
    directory.chmod(metadata.st_mode)
    os.utime(directory, ns=(metadata.st_atime_ns, metadata.st_mtime_ns))


CHANGES = {
    "extra file in the root": add_file,
    "extra file in a directory": lambda root: add_file(root / "part1"),
    "mode of the root": lambda root: root.chmod(0o500),
    "mode of a directory": lambda root: (root / "part1").chmod(0o777),
    "inaccessible directory": lambda root: (root / "part1").chmod(0),
    "mode of a file": lambda root: list_files_by_size(root)[0].chmod(0o600),
    "time of a file": lambda root: os.utime(list_files_by_size(root)[0], (1, 1)),
}


@pytest.mark.parametrize("version", ["v1", "v2"], ids=["kept", "current"])
def test_gate_is_closed_until_entries_and_attributes_are_restored(create_cluster, version):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    start_as_service_user(cluster, receiver)
    checksums = {
        f"v{seed}": push_dataset(cluster, generate_source(cluster, seed=seed), "--version", f"v{seed}")["checksum"]
        for seed in (1, 2)
    }
    directory = get_version_directory(receiver, version)
    expected_tree = describe_tree(directory)

    for name, apply_change in CHANGES.items():
        # A check that the previous change started could repair this one before the gate is probed.
        receiver.process.pause()
        apply_change(directory)
        result = receiver.run_command("wait", DATASET, "--checksum", checksums[version], "--timeout", "0s")
        receiver.process.resume()
        assert result.returncode == 1, name
        wait_for_version(receiver, version)
        assert describe_tree(directory) == expected_tree, name


@pytest.mark.parametrize("check", ["verify", "restart", "restart with a later version"])
def test_verification_reads_the_disk_below_the_page_cache(create_cluster, check):
    cluster = create_cluster(1)
    receiver = cluster.receivers[0]
    image_path = mount_data_disk(cluster, receiver, "ext4", 32 * MB)
    cluster.start_receivers()
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    if check == "restart with a later version":
        push_dataset(cluster, generate_source(cluster, seed=2), "--version", "v2")
    path = list_files_by_size(get_version_directory(receiver, "v1"))[0]
    cached_bytes = path.read_bytes()
    corrupt_image(image_path, cached_bytes[8192:8256])
    assert path.read_bytes() == cached_bytes

    if check == "verify":
        assert path.name in receiver.run_command("verify", DATASET).stdout
    else:
        receiver.kill()
        cluster.start_receivers()

    wait_until(lambda: probe_gate(receiver, "v1") == 1, "the gate is closed", timeout_s=20)


def test_receivers_user_cannot_write_to_a_published_version(create_cluster):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    start_as_service_user(cluster, receiver, "--keep-versions", "1")
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    directory = get_version_directory(receiver, "v1")

    assert [path for path in [directory, *directory.rglob("*")] if stat.S_IMODE(path.stat().st_mode) & 0o222] == []
    for path in (list_files_by_size(directory)[0], directory / "new", directory / "part1/new"):
        assert run_as_user(cluster, "sh", "-c", 'echo >>"$0"', path, user_id=SERVICE_USER_ID).returncode != 0

    push_dataset(cluster, generate_source(cluster, seed=2), "--version", "v2")
    trash = directory.parent.parent / "trash"
    wait_until(lambda: not directory.exists() and not any(trash.iterdir()), "v1 is deleted")


@requires_root
def test_locks_of_another_user_neither_close_the_gate_nor_stop_the_receiver(start_cluster):
    cluster = start_cluster(1)
    receiver = cluster.receivers[0]
    cluster.directory.chmod(0o755)
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    receiver.kill()
    lock_everything = """
import contextlib, fcntl, os, pathlib, signal, sys
for root in map(pathlib.Path, sys.argv[1:]):
    for path in [root, *root.rglob("*")]:
        with contextlib.suppress(OSError):
            descriptor = os.open(path, os.O_RDONLY)
            fcntl.lockf(descriptor, fcntl.LOCK_SH)
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
print("locked", flush=True)
signal.pause()
"""
    command = ["python3", "-c", lock_everything, receiver.data_directory, cluster.directory / "state"]
    holder = cluster.start_process("holder", [*build_user_wrapper(cluster.directory, JOB_USER_ID), *command])
    wait_until(holder.read_output, "the locks are held")

    assert probe_gate(receiver, "v1") == 0
    cluster.start_receivers()
    push_dataset(cluster, generate_source(cluster, seed=2), "--version", "v2")
    assert [probe_gate(receiver, version) for version in ("v1", "v2")] == [0, 0]


def test_wait_outlasts_an_ejection_until_its_timeout(cluster):
    receiver = cluster.receivers[0]
    sender, source = start_slow_push(cluster, 4, "--version", "v1")
    eject = [get_binary_path(), "eject", DATASET, receiver.name, "--state-dir", sender.state_directory]
    assert cluster.start_process("eject", eject).wait_for_exit(60) == 0
    stored_status_path = receiver.data_directory / "receiver.status"
    wait_until(lambda: b'"ejected"' in stored_status_path.read_bytes(), "the ejection is stored")
    receiver.kill()
    command = [get_binary_path(), "wait", DATASET, "--data-dir", receiver.data_directory, "--version", "v1"]
    gate = cluster.start_process("wait", [*command, "--timeout", "15m"])
    assert probe_gate(receiver, "v1") == 3
    assert receiver.run_command("wait", DATASET, "--version", "v1", "--timeout", "300ms").returncode == 3
    sender.wait_for_report(expected_exit_code=3)

    receiver.start()

    assert gate.wait_for_exit(120) == 0
    assert hash_files(get_version_directory(receiver, "v1")) == hash_files(source)


def test_gate_of_a_new_version_opens_only_when_it_is_current(create_cluster, system_call_faults):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    (receiver,) = cluster.receivers
    receiver.start(wrapper=build_preload_wrapper(system_call_faults, FAULT_SYNC_DELAY_MS=120))
    for number in (1, 2):
        source = cluster.directory / f"source{number}"
        source.write_text(str(number))
        sender = cluster.start_send(source, DATASET, "--version", f"v{number}")
        job = ("readlink", receiver.get_current_directory(DATASET))
        options = ("--version", f"v{number}", "--data-dir", receiver.data_directory)
        result = run_treecast("wait", DATASET, *options, "--", *job)
        assert result.stdout == f"versions/v{number}\n", result.stderr
        sender.wait_for_report()


def test_pending_wait_logs_what_it_waits_for(cluster):
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    data_directory = cluster.receivers[0].data_directory
    queries = {
        "no receiver has used --data-dir": [DATASET, "--version", "v1", "--data-dir", cluster.directory / "missing"],
        f"has no transfer of it, only of {DATASET}": ["mistyped", "--version", "v1", "--data-dir", data_directory],
        "version v2 is not complete": [DATASET, "--version", "v2", "--data-dir", data_directory],
    }
    waiters = [cluster.start_process("wait", [get_binary_path(), "wait", *query]) for query in queries.values()]
    for expected_text, waiter in zip(queries, waiters):
        wait_until(lambda: expected_text in waiter.read_log(), f"wait logs {expected_text!r}")
        assert waiter.is_running() and waiter.read_output() == "" and len(waiter.read_log().splitlines()) == 1
