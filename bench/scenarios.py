"""Pushes with unequal sites, faults or competing traffic. Each scenario returns its seconds and its own figures."""

import dataclasses
import json
import math
import re
import secrets
import shutil
import statistics
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from bench.cases import GBIT, MB, MBIT, TREECAST, Case
from bench.drivers.treecast import DATASET_NAME, TreecastDriver
from bench.usage import ProcessUsage
from bench.workloads import create_source
from tools.testbed.namespaces import Offloads
from tools.testbed.nodes import Receiver, Sender
from tools.testbed.polling import wait_until
from tools.testbed.spec import format_rate

EXIT_EJECTED = 3
SAMPLE_SECONDS = 0.1
ROUND_TRIP_SECONDS = 0.04

Figures = dict[str, float]


class Push:
    """One push on the cluster of `driver`, whose receivers are running. The sender is in site0."""

    def __init__(self, driver: TreecastDriver, timeout_seconds: float) -> None:
        self.case = driver.case
        self.cluster = driver.cluster
        self.network = driver.trial.network
        self.source_directory = driver.trial.source_directory
        self.timeout_seconds = timeout_seconds
        self.completion_seconds: dict[Receiver, float] = {}
        self.longest_stall_seconds = 0.0

    def start_sender(self, *options: str) -> Sender:
        self.restart_clock()
        return self.cluster.start_send(self.source_directory, DATASET_NAME, *options)

    def restart_clock(self) -> None:
        self._start_time = time.monotonic()

    def get_elapsed_seconds(self) -> float:
        return time.monotonic() - self._start_time

    def list_site(self, site: str) -> list[Receiver]:
        return [receiver for receiver in self.cluster.receivers if receiver.placement.site == site]

    def compute_t1(self, rate: int) -> float:
        return self.case.size_bytes * 8 / rate

    def count_copies_into(self, site: str) -> Callable[[], float]:
        """Returns a function that returns the bytes that have entered `site` since this call, over the data size."""
        initial_bytes = self.network.read_site_input_bytes(site)
        return lambda: (self.network.read_site_input_bytes(site) - initial_bytes) / self.case.size_bytes

    def wait_for_copies(self, receivers: Sequence[Receiver], until_seconds: float = math.inf) -> float:
        """Records the completions and stalls of `receivers`, until all have a copy or until `until_seconds`."""
        progress: dict[Receiver, tuple[int, float]] = {}
        while pending := [receiver for receiver in receivers if receiver not in self.completion_seconds]:
            if self.get_elapsed_seconds() > self.timeout_seconds:
                raise TimeoutError(f"{len(pending)} copies are missing after {self.timeout_seconds:g} s")
            if self.get_elapsed_seconds() > until_seconds:
                break
            for receiver in pending:
                offset = receiver.get_transfer(DATASET_NAME).get("durable_offset", 0)
                seconds = self.get_elapsed_seconds()
                previous_offset, change_seconds = progress.setdefault(receiver, (offset, seconds))
                self.longest_stall_seconds = max(self.longest_stall_seconds, seconds - change_seconds)
                if offset != previous_offset:
                    progress[receiver] = (offset, seconds)
                if receiver.get_current_directory(DATASET_NAME).exists():
                    self.completion_seconds[receiver] = seconds
            time.sleep(SAMPLE_SECONDS)
        return max((self.completion_seconds.get(receiver, math.inf) for receiver in receivers))


def _run_unequal_sites(push: Push) -> tuple[float, Figures]:
    """site1's link has half of the hosts' rate, and site2's a quarter"""
    assert push.case.rate
    rates = {f"site{index}": push.case.rate >> index for index in range(3)}
    for site in ("site1", "site2"):
        push.network.set_site_rate(site, rates[site], ROUND_TRIP_SECONDS)
    count_copies = push.count_copies_into("site2")
    push.start_sender()
    seconds = push.wait_for_copies(push.cluster.receivers)
    ratios = {site: push.wait_for_copies(push.list_site(site)) / push.compute_t1(rate) for site, rate in rates.items()}
    figures = {f"{site} / its T1": ratio for site, ratio in ratios.items()}
    return seconds, {"Worst site / its T1": max(ratios.values()), **figures, "Copies into site2": count_copies()}


def _read_sent_bytes(receiver: Receiver) -> int:
    statistics_text = Path(f"/proc/{receiver.process.pid}/net/dev").read_text()
    return int(re.findall(r"eth0:(.*)", statistics_text)[0].split()[8])


