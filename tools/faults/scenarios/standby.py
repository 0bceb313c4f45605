"""The leader's host is lost again and again, under a stream and a push that both have a standby."""

import dataclasses
import re
import shutil
import statistics
import sys
import time
from pathlib import Path

from tools.faults.trial import MB, MBIT, Scenario, Trial
from tools.testbed.cluster import Cluster
from tools.testbed.layout import SENDER_NAME
from tools.testbed.nodes import Sender, find_transfer
from tools.testbed.polling import wait_until
from tools.testbed.processes import Argument, kill_processes
from tools.testbed.replaying_producer import ReplaySchedule
from tools.testbed.spec import ClusterSpec, DataPath, format_rate
from tools.testbed.streams import StreamReader, StreamSpec

STREAM_NAME = "updates"
DATASET = "reference"
FAULTS = ("kill", "pause", "partition")
MAX_RESUMPTION_S = 15
PUSH_DURATION_S = 4


class OpenEndedReader(StreamReader):
    def set_end_offset(self, end_offset: int) -> None:
        self._stream = dataclasses.replace(self._stream, total_bytes=end_offset)


class SenderHost:
    """A state directory and two ports in the sender's namespace, which a partition cuts off together."""

    def __init__(self, cluster: Cluster, index: int, producer_command: list[str]) -> None:
        self._cluster = cluster
        self._producer_command = producer_command
        self._state_directory = cluster.directory / f"host{index}"
        self._ports = (7500 + 2 * index, 7501 + 2 * index)
        self._push_arguments: list[Argument] = []

    def start_stream(self) -> None:
        self.stream = self._start_sender(STREAM_NAME, 0, ["stream", STREAM_NAME, "--", *self._producer_command])

    def start_push(self, arguments: list[Argument]) -> None:
        self._push_arguments = arguments
        self.push = self._start_sender(DATASET, 1, arguments)

    def get_confirmed_offset(self) -> int:
        return int(self.stream.get_status().get("confirmed_offset", 0))

    def list_take_over_offsets(self) -> list[int]:
        return [int(offset) for offset in re.findall(r"continues at offset (\d+)", self.stream.read_log())]

    def count_demotions(self) -> int:
        return self.stream.read_log().count("this host is a standby again")

    def start_fault(self, fault: str) -> None:
        if fault == "kill":
            kill_processes([self.stream, self.push])
        elif fault == "pause":
            self.stream.pause()
            self.push.pause()
        else:
            ports = f"{{ {self._ports[0]}, {self._ports[1]} }}"
            network = self._cluster.get_network()
            for host in network.hosts:
                match = f"th {'dport' if host is network[SENDER_NAME] else 'sport'} {ports}"
                chain = f"type filter hook input priority 0; meta l4proto {{ tcp, udp }} {match} drop;"
                host.run_script(f"nft 'table inet partition {{ chain input {{ {chain} }}; }}'")

    def end_fault(self, fault: str) -> None:
        if fault == "kill":
            self.start_stream()
            self.start_push(self._push_arguments)
        elif fault == "pause":
            self.stream.resume()
            self.push.resume()
        else:
            for host in self._cluster.get_network().hosts:
                host.run_script("nft delete table inet partition")

    def _start_sender(self, name: str, port_index: int, arguments: list[Argument]) -> Sender:
        address = f"{self._cluster.fabric.get_ip_address(SENDER_NAME)}:{self._ports[port_index]}"
        arguments = [arguments[0], "--standby", "--listen", address, *arguments[1:]]
        return self._cluster.start_sender(name, arguments, state_directory=self._state_directory)


def start_push(trial: Trial, cluster: Cluster, leader: SenderHost, standby: SenderHost, version: str) -> Path:
    """Returns the source once every member has stored a part of it."""
    size = trial.select_size(20 * MB, 2 * MB)
    source = trial.generate_source(cluster, size)
    arguments: list[Argument] = ["send", source, "--dataset", DATASET, "--version", version, "--allow-shrink"]
    arguments += ["--max-rate", format_rate(8 * size / PUSH_DURATION_S)]
    leader.start_push(arguments)
    for receiver in cluster.receivers:
        wait_until(lambda: receiver.get_transfer(DATASET, version).get("durable_offset"), "a part is stored")
    standby.start_push(arguments)
    return source


