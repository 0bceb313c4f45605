"""Times one run of one tool, and checks its copies."""

import contextlib
import operator
import os
import statistics
import subprocess
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from bench.breakdown import ShaperSampler, compute_breakdown
from bench.drivers.base import Driver
from bench.results import RunResult
from bench.usage import ProcessUsage, count_busy_cpus
from tools.testbed.hashing import hash_files
from tools.testbed.namespaces import Host

POLL_SECONDS = 0.01
STALL_BYTES_PER_SECOND = 100_000
HEAD_SENT_FRACTION = 0.25  # A receiver that sends more than this fraction of the data counts as a relaying head.


def _read_host_totals(host: Host) -> Counter[str]:
    link = host.read_counters()
    return Counter(
        sent_bytes=link.shaped_sent_bytes if host.spec.rate else link.sent_bytes,
        queue_drops=link.inbound_queue_drops + link.outbound_queue_drops,
        injected_drops=host.read_drop_count() if host.spec.loss else 0,
    )


def _read_totals(hosts: list[Host]) -> list[Counter[str]]:
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(_read_host_totals, hosts))


def _read_traffic_since(hosts: list[Host], earlier_totals: list[Counter[str]]) -> list[Counter[str]]:
    return [later - earlier for earlier, later in zip(earlier_totals, _read_totals(hosts))]


def _sync_and_hash(directory: Path) -> tuple[dict[str, str], float]:
    start_time = time.monotonic()
    subprocess.run(["sync", "--file-system", directory], check=True)
    return hash_files(directory), time.monotonic() - start_time