def _run_relay_faults(push: Push) -> tuple[float, Figures]:
    """the two busiest relays die at 0.2 T1; a rack of site1 is down from 0.4 to 0.6 T1; site2's link has half of the
    hosts' rate from 0.4 to 0.8 T1, so the bound is 1.2 T1"""
    assert push.case.rate
    t1_seconds = push.compute_t1(push.case.rate)
    for site in ("site1", "site2"):
        push.network.set_site_rate(site, push.case.rate, ROUND_TRIP_SECONDS)
    rack = [receiver for receiver in push.cluster.receivers if receiver.placement.rack == "site1-rack0"]
    others = [receiver for receiver in push.cluster.receivers if receiver not in rack]
    initial_bytes = {receiver: _read_sent_bytes(receiver) for receiver in others}

    def sleep_until(t1_fraction: float) -> None:
        time.sleep(max(t1_fraction * t1_seconds - push.get_elapsed_seconds(), 0))

    push.start_sender()
    sleep_until(0.2)
    others.sort(key=lambda receiver: _read_sent_bytes(receiver) - initial_bytes[receiver])
    for _ in range(2):
        others.pop().kill()
    sleep_until(0.4)
    push.network.set_site_rate("site2", push.case.rate // 2, ROUND_TRIP_SECONDS)
    for receiver in rack:
        receiver.kill()
    sleep_until(0.6)
    push.cluster.start_receivers(rack)
    sleep_until(0.8)
    push.network.set_site_rate("site2", push.case.rate, ROUND_TRIP_SECONDS)
    seconds = push.wait_for_copies(others + rack)
    return seconds, {"Last survivor / bound": seconds / (1.2 * t1_seconds)}


def _run_site_return(push: Push) -> tuple[float, Figures]:
    """site2 is down until the verdict of a push with --max-site-rate 20mbit; the time counts from its return"""
    cap = 20 * MBIT
    absent_receivers = push.list_site("site2")
    for receiver in absent_receivers:
        receiver.kill()
    sender = push.start_sender("--max-site-rate", format_rate(cap), "--eject-after", "8s")
    sender.wait_for_report(EXIT_EJECTED, push.timeout_seconds)
    push.wait_for_copies(push.list_site("site0") + push.list_site("site1"))
    count_copies = push.count_copies_into("site2")
    push.restart_clock()
    push.cluster.start_receivers(absent_receivers)
    samples = [(0.0, 0.0)]
    while (seconds := push.wait_for_copies(absent_receivers, push.get_elapsed_seconds() + 1)) == math.inf:
        samples.append((push.get_elapsed_seconds(), count_copies()))
    samples.append((max(push.get_elapsed_seconds(), samples[-1][0] + 1), count_copies()))
    peak_copies_per_second = max((end[1] - start[1]) / (end[0] - start[0]) for start, end in zip(samples, samples[1:]))
    return seconds, {
        "Copies into site2": samples[-1][1],
        "Peak rate / cap": peak_copies_per_second * push.compute_t1(cap),
        "Time / T1 at the cap": seconds / push.compute_t1(cap),
    }


def _run_narrow_site_link(push: Push) -> tuple[float, Figures]:
    """site1's link has 4 Mbit/s"""
    site_rate = 4 * MBIT
    push.network.set_site_rate("site1", site_rate)
    count_copies = push.count_copies_into("site1")
    push.start_sender()
    seconds = push.wait_for_copies(push.cluster.receivers)
    return seconds, {
        "Time / site1's T1": seconds / push.compute_t1(site_rate),
        "Longest stall (s)": push.longest_stall_seconds,
        "Copies into site1": count_copies(),
    }


def _run_competing_cubic(push: Push) -> tuple[float, Figures]:
    """one CUBIC flow shares site1's link of 100 Mbit/s, whose queue holds one round trip"""
    site_rate, alone_seconds, settling_seconds = 100 * MBIT, 5, 2
    push.network.set_site_rate("site1", site_rate, ROUND_TRIP_SECONDS)
    source, destination = (push.network[push.list_site(site)[-1].name] for site in ("site0", "site1"))
    server = push.cluster.start_process("iperf3", destination.wrap_command(["iperf3", "--server", "--forceflush"]))
    wait_until(lambda: "listening" in server.read_output(), "iperf3 listens")
    command = f"iperf3 --client {destination.address} --congestion cubic --time 0 --json"
    client = push.cluster.start_process("iperf3", source.wrap_command(command.split()))
    time.sleep(alone_seconds)
    push.start_sender()
    seconds = push.wait_for_copies(push.cluster.receivers)
    client.terminate()
    rates = [interval["sum"]["bits_per_second"] for interval in json.loads(client.read_output())["intervals"]]
    alone_rate = statistics.mean(rates[settling_seconds:alone_seconds])
    if not (shared_rates := rates[alone_seconds + settling_seconds:alone_seconds + int(seconds)]):
        raise RuntimeError(f"the push took only {seconds:.1f} s; increase --size")
    return seconds, {
        "CUBIC's rate / its rate alone": statistics.mean(shared_rates) / alone_rate,
        "Time / site1's T1": seconds / push.compute_t1(site_rate),
    }


def _run_cpu_by_rate(push: Push) -> tuple[float, Figures]:
    """a receiver's mean CPU time with --max-rate 800mbit, for an eighth of the data at 80mbit, and when it catches up
    after a wipe"""
    receivers = push.cluster.receivers

    def measure_cost(measured: Sequence[Receiver], size_bytes: int, wait: Callable[[], object]) -> float:
        usages = [ProcessUsage(receiver.process.pid) for receiver in measured]
        wait()
        for usage in usages:
            usage.take_sample()
        return statistics.mean(usage.cpu_seconds for usage in usages) / (size_bytes / 1e9)

    def push_at_rate(source_directory: Path, dataset: str, rate: str) -> None:
        sender = push.cluster.start_send(source_directory, dataset, "--max-rate", rate)
        sender.wait_for_report(timeout_s=push.timeout_seconds)

    push.restart_clock()
    size_bytes = push.case.size_bytes
    source = push.source_directory
    fast_cost = measure_cost(receivers, size_bytes, lambda: push_at_rate(source, DATASET_NAME, "800mbit"))
    seconds = push.get_elapsed_seconds()
    wiped = receivers[-1]
    wiped.kill()
    shutil.rmtree(wiped.data_directory)
    wiped.start()
    copy_directory = wiped.get_current_directory(DATASET_NAME)
    catch_up_cost = measure_cost([wiped], size_bytes, lambda: wait_until(copy_directory.exists, "the copy is restored"))
    push.wait_for_copies(receivers)
    small_source = push.cluster.directory / "small-source"
    create_source(dataclasses.replace(push.case, size_bytes=size_bytes // 8), small_source, secrets.randbits(48))
    slow_cost = measure_cost(receivers, size_bytes // 8, lambda: push_at_rate(small_source, "slow", "80mbit"))
    if wrong_copies := push.cluster.find_wrong_copies(small_source, "slow"):
        raise RuntimeError(f"copies differ from the source: {wrong_copies}")
    return seconds, {
        "80 / 800 Mbit/s": slow_cost / fast_cost,
        "s/GB at 80": slow_cost,
        "s/GB at 800": fast_cost,
        "s/GB in catch-up": catch_up_cost,
    }


@dataclass(frozen=True)
class Scenario:
    case: Case
    run_push: Callable[[Push], tuple[float, Figures]]

    def describe_conditions(self) -> str:
        return " ".join((self.run_push.__doc__ or "").split())


def _create_site_case(receiver_count: int, site_count: int, rate: int, size_bytes: int) -> Case:
    case = Case(receiver_count, rate, size_bytes, tools=TREECAST[1:], run_count=1, site_count=site_count, cpu_count=8)
    return dataclasses.replace(case, site_round_trip_seconds=ROUND_TRIP_SECONDS)


SCENARIOS = {
    "unequal-sites": Scenario(_create_site_case(24, 3, 60 * MBIT, 30 * MB), _run_unequal_sites),
    "relay-faults": Scenario(_create_site_case(24, 3, 50 * MBIT, 75 * MB), _run_relay_faults),
    "site-return": Scenario(_create_site_case(30, 3, 200 * MBIT, 20 * MB), _run_site_return),
    "narrow-site-link": Scenario(_create_site_case(16, 2, 10 * MBIT, 8 * MB), _run_narrow_site_link),
    "competing-cubic": Scenario(_create_site_case(16, 2, GBIT, 100 * MB), _run_competing_cubic),
    "cpu-by-rate": Scenario(
        Case(12, None, 400 * MB, 0, TREECAST[1:], 1, offloads=Offloads.ON, mtu=9000, cpu_count=12), _run_cpu_by_rate
    ),
}
