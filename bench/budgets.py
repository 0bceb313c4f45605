"""Measures how well three routed sites keep and use the ingress rates of --sites. Needs root."""

import argparse
import bisect
import json
import threading
import time
from collections.abc import Mapping, Sequence
from typing import Any

from bench.cases import MB, MBIT
from tools.testbed.cluster import Cluster
from tools.testbed.datasets import generate_dataset
from tools.testbed.nodes import Receiver, run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import Argument
from tools.testbed.spec import ClusterSpec, DataPath, format_rate
from tools.testbed.streams import StreamProducer, StreamReader, StreamSpec, measure_latencies

DATASET_NAME = "reference"
ROUND_TRIP_S = 0.04
WINDOW_S = 2
SAMPLE_INTERVAL_S = 0.1
MAX_READING_S = 0.005  # A slower reading of a counter has no precise time.


class IngressMeter:
    """Samples the bytes that enter `site`, with their Ethernet headers, until the cluster ends."""

    def __init__(self, cluster: Cluster, site: str) -> None:
        self._samples: list[tuple[float, int]] = []
        stop = threading.Event()

        def take_samples() -> None:
            while not stop.wait(SAMPLE_INTERVAL_S):
                start_time = time.monotonic()
                byte_count = cluster.get_network().read_site_input_bytes(site)
                if (end_time := time.monotonic()) - start_time < MAX_READING_S:
                    self._samples.append((end_time, byte_count))

        thread = threading.Thread(target=take_samples)
        thread.start()
        cluster.resources.callback(thread.join)
        cluster.resources.callback(stop.set)

    def compute_rate(self, start_time: float, end_time: float) -> float:
        """Returns bit/s between the first samples at or after the two times."""
        first, last = (self._samples[bisect.bisect_left(self._samples, (when, 0))] for when in (start_time, end_time))
        return 8 * (last[1] - first[1]) / (last[0] - first[0])

    def list_window_rates(self, start_time: float, end_time: float) -> list[float]:
        end_time = min(end_time, self._samples[-1][0])
        times = [when for when, _ in self._samples if start_time <= when <= end_time - WINDOW_S]
        return [self.compute_rate(when, when + WINDOW_S) for when in times]


def write_sites_file(cluster: Cluster, budgets: Mapping[str, int]) -> list[Argument]:
    path = cluster.directory / "sites.toml"
    path.write_text("".join(f'site.{site}.ingress-rate = "{format_rate(rate)}"\n' for site, rate in budgets.items()))
    return ["--sites", path]


def list_site(cluster: Cluster, site: str) -> list[Receiver]:
    return [receiver for receiver in cluster.receivers if receiver.placement.site == site]


def wait_for_copies(receivers: Sequence[Receiver], dataset: str = DATASET_NAME) -> float:
    """Returns the time at which all of `receivers` had a copy."""
    for receiver in receivers:
        wait_until(receiver.get_current_directory(dataset).exists, f"{receiver.name} has published", 300)
    return time.monotonic()


