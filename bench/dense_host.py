"""Measures the CPU time per byte on a small host: five receivers and a fan-out daemon share two CPUs and a disk.

The first two of this process's CPUs are the host's. The sender and the stream's checkers use the others.
"""

import argparse
import os
import secrets
import statistics
import time
from collections.abc import Sequence
from pathlib import Path

from bench.arguments import parse_rate, parse_size
from bench.usage import ProcessUsage
from tools.testbed.cluster import Cluster
from tools.testbed.datasets import generate_dataset
from tools.testbed.polling import wait_until
from tools.testbed.ports import reserve_port
from tools.testbed.processes import Argument, Process, get_binary_path
from tools.testbed.spec import ClusterSpec, DataPath
from tools.testbed.streams import StreamProducer, StreamReader, StreamSpec

RECEIVER_COUNT = 5
HOST_CPU_COUNT = 2
MTU = 59_900
GROUP_LOSS = 0.001
RETENTION_OPTIONS = ("--stream-retention", "128MB")
NAME = "benchmark"


class DenseHost:
    """Starts the receivers of `cluster` and, if `has_group`, a daemon that carries only the group.

    The first `reader_count` receivers get a stream's readers, and the others delete it unread.
    """

    def __init__(self, cluster: Cluster, has_group: bool, reader_count: int) -> None:
        self._cluster = cluster
        self._read_receivers = cluster.receivers[:reader_count]
        cpus = sorted(os.sched_getaffinity(0))
        self._host_cpus = cpus[:HOST_CPU_COUNT]
        self._processes: dict[str, list[Process]] = {}
        self._options: list[Argument] = []
        os.sched_setaffinity(0, self._host_cpus)
        if has_group:
            self._start_daemon()
        for receiver in cluster.receivers:
            receiver.start(*self._options, *(() if receiver in self._read_receivers else RETENTION_OPTIONS))
        os.sched_setaffinity(0, cpus[HOST_CPU_COUNT:])
        for receiver in cluster.receivers:
            receiver.wait_until_ready()
        self._processes["receiver"] = [receiver.process for receiver in cluster.receivers]

    def push_dataset(self, size_bytes: int, rate: str) -> None:
        source = generate_dataset(self._cluster.directory / "source", size_bytes, secrets.randbits(48))
        os.sync()
        self._measure_transfer(self._cluster.start_send(source, NAME, "--max-rate", rate, *self._options), size_bytes)
        if wrong_copies := self._cluster.find_wrong_copies(source, NAME):
            raise RuntimeError(f"copies differ from the source: {wrong_copies}")

    def send_stream(self, size_bytes: int, bits_per_s: int) -> None:
        stream = StreamSpec(NAME, secrets.randbits(48), size_bytes, bits_per_s)
        readers = [StreamReader(self._cluster, receiver, stream) for receiver in self._read_receivers]
        receivers = self._processes.pop("receiver")
        self._processes["receiver with a reader"] = receivers[: len(readers)]
        self._processes["receiver without"] = receivers[len(readers):]
        self._processes["tail"] = [reader.tail for reader in readers]
        for reader in readers:
            os.sched_setaffinity(reader.tail.pid, self._host_cpus)
        self._measure_transfer(StreamProducer(self._cluster, stream, *self._options).sender, size_bytes)
        for reader in readers:
            reader.wait_for_end()

    def _start_daemon(self) -> None:
        ip_address = self._cluster.fabric.get_ip_address(self._cluster.receivers[0].placement.host)
        address = f"{ip_address}:{self._cluster.resources.enter_context(reserve_port())}"
        links_path = self._cluster.directory / "links.toml"
        links_path.write_text(f"defaults.receiver.down.loss = {GROUP_LOSS}\n")
        statistics_path = self._cluster.directory / "fanout-statistics.json"
        command: list[Argument] = [get_binary_path(), "fanout", "--forest", "--roster", self._cluster.roster_path]
        command += ["--listen", address, "--links", links_path, "--stats", statistics_path]
        self._processes["daemon"] = [self._cluster.start_process("fanout", command)]
        wait_until(statistics_path.exists, "the daemon is ready")
        self._options = ["--fanout", address]

    def _measure_transfer(self, sender: Process, size_bytes: int) -> None:
        start_time = time.monotonic()
        processes = self._processes | {"sender": [sender]}
        usages = {role: [ProcessUsage(process.pid) for process in members] for role, members in processes.items()}
        while sender.is_running():
            for members in usages.values():
                for usage in members:
                    usage.take_sample()
            time.sleep(0.05)
        if sender.wait_for_exit() != 0:
            raise RuntimeError(f"the sender failed: {sender.describe_log()}")
        costs = [f"{role} {_compute_cost(members, size_bytes):.2f}" for role, members in usages.items() if members]
        receiver_usages = [usage for role, members in usages.items() if "receiver" in role for usage in members]
        memory_mib = max(usage.peak_memory_bytes for usage in receiver_usages) >> 20
        seconds = time.monotonic() - start_time
        print(f"{seconds:.1f} s; CPU s/GB: {', '.join(costs)}; a receiver's peak {memory_mib} MiB")


def _compute_cost(usages: Sequence[ProcessUsage], size_bytes: int) -> float:
    return statistics.mean(usage.cpu_seconds for usage in usages) / size_bytes * 1e9


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.dense_host", description=__doc__)
    parser.add_argument("kind", choices=("dataset", "stream"))
    parser.add_argument("--relay", action="store_true", help="run no daemon, so that there is no group")
    parser.add_argument("--size", type=parse_size, help="default: 600MB for a dataset, and 200MB for a stream")
    parser.add_argument("--rate", default="600mbit", help="a dataset's --max-rate")
    parser.add_argument("--stream-rate", type=parse_rate, default="200mbit")
    parser.add_argument("--reader-count", type=int, choices=range(RECEIVER_COUNT + 1), default=RECEIVER_COUNT)
    parser.add_argument("--disk-directory", type=Path, default=Path("/var/tmp"))
    arguments = parser.parse_args()
    if len(os.sched_getaffinity(0)) <= HOST_CPU_COUNT:
        parser.error(f"needs more than {HOST_CPU_COUNT} CPUs")
    spec = ClusterSpec(RECEIVER_COUNT, DataPath.LOOPBACK, receivers_per_host=RECEIVER_COUNT, mtu=MTU)
    with Cluster(spec, arguments.disk_directory) as cluster:
        host = DenseHost(cluster, has_group=not arguments.relay, reader_count=arguments.reader_count)
        if arguments.kind == "dataset":
            host.push_dataset(arguments.size or 600_000_000, arguments.rate)
        else:
            host.send_stream(arguments.size or 200_000_000, arguments.stream_rate)


if __name__ == "__main__":
    main()
