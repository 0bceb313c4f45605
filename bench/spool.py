"""Times `treecast tail` into a pipe, and the repair of a damaged spool."""

import argparse
import statistics
import subprocess
import time

from tools.testbed.cluster import Cluster
from tools.testbed.spec import ClusterSpec, DataPath
from tools.testbed.streams import StreamProducer, StreamReader, StreamSpec

DAMAGED_BYTES = 10 * 1024 * 1024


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


def main() -> None:
    benchmarks = {"tail": run_tail_benchmark, "repair": run_repair_benchmark}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("benchmark", choices=benchmarks)
    run_benchmark = benchmarks[parser.parse_args().benchmark]
    with Cluster(ClusterSpec(2, DataPath.LOOPBACK)) as cluster:
        cluster.start_receivers()
        run_benchmark(cluster)


if __name__ == "__main__":
    main()
