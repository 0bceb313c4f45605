"""Measures an idle stream's packets, and its readers' latency at 1% loss and while members catch up from an archive."""

import argparse
import time

from tools.testbed.cluster import Cluster
from tools.testbed.nodes import Receiver
from tools.testbed.polling import wait_until
from tools.testbed.spec import ClusterSpec, DataPath
from tools.testbed.streams import StreamProducer, StreamReader, StreamSpec, measure_latencies

MB = 10**6
SETTLING_TIME_S = 60  # The receive windows shrink meanwhile, which cancels requests.
SAMPLE_TIME_S = 12
START_UP_TIME_S = 3


def count_sent_packets(receiver: Receiver) -> int:
    """Returns the count of the receiver's network namespace."""
    with open(f"/proc/{receiver.process.pid}/net/dev") as file:
        rows = [line.split() for line in file.readlines()[2:]]
    return sum(int(row[10]) for row in rows if row[0] != "lo:")


def print_latencies(name: str, latencies: dict[str, float]) -> None:
    print(name, ", ".join(f"{key} {value:.3f}" for key, value in latencies.items()))


def run_idle_benchmark(data_path: DataPath) -> None:
    with Cluster(ClusterSpec(30, data_path)) as cluster:
        cluster.start_receivers()
        sender, sender_input = cluster.start_stream("updates")
        sender_input.write(bytes(4 * MB))
        wait_until(lambda: sender.get_status().get("confirmed_offset") == 4 * MB, "the input is confirmed")
        time.sleep(SETTLING_TIME_S)
        first_counts = [count_sent_packets(receiver) for receiver in cluster.receivers]
        time.sleep(SAMPLE_TIME_S)
        counts = [count_sent_packets(receiver) - first for receiver, first in zip(cluster.receivers, first_counts)]
    rates = sorted(count / SAMPLE_TIME_S for count in counts)
    print(f"sent packets/s: mean {sum(rates) / len(rates):.1f}, median {rates[len(rates) // 2]:.1f}, "
          f"max {rates[-1]:.1f}")


def run_latency_benchmark(data_path: DataPath) -> None:
    stream = StreamSpec("updates", seed=1, total_bytes=400 * MB, bits_per_s=200e6)
    spec = ClusterSpec(8, data_path, loss=0.01, tmpfs_bytes=4000 * MB)
    with Cluster(spec) as cluster:
        cluster.start_receivers()
        readers = [StreamReader(cluster, receiver, stream) for receiver in cluster.receivers]
        producer = StreamProducer(cluster, stream)
        for reader in readers:
            reader.wait_for_end()
        steady_time = producer.read_timeline()[0].time + START_UP_TIME_S
        print_latencies("start-up", measure_latencies(producer, readers, end_time=steady_time))
        print_latencies("steady", measure_latencies(producer, readers, start_time=steady_time))


def run_archive_benchmark(data_path: DataPath) -> None:
    stream = StreamSpec("updates", seed=1, total_bytes=800 * MB, bits_per_s=200e6)
    spec = ClusterSpec(9, data_path, rack_size=3, link_rate=10**9, receiver_options=("--stream-spool", "128MB"))
    with Cluster(spec) as cluster:
        absent_receivers, live_receivers = cluster.receivers[:3], cluster.receivers[3:]
        archive = live_receivers[-1]
        cluster.write_roster(cluster.receivers, [archive])
        cluster.start_receivers(cluster.receivers[:-1])
        archive.start("--stream-spool", "1GB")
        late_readers = [StreamReader(cluster, receiver, stream) for receiver in absent_receivers]
        live_readers = [StreamReader(cluster, receiver, stream) for receiver in live_receivers]
        producer = StreamProducer(cluster, stream, "--eject-after", "2s")
        wait_until(lambda: late_readers[0].get_offset() > 10 * MB, "the stream has started")
        for receiver in absent_receivers:
            receiver.kill()
        wait_until(lambda: producer.get_offset() > 400 * MB, "the other members have trimmed their spools")
        return_time, return_offset = time.monotonic(), producer.get_offset()
        cluster.start_receivers(absent_receivers)
        wait_until(
            lambda: all(reader.get_offset() > producer.get_offset() - 10 * MB for reader in late_readers),
            "the absent members have caught up",
        )
        duration_s = time.monotonic() - return_time
        for reader in late_readers + live_readers:
            reader.wait_for_end()
        print(f"three members made up {return_offset / MB:.0f} MB in {duration_s:.1f} s")
        for name, start_time in ("before", return_time - duration_s), ("meanwhile", return_time):
            print_latencies(name, measure_latencies(producer, live_readers, start_time, start_time + duration_s))


def main() -> None:
    benchmarks = {"idle": run_idle_benchmark, "latency": run_latency_benchmark, "archive": run_archive_benchmark}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("benchmark", choices=benchmarks)
    data_paths = [data_path for data_path in DataPath if data_path.uses_namespaces()]
    parser.add_argument("--data-path", type=DataPath, choices=data_paths, default=DataPath.NAMESPACE_RELAY)
    arguments = parser.parse_args()
    benchmarks[arguments.benchmark](arguments.data_path)


if __name__ == "__main__":
    main()
