"""Times `treecast inventory` against receiver processes on loopback that hold one dataset."""

import argparse
import statistics
import time

from tools.testbed.cluster import Cluster
from tools.testbed.datasets import generate_dataset
from tools.testbed.nodes import run_treecast
from tools.testbed.spec import ClusterSpec, DataPath

DATASET_NAME = "reference"


def time_inventory(cluster: Cluster) -> float:
    """Returns the seconds until the command has confirmed every member's gate."""
    options = ["--roster", str(cluster.roster_path), "--key", str(cluster.key_directory / "receiver.key")]
    start_time = time.monotonic()
    result = run_treecast("inventory", DATASET_NAME, "--expect", "v1", *options)
    if result.returncode != 0:
        raise RuntimeError(f"inventory exited with {result.returncode}: {result.stdout}{result.stderr}")
    return time.monotonic() - start_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--receivers", type=int, default=2000)
    parser.add_argument("--files", type=int, default=64)
    parser.add_argument("--runs", type=int, default=5)
    arguments = parser.parse_args()
    with Cluster(ClusterSpec(arguments.receivers, DataPath.LOOPBACK, site_count=3)) as cluster:
        source = generate_dataset(cluster.directory / "source", 100_000, seed=1, file_count=arguments.files)
        cluster.start_receivers()
        cluster.start_send(source, DATASET_NAME, "--version", "v1").wait_for_report()
        durations = [time_inventory(cluster) for _ in range(arguments.runs)]
    print(f"median {statistics.median(durations):.2f} s, range {min(durations):.2f} to {max(durations):.2f} s")


if __name__ == "__main__":
    main()
