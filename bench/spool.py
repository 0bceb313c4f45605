"""Times `treecast tail` into a pipe, the repair of a damaged spool, and a stream beside many stored datasets."""

import argparse
import statistics
import subprocess
import time

from bench.usage import ProcessUsage
from tools.testbed.cluster import Cluster
from tools.testbed.spec import ClusterSpec, DataPath
from tools.testbed.streams import StreamProducer, StreamReader, StreamSpec

DAMAGED_BYTES = 10 * 1024 * 1024
STORED_DATASET_COUNT = 500


def measure_tail_rate(cluster: Cluster, stream: StreamSpec) -> float:
    """Returns the bytes per second that `tail` passes to `wc -c`."""
    start_time = time.monotonic()
    tail = cluster.start_tail(cluster.receivers[0], stream.name)
    byte_count = int(subprocess.check_output(["wc", "-c"], stdin=tail.stdout_pipe))
    duration_s = time.monotonic() - start_time
    if byte_count != stream.total_bytes:
        raise RuntimeError(f"tail printed {byte_count} bytes, expected {stream.total_bytes}")
    return byte_count / duration_s


def run_tail_benchmark(cluster: Cluster) -> None:
    stream = StreamSpec("updates", seed=1, total_bytes=1_000_000_000)
    StreamProducer(cluster, stream).sender.wait_for_report()
    rates = [measure_tail_rate(cluster, stream) / 1e6 for _ in range(5)]
    print(f"tail: median {statistics.median(rates):.0f} MB/s, range {min(rates):.0f} to {max(rates):.0f}")


def run_repair_benchmark(cluster: Cluster) -> None:
    stream = StreamSpec("updates", seed=1, total_bytes=12_000_000, bits_per_s=20e6, burst_bytes=32 * 1024)
    StreamProducer(cluster, stream).sender.wait_for_report()
    receiver = cluster.receivers[0]
    remaining_bytes = DAMAGED_BYTES
    for path in sorted((receiver.data_directory / "streams" / stream.name).glob("*.segment.*"), reverse=True):
        with path.open("r+b") as segment:
            remaining_bytes -= segment.write(bytes(min(remaining_bytes, path.stat().st_size)))
    start_time = time.monotonic()
    StreamReader(cluster, receiver, stream).wait_for_end()
    print(f"repair: {time.monotonic() - start_time:.2f} s")


def measure_stream_cost(cluster: Cluster, name: str) -> float:
    """Returns the CPU seconds per GB of one receiver and its `tail`, for a stream of 200 Mbit/s."""
    stream = StreamSpec(name, seed=1, total_bytes=200_000_000, bits_per_s=200e6)
    reader = StreamReader(cluster, cluster.receivers[0], stream)
    usages = [ProcessUsage(cluster.receivers[0].process.pid), ProcessUsage(reader.tail.pid)]
    sender = StreamProducer(cluster, stream).sender
    while reader.tail.is_running():
        for usage in usages:
            usage.take_sample()
        time.sleep(0.1)
    reader.wait_for_end()
    sender.wait_for_report()
    return sum(usage.cpu_seconds for usage in usages) / stream.total_bytes * 1e9


def run_stored_datasets_benchmark(cluster: Cluster) -> None:
    print(f"no datasets: {measure_stream_cost(cluster, 'first'):.2f} CPU s/GB")
    source = cluster.directory / "source"
    source.write_bytes(bytes(10_000))
    for first_index in range(0, STORED_DATASET_COUNT, 20):
        for sender in [cluster.start_send(source, f"d{first_index + index}") for index in range(20)]:
            sender.wait_for_report()
    time.sleep(6)  # A finished transfer becomes idle after 3 s.
    print(f"{STORED_DATASET_COUNT} datasets: {measure_stream_cost(cluster, 'second'):.2f} CPU s/GB")


def main() -> None:
    benchmarks = {"tail": run_tail_benchmark, "repair": run_repair_benchmark, "datasets": run_stored_datasets_benchmark}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("benchmark", choices=benchmarks)
    run_benchmark = benchmarks[parser.parse_args().benchmark]
    with Cluster(ClusterSpec(2, DataPath.LOOPBACK)) as cluster:
        cluster.start_receivers()
        run_benchmark(cluster)


if __name__ == "__main__":
    main()