def measure_sharing(cluster: Cluster) -> dict[str, Any]:
    """A stream, a push and the first rack of each remote site, which returns 4 s into the push, share the budgets."""
    budgets = {"site1": 40 * MBIT, "site2": 20 * MBIT}
    for site, budget in budgets.items():
        cluster.get_network().set_site_rate(site, budget * 5 // 2, ROUND_TRIP_S)
    options = write_sites_file(cluster, budgets)
    source = generate_dataset(cluster.directory / "source", 40 * MB, seed=1, file_count=16)
    returning = [receiver for site in budgets for receiver in list_site(cluster, site)[:cluster.spec.rack_size]]
    cluster.start_receivers([receiver for receiver in cluster.receivers if receiver not in returning])
    meters = {site: IngressMeter(cluster, site) for site in budgets}
    stream = StreamSpec("updates", 1, 20 * MB, 5 * MBIT)
    producer = StreamProducer(cluster, stream, *options)
    readers = [StreamReader(cluster, list_site(cluster, site)[-1], stream) for site in budgets]
    wait_until(lambda: min(reader.get_offset() for reader in readers) > 2 * MB, "the stream has started")

    start_time = time.monotonic()
    sender = cluster.start_send(source, DATASET_NAME, *options)
    time.sleep(4)
    cluster.start_receivers(returning)
    end_times = {site: wait_for_copies(list_site(cluster, site)[-1:]) for site in budgets}
    for process in (sender, producer.sender):
        process.wait_for_report()
    for reader in readers:
        reader.wait_for_end()
    figures: dict[str, Any] = {"wrong_copies": len(cluster.find_wrong_copies(source, DATASET_NAME))}
    for site, budget in budgets.items():
        busy_period = start_time + WINDOW_S, end_times[site]
        figures[site] = {
            "highest_2s_over_budget": max(meters[site].list_window_rates(0, time.monotonic())) / budget,
            "mean_over_budget": meters[site].compute_rate(*busy_period) / budget,
            "lowest_2s_over_budget": min(meters[site].list_window_rates(*busy_period)) / budget,
            "push_s": end_times[site] - start_time,
        }
    return figures | measure_latencies(producer, readers, start_time)


def measure_isolation(cluster: Cluster) -> dict[str, Any]:
    """Times a push to the uncapped site1 without and with site2, which has a fifth of the hosts' rate."""
    assert cluster.spec.link_rate
    options = write_sites_file(cluster, {"site2": cluster.spec.link_rate // 5})
    cluster.start_receivers()
    selections = {"alone": "--only site=site0 --only site=site1", "beside_site2": ""}
    figures: dict[str, Any] = {}
    for seed, (name, selection) in enumerate(selections.items()):
        source = generate_dataset(cluster.directory / name, 60 * MB, seed, file_count=16)
        start_time = time.monotonic()
        sender = cluster.start_send(source, name, *options, *selection.split())
        figures[f"{name}_s"] = wait_for_copies(list_site(cluster, "site1"), name) - start_time
        sender.wait_for_report()
        if wrong_copies := cluster.find_wrong_copies(source, name, list_site(cluster, "site1")):
            raise RuntimeError(f"copies differ from the source: {wrong_copies}")
    return figures | {"ratio": figures["beside_site2_s"] / figures["alone_s"]}


def measure_reload(cluster: Cluster) -> dict[str, Any]:
    """Changes site2's budget during a push, and measures the rate from 2 s after each `reload` began."""
    options = write_sites_file(cluster, {"site2": 20 * MBIT})
    cluster.start_receivers()
    meter = IngressMeter(cluster, "site2")
    sender = cluster.start_send(generate_dataset(cluster.directory / "source", 80 * MB, 1, 16), DATASET_NAME, *options)
    time.sleep(3)
    figures: dict[str, Any] = {}
    for budget in (5 * MBIT, 60 * MBIT, 10 * MBIT):
        write_sites_file(cluster, {"site2": budget})
        start_time = time.monotonic()
        run_treecast("reload", DATASET_NAME, "--state-dir", sender.state_directory).check_returncode()
        time.sleep(2 * WINDOW_S + 0.5)
        figures[format_rate(budget)] = meter.compute_rate(start_time + WINDOW_S, start_time + 2 * WINDOW_S) / budget
    return figures


def main() -> None:
    cases = {"sharing": measure_sharing, "isolation": measure_isolation, "reload": measure_reload}
    parser = argparse.ArgumentParser(prog="python3 -m bench.budgets", description=__doc__)
    parser.add_argument("case", choices=cases)
    parser.add_argument("--receivers", type=int, default=24)
    arguments = parser.parse_args()
    spec = ClusterSpec(
        arguments.receivers,
        DataPath.NAMESPACE_RELAY,
        site_count=3,
        rack_size=3,
        link_rate=100 * MBIT,
        site_round_trip_s=ROUND_TRIP_S,
    )
    with Cluster(spec) as cluster:
        print(json.dumps(cases[arguments.case](cluster), indent=1))


if __name__ == "__main__":
    main()
