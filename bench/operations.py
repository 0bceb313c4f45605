"""Times the treecast commands that are not a bulk transfer."""

import csv
import secrets
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from bench.cases import GB, Case
from bench.drivers.treecast import DATASET_NAME, SharedNetworkCluster
from bench.results import RunResult, Runs
from bench.transfers import create_network
from bench.usage import ProcessUsage
from bench.workloads import SINGLE_FILE_NAME, create_source
from tools.testbed.cluster import Cluster
from tools.testbed.nodes import Receiver
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.spec import ClusterSpec, DataPath
from tools.testbed.tmpfs import mount_tmpfs

ROSTER_ROW_COUNT = 50_000
EJECT_AFTER = "5s"
TIMEOUT_SECONDS = 600


def _make_command(receiver: Receiver, *arguments: str) -> list[str]:
    return [str(get_binary_path()), *arguments, "--data-dir", str(receiver.data_directory)]


def _time_command(label: str, command: list[str], start_time: float | None = None) -> RunResult:
    start_time = start_time or time.monotonic()
    # The timeout parameter of subprocess.run polls, which would round short times up.
    process = subprocess.run(["timeout", str(TIMEOUT_SECONDS), *command], stdout=subprocess.DEVNULL)
    if process.returncode != 0:
        return RunResult(label, "failed", f"exit code {process.returncode}")
    return RunResult(label, "ok", seconds=time.monotonic() - start_time)


def _time_stored_dataset(cluster: Cluster, source_directory: Path, run_count: int) -> Runs:
    cluster.start_send(source_directory, DATASET_NAME, "--version", "v1").wait_for_report(timeout_s=TIMEOUT_SECONDS)
    receiver = cluster.receivers[0]
    wait_command = _make_command(receiver, "wait", DATASET_NAME, "--version", "v1")
    for _ in range(run_count):
        yield _time_command("status", _make_command(receiver, "status", "--json"))
        yield _time_command("wait", wait_command)
        yield _time_command("verify", _make_command(receiver, "verify", DATASET_NAME))
    for _ in range(run_count):
        receiver.kill()
        start_time = time.monotonic()
        cluster.start_receivers()
        yield _time_command("restart, until status and wait succeed", wait_command, start_time)


def _time_tail(cluster: Cluster, source_directory: Path, run_count: int) -> Runs:
    source_file = source_directory / SINGLE_FILE_NAME
    cluster.start_sender(DATASET_NAME, ["stream", DATASET_NAME], stdin=source_file.open("rb")).wait_for_report()
    command = _make_command(cluster.receivers[0], "tail", DATASET_NAME)
    reader = cluster.start_process("tail", command, pipe_stdout=True)
    if subprocess.run(["cmp", "-", source_file], stdin=reader.stdout_pipe, timeout=TIMEOUT_SECONDS).returncode != 0:
        yield RunResult("tail", "wrong copy")
    for _ in range(run_count):
        yield _time_command("tail", ["bash", "-o", "pipefail", "-c", '"$@" | cat', "bash", *command])


def _time_large_roster(cluster: Cluster, source_directory: Path, run_count: int) -> Runs:
    """Only the cluster's receivers exist. The other rows are closed loopback ports inside each host's namespace."""
    with cluster.roster_path.open("a") as roster:
        csv.writer(roster, lineterminator="\n").writerows(
            [f"absent{index}", f"127.2.{index // 250}.{index % 250 + 1}:7400", f"site{index % 3}", f"a{index // 120}"]
            for index in range(ROSTER_ROW_COUNT - len(cluster.receivers))
        )
    for index in range(run_count):
        options = ["--eject-after", EJECT_AFTER, "--max-ejected", "100%", "--deadline", "60s"]
        sender = cluster.start_send(source_directory, f"{DATASET_NAME}{index}", *options)
        usages = {"sender": ProcessUsage(sender.pid), "receiver": ProcessUsage(cluster.receivers[0].process.pid)}

        def sample_until_exit() -> bool:
            for usage in usages.values():
                usage.take_sample()
            return not sender.is_running()

        wait_until(sample_until_exit, "the sender exits", TIMEOUT_SECONDS)
        seconds = time.monotonic() - sender.start_time
        delivered_count = len(sender.read_report()["delivered"])
        is_delivered = not cluster.find_wrong_copies(source_directory, f"{DATASET_NAME}{index}")
        yield RunResult(
            f"send --eject-after {EJECT_AFTER}, {ROSTER_ROW_COUNT} rows",
            "ok" if is_delivered and delivered_count == len(cluster.receivers) else "failed",
            f"delivered to {delivered_count} of {len(cluster.receivers)} running receivers in {seconds:.1f} s",
            seconds=seconds,
            cpu_seconds={role: usage.cpu_seconds for role, usage in usages.items()},
            peak_memory_bytes={role: usage.peak_memory_bytes for role, usage in usages.items()},
        )


@dataclass(frozen=True)
class Operation:
    case: Case
    time_runs: Callable[[Cluster, Path, int], Runs]


OPERATIONS = {
    "stored-20gb": Operation(Case(1, None, 20 * GB, file_count=64, stores_on_disk=True), _time_stored_dataset),
    "tail": Operation(Case(1, None, 2 * GB, stores_on_disk=True), _time_tail),
    "roster-50000": Operation(Case(8, None, 1000, stores_on_disk=True), _time_large_roster),
}


def run_operation(operation: Operation, case: Case, work_directory: Path, log_directory: Path) -> Runs:
    """`case` is `operation.case` with the user's overrides."""
    spec = ClusterSpec(case.receiver_count, DataPath.NAMESPACE_RELAY)
    with (
        mount_tmpfs(work_directory / "source", case.tmpfs_bytes) as source_directory,
        create_network(case) as network,
        SharedNetworkCluster(spec, network, work_directory, log_directory) as cluster,
    ):
        create_source(case, source_directory, secrets.randbits(48))
        cluster.start_receivers()
        yield from operation.time_runs(cluster, source_directory, case.run_count)