def lose_leader(trial: Trial, leader: SenderHost, standby: SenderHost, fault: str) -> float:
    """Returns the time from the fault until the standby has confirmed new bytes of the stream."""
    take_over_count = len(standby.list_take_over_offsets())
    demotion_count = leader.count_demotions()
    confirmed_offset = leader.get_confirmed_offset()
    start_time = time.monotonic()
    leader.start_fault(fault)
    [offset] = wait_until(lambda: standby.list_take_over_offsets()[take_over_count:], "the standby takes over", 120)
    wait_until(lambda: standby.get_confirmed_offset() > offset, "the standby confirms new bytes", 120)
    resumption_s = time.monotonic() - start_time

    leader.end_fault(fault)
    if fault != "kill":
        wait_until(lambda: leader.count_demotions() > demotion_count, "the old leader is a standby", 120)
        confirmed_offset = find_transfer(leader.stream.read_stored_status(), STREAM_NAME)["confirmed_offset"]
    trial.check_condition(
        confirmed_offset <= offset,
        f"after a {fault}, the old leader has confirmed offset {confirmed_offset}, beyond the take-over at {offset}",
    )
    return resumption_s


def check_push(trial: Trial, cluster: Cluster, hosts: list[SenderHost], source: Path) -> None:
    reports = [host.push.wait_for_report(timeout_s=120) for host in hosts]
    delivered_counts = sorted(len(report["delivered"]) for report in reports)
    expected_counts = [0, len(cluster.receivers)]
    trial.check_condition(delivered_counts == expected_counts, f"the delivered counts are {delivered_counts}")
    trial.check_condition(not cluster.find_wrong_copies(source, DATASET), f"a copy of {source.name} is wrong")
    shutil.rmtree(source)


def lose_leaders(trial: Trial) -> None:
    """In each round, the leader's host is killed, paused and partitioned in turn."""
    cluster = trial.start_cluster(ClusterSpec(trial.select_size(4, 3), receiver_options=("--stream-spool", "1GB")))
    bits_per_s = trial.select_size(200 * MBIT, 8 * MBIT)
    schedule = ReplaySchedule(cluster.directory / "schedule.json", bits_per_s / 8)
    spec = StreamSpec(STREAM_NAME, trial.variant.seed, total_bytes=0)
    readers = [OpenEndedReader(cluster, receiver, spec) for receiver in cluster.receivers]
    hosts = [SenderHost(cluster, index, schedule.get_command(spec.seed)) for index in range(2)]
    for host in hosts:
        host.start_stream()
    wait_until(lambda: any(host.get_confirmed_offset() for host in hosts), "one host leads")
    hosts.sort(key=SenderHost.get_confirmed_offset, reverse=True)

    resumptions_s: dict[str, list[float]] = {fault: [] for fault in FAULTS}
    for index, fault in enumerate(FAULTS * trial.select_size(trial.variant.repeat_count, 1)):
        leader, standby = hosts
        source = start_push(trial, cluster, leader, standby, f"v{index}")
        resumptions_s[fault].append(lose_leader(trial, leader, standby, fault))
        print(f"fault {index}, {fault}: resumed after {resumptions_s[fault][-1]:.1f} s", file=sys.stderr)
        check_push(trial, cluster, hosts, source)
        hosts.reverse()

    end_offset = schedule.end_stream()
    for reader in readers:
        reader.set_end_offset(end_offset)
        reader.wait_for_end()
    delivered_counts = [len(host.stream.wait_for_report()["delivered"]) for host in hosts]
    trial.check_condition(delivered_counts == [len(readers), 0], f"the delivered counts are {delivered_counts}")
    trial.record_figure("stream_bytes", end_offset)
    for fault, durations_s in resumptions_s.items():
        trial.record_figure(f"{fault}_median_resumption_s", statistics.median(durations_s))
        trial.record_figure(f"{fault}_max_resumption_s", max(durations_s), maximum=MAX_RESUMPTION_S)


SCENARIOS = {"standby": Scenario(lose_leaders, (DataPath.NAMESPACE_RELAY, DataPath.MULTICAST))}
