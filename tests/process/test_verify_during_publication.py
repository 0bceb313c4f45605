"""Damage that `verify` reports during a publication closes the new version too."""

import contextlib
import os
import time
from pathlib import Path

from storage_support import get_version_directory
from support import DATASET, MB, ONE_MB_PER_S, generate_source, get_dataset_directory, probe_gate
from test_unreadable_blocks import create_disk_and_start, is_unreadable

from tools.testbed.datasets import write_seeded_file
from tools.testbed.polling import wait_until


def generate_source_with_shared_file(cluster, seed):
    source = generate_source(cluster, 2 * MB, seed)
    os.utime(write_seeded_file(source / "common", 300_000, seed=0), (1e9, 1e9))
    return source


def is_traced(process):
    return all("TracerPid:\t0\n" not in path.read_text() for path in Path(f"/proc/{process.pid}/task").glob("*/status"))


def test_version_is_closed_or_repaired_if_verify_finds_a_shared_block_during_its_publication(create_cluster):
    cluster = create_cluster()
    disk = create_disk_and_start(cluster)
    receiver = cluster.receivers[0]
    logs_directory = get_dataset_directory(receiver) / "logs"
    cluster.start_send(generate_source_with_shared_file(cluster, 1), DATASET, "--version", "v1").wait_for_report()
    earlier_logs = set(logs_directory.iterdir())
    source = generate_source_with_shared_file(cluster, 2)
    sender = cluster.start_send(source, DATASET, "--version", "v2", *ONE_MB_PER_S)
    [log_directory] = wait_until(lambda: set(logs_directory.iterdir()) - earlier_logs, "the push has begun")
    sender.pause()
    temporary_path = log_directory / ".snapshot.tmp"
    command = ["strace", "-f", "-p", receiver.process.pid, "-P", temporary_path]
    tracer = cluster.start_process("strace", [*command, "-e", "inject=fsync,fdatasync:delay_enter=60s"])
    wait_until(lambda: is_traced(receiver.process), "strace has attached")
    sender.resume()
    wait_until(temporary_path.exists, "the publication waits for the snapshot's sync")

    disk.corrupt_block(get_version_directory(receiver, "v1") / "common", (source / "common").read_bytes()[:32])
    assert receiver.run_command("verify", DATASET).returncode == 1
    time.sleep(1)  # The receiver lists the versions to re-hash, which no status shows.
    tracer.kill()
    sender.wait_for_exit(60)

    def is_open_on_damage():
        return probe_gate(receiver, "v2") == 0 and is_unreadable(get_version_directory(receiver, "v2") / "common")

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not is_open_on_damage(), "v2 is closed or repaired", 10)
    assert not is_open_on_damage()