class Measurement:
    """Fills `result` from one transfer by `driver`, whose receivers `receiver_pids` are ready."""

    def __init__(self, driver: Driver, receiver_pids: list[int], result: RunResult) -> None:
        self._driver = driver
        self._case = driver.case
        self._hosts = driver.trial.network.hosts
        self._receiver_usages = [ProcessUsage(pid) for pid in receiver_pids]
        self._result = result
        self._copy_seconds: dict[int, float] = {}

    def measure_transfer(self, timeout_seconds: float) -> None:
        initial_totals = _read_totals(self._hosts)
        with contextlib.ExitStack() as resources:
            samplers = self._start_samplers(resources)
            count_busy_cpus()
            self._start_time = time.monotonic()
            self._sender = self._driver.start_sender()
            self._sender_usage = ProcessUsage(self._sender.pid)
            self._result.seconds = self._wait_for_completion(timeout_seconds)
        self._result.busy_cpu_count = count_busy_cpus()
        self._result.ejection_count = self._driver.count_ejections()
        traffic = _read_traffic_since(self._hosts, initial_totals)
        self._record_traffic(traffic)
        if self._result.seconds is None:
            self._record_timeout(timeout_seconds)
            return
        self._record_usage(traffic[1:])
        self._record_breakdowns(samplers, self._result.seconds)
        self._verify_copies()

    def _start_samplers(self, resources: contextlib.ExitStack) -> dict[str, ShaperSampler]:
        """Samples only where treecast sends the whole dataset over shaped links."""
        samplers = {}
        is_complete_push = self._driver.has_verdict and not self._case.changed_fraction
        if is_complete_push and self._driver.uses_network and self._case.rate:
            sender, receiver = self._hosts[0], self._hosts[self._case.healthy_receiver_count]
            shapers = {"sender": (sender, sender.interface), "receiver": receiver.get_inbound_shaper()}
            for link, shaper in shapers.items():
                samplers[link] = ShaperSampler(*shaper)
                resources.callback(samplers[link].stop)
        return samplers

    def _record_breakdowns(self, samplers: dict[str, ShaperSampler], total_seconds: float) -> None:
        for link, sampler in samplers.items():
            assert self._case.rate
            samples = sampler.get_samples(self._start_time, total_seconds)
            loss = self._case.loss if link == "receiver" else 0
            self._result.breakdowns[link] = compute_breakdown(samples, self._case.rate, self._case.size_bytes, loss)

    def _wait_for_completion(self, timeout_seconds: float) -> float | None:
        """Returns the elapsed time, or None after `timeout_seconds`."""
        while (elapsed_seconds := time.monotonic() - self._start_time) < timeout_seconds:
            self._sender_usage.take_sample()
            has_sender_exited = not self._sender.is_running()
            if has_sender_exited and self._sender.wait_for_exit() != 0:
                self._result.ejection_count = self._driver.count_ejections()
                self._sender.check_running()
            awaited = set(range(self._case.healthy_receiver_count)) - self._driver.inject_faults(elapsed_seconds)
            self._poll_copies(awaited)
            awaits_verdict = self._driver.has_verdict and len(awaited) == self._case.receiver_count
            if awaited <= self._copy_seconds.keys() and (has_sender_exited or not awaits_verdict):
                return time.monotonic() - self._start_time
            time.sleep(POLL_SECONDS)
        return None

    def _poll_copies(self, awaited_indices: set[int]) -> None:
        """Stops at the first incomplete copy, so that polling costs little CPU."""
        for index in sorted(awaited_indices - self._copy_seconds.keys()):
            if not self._driver.is_copy_complete(index):
                return
            self._copy_seconds[index] = time.monotonic() - self._start_time

    def _record_timeout(self, timeout_seconds: float) -> None:
        totals = _read_totals(self._hosts)
        time.sleep(1)
        sent_bytes = max(host["sent_bytes"] for host in _read_traffic_since(self._hosts, totals))
        complete_count = sum(map(self._driver.is_copy_complete, range(self._case.receiver_count)))
        is_stalled = sent_bytes < STALL_BYTES_PER_SECOND and complete_count < self._case.healthy_receiver_count
        self._result.status = "stalled" if is_stalled else "timeout"
        self._result.detail = f"unfinished after {timeout_seconds:g} s; {complete_count} copies complete when stopped"

    def _record_traffic(self, traffic: list[Counter[str]]) -> None:
        if self._driver.uses_network:
            self._result.sender_wire_bytes = traffic[0]["sent_bytes"]
            self._result.receivers_wire_bytes = sum(host["sent_bytes"] for host in traffic[1:])
            self._result.injected_drop_count = sum(host["injected_drops"] for host in traffic)
            self._result.queue_drop_count = sum(host["queue_drops"] for host in traffic)

    def _record_usage(self, receiver_traffic: list[Counter[str]]) -> None:
        indices_by_role = defaultdict(list, sender=[0])
        for index in self._copy_seconds:
            is_head = receiver_traffic[index]["sent_bytes"] > HEAD_SENT_FRACTION * self._case.size_bytes
            indices_by_role["head" if is_head else "leaf"].append(index + 1)
        cpu_seconds = self._driver.read_cpu_seconds()
        if self._driver.has_verdict:
            for usage in self._receiver_usages:
                usage.take_sample()
            usages = [self._sender_usage, *self._receiver_usages]
            cpu_seconds = [usage.cpu_seconds for usage in usages]
            for role, indices in indices_by_role.items():
                self._result.peak_memory_bytes[role] = max(usages[index].peak_memory_bytes for index in indices)
        for role, indices in indices_by_role.items() if cpu_seconds else ():
            self._result.cpu_seconds[role] = statistics.median(cpu_seconds[index] for index in indices)

    def _verify_copies(self) -> None:
        """Real receivers would sync and hash at the same time, so a peer is charged for one copy, the fastest."""
        indices = list(self._copy_seconds)
        directories = [self._driver.trial.source_directory, *map(self._driver.get_copy_directory, indices)]
        with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            (expected_digests, _), *copies = pool.map(_sync_and_hash, directories)
        is_correct = operator.ge if self._driver.keeps_deleted_files else operator.eq
        checks = [is_correct(digests.items(), expected_digests.items()) for digests, _ in copies]
        if wrong_indices := [index for index, has_passed in zip(indices, checks) if not has_passed]:
            self._result.status = "wrong copy"
            self._result.detail = f"the copies of receivers {wrong_indices} differ from the source"
            return
        self._result.status = "ok"
        self._result.copy_seconds = max(self._copy_seconds.values())
        checked_seconds = self._result.copy_seconds + min(seconds for _, seconds in copies)
        self._result.verified_seconds = self._result.seconds if self._driver.has_verdict else checked_seconds
