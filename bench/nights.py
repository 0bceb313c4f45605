"""Compares an idle receiver's memory and traffic after the first push and after many pushes and revocations."""

import argparse
import os
import statistics
import time
from pathlib import Path

from tools.testbed.cluster import Cluster
from tools.testbed.spec import ClusterSpec, DataPath

DATASET_NAME = "reference"
SETTLE_SECONDS = 10
SAMPLE_SECONDS = 30


def print_idle_usage(cluster: Cluster, label: str) -> None:
    def count_packets() -> int:
        return sum(receiver.get_counter("packets_sent") for receiver in cluster.receivers)

    time.sleep(SETTLE_SECONDS)
    initial_count = count_packets()
    time.sleep(SAMPLE_SECONDS)
    packet_rate = (count_packets() - initial_count) / SAMPLE_SECONDS / len(cluster.receivers)
    page_counts = [int(Path(f"/proc/{node.process.pid}/statm").read_text().split()[1]) for node in cluster.receivers]
    memory_mib = statistics.median(page_counts) * os.sysconf("SC_PAGESIZE") / 2**20
    record_size = (cluster.receivers[0].data_directory / "desired" / f"dataset-{DATASET_NAME}").stat().st_size
    print(f"{label}: {memory_mib:.1f} MiB, {packet_rate:.2f} packets/s, a record of {record_size} bytes", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--receivers", type=int, default=6)
    parser.add_argument("--nights", type=int, default=1000)
    parser.add_argument("--revocation-interval", type=int, default=20)
    arguments = parser.parse_args()
    with Cluster(ClusterSpec(arguments.receivers, DataPath.LOOPBACK)) as cluster:
        cluster.start_receivers()
        source = cluster.directory / "source.bin"
        for night in range(1, arguments.nights + 1):
            source.write_bytes(os.urandom(100_000))
            cluster.start_send(source, DATASET_NAME, "--version", f"night-{night}").wait_for_report()
            if night % arguments.revocation_interval == 0:
                command = ["revoke", "--dataset", DATASET_NAME, "--version", f"night-{night - 1}"]
                cluster.start_sender(DATASET_NAME, command).wait_for_report()
            if night in (1, arguments.nights):
                print_idle_usage(cluster, f"after night {night}")


if __name__ == "__main__":
    main()
