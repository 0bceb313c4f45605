"""Times two pushes of a dataset of many small files, `inventory` during the second, and `wait` for both versions.

All files are in memory, and each needs 10 kB of it. The first version's `wait` also has to consult the link journal.
"""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import psutil

from bench import nightly_data
from bench.cases import GB, MB
from bench.drivers.treecast import DATASET_NAME
from tools.testbed.cluster import Cluster
from tools.testbed.nodes import Receiver, run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.spec import ClusterSpec, DataPath

FILES_PER_DIRECTORY = 1000
FILE_SIZE = 2000
TIMEOUT_SECONDS = 900


def generate_files(source: Path, file_count: int) -> None:
    for index in range(file_count):
        directory = f"{source}/{index // FILES_PER_DIRECTORY:04}"
        if index % FILES_PER_DIRECTORY == 0:
            os.makedirs(directory)
        with open(f"{directory}/{index:07}", "wb", buffering=0) as file:
            file.write(os.urandom(FILE_SIZE))


def measure_inventory(cluster: Cluster) -> None:
    logs_directory = cluster.receivers[0].data_directory / "datasets" / DATASET_NAME / "logs"
    wait_until(lambda: any(logs_directory.glob("*/staging/*")), "the receiver links files", TIMEOUT_SECONDS)
    key_path = cluster.key_directory / "receiver.key"
    result = run_treecast("inventory", "--roster", cluster.roster_path, "--key", key_path, "--json")
    inventory = json.loads(result.stdout)
    (member,) = inventory["members"]
    state = member["error"] or f"gate_open={member['datasets'][0]['gate_open']}"
    print(f"inventory during the push: {inventory['duration_s']:.1f} s, {state}", flush=True)


def measure_push(cluster: Cluster, source: Path, version: str, queries_inventory: bool = False) -> None:
    process = psutil.Process(cluster.receivers[0].process.pid)
    start_cpu_seconds = sum(process.cpu_times()[:2])
    sender = cluster.start_send(source, DATASET_NAME, "--version", version)
    if queries_inventory:
        measure_inventory(cluster)
    sender.wait_for_report(timeout_s=TIMEOUT_SECONDS)
    seconds, cpu_seconds = time.monotonic() - sender.start_time, sum(process.cpu_times()[:2]) - start_cpu_seconds
    print(f"push of {version}: {seconds:.1f} s, receiver {cpu_seconds:.1f} CPU s", flush=True)


def measure_wait(binary: str, receiver: Receiver, version: str) -> None:
    command = [binary, "wait", DATASET_NAME, "--version", version, "--data-dir", str(receiver.data_directory)]
    # A child of this process would start with its peak memory.
    result = subprocess.run(["time", "--format", "%e %M", *command], capture_output=True, text=True, check=True)
    seconds, peak_kib = map(float, result.stderr.split()[-2:])
    print(f"{binary}: wait for {version}: {seconds:.2f} s, {peak_kib * 1024 / MB:.0f} MB", flush=True)


def measure_rsync(source: Path, base: Path, copy: Path) -> None:
    start_time = time.monotonic()
    command = ["rsync", "--archive", "--chmod=a-w", "--checksum", f"--link-dest={base}", f"{source}/", str(copy)]
    subprocess.run(command, check=True)
    print(f"rsync --checksum --link-dest: {time.monotonic() - start_time:.1f} s", flush=True)
    shutil.rmtree(copy)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.many_files", description=__doc__)
    parser.add_argument("--files", type=int, default=200_000)
    parser.add_argument("--wait-binary", action="append", help="may be repeated (default: the receiver's)")
    parser.add_argument("--runs", type=int, default=3, help="of each wait")
    parser.add_argument("--inventory", action="store_true", help="adds its CPU time to the second push")
    arguments = parser.parse_args()
    spec = ClusterSpec(1, DataPath.LOOPBACK, tmpfs_bytes=arguments.files * 10_000 + GB)
    with Cluster(spec, Path(tempfile.gettempdir())) as cluster:
        source, receiver = cluster.directory / "data/source", cluster.receivers[0]
        generate_files(source, arguments.files)
        cluster.start_receivers()
        measure_push(cluster, source, "v1")
        measure_push(cluster, source, "v2", arguments.inventory)
        for binary in (arguments.wait_binary or [str(get_binary_path())]) * arguments.runs:
            for version in ("v2", "v1"):
                measure_wait(binary, receiver, version)
        copy = receiver.get_current_directory(DATASET_NAME).resolve()
        nightly_data.check_copy(source, copy)
        measure_rsync(source, copy, receiver.data_directory / "rsync")


if __name__ == "__main__":
    main()
