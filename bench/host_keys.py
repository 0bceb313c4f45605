"""Times pushes with and without host keys, alternately: python3 -m bench.host_keys --data-path multicast"""

import argparse
import csv
import time

from tools.testbed.cluster import Cluster
from tools.testbed.datasets import generate_dataset
from tools.testbed.nodes import run_treecast
from tools.testbed.spec import ClusterSpec, DataPath


def start_keyed_receivers(cluster: Cluster) -> None:
    header, *rows = csv.reader(cluster.roster_path.read_text().splitlines())
    for receiver, row in zip(cluster.receivers, rows):
        keygen = run_treecast("keygen", "--member", receiver.name, "--output-dir", cluster.key_directory)
        row.append(keygen.stdout.strip())
        receiver.start("--identity", cluster.key_directory / f"{receiver.name}.key")
        receiver.wait_until_ready()
    with cluster.roster_path.open("w") as roster:
        csv.writer(roster).writerows([[*header, "public_key"], *rows])


def measure_push(arguments: argparse.Namespace, has_host_keys: bool, seed: int) -> str:
    spec = ClusterSpec(arguments.receivers, arguments.data_path, tmpfs_bytes=2 * arguments.receivers * arguments.bytes)
    with Cluster(spec) as cluster:
        source = generate_dataset(cluster.directory / "source", arguments.bytes, seed)
        if has_host_keys:
            start_keyed_receivers(cluster)
        else:
            cluster.start_receivers()
        sender = cluster.start_send(source, "reference", "--max-rate", arguments.max_rate)
        report = sender.wait_for_report()
        exit_s = time.monotonic() - sender.start_time
        if wrong_copies := cluster.find_wrong_copies(source, "reference"):
            raise RuntimeError(f"wrong copies: {wrong_copies}")
    return f"host_keys={has_host_keys} verdict_s={report['duration_s']:.3f} exit_s={exit_s:.3f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-path", type=DataPath, default=DataPath.LOOPBACK)
    parser.add_argument("--receivers", type=int, default=8)
    parser.add_argument("--bytes", type=int, default=500_000_000)
    parser.add_argument("--max-rate", default="1gbit")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for seed in range(arguments.repeats):
        for has_host_keys in (False, True):
            print(measure_push(arguments, has_host_keys, seed), flush=True)


if __name__ == "__main__":
    main()
