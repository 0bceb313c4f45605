"""Samples a host's counters and its receivers' progress during a run.

Run as a program, it samples until SIGTERM or its timeout, and then writes RUN/HOST.samples.json.
"""

import argparse
import signal
import sys
import time
from pathlib import Path

from tools.fleet.host_counters import HostCounters
from tools.fleet.processes import Daemon, build_module_command
from tools.fleet.settings import Settings, load_settings
from tools.fleet.values import Record, write_record
from tools.testbed.nodes import find_transfer, query_status

SAMPLER_DAEMON = "sampler"

_STATUS_TIMEOUT_S = 0.3


def get_parents_path(settings: Settings, run_name: str) -> Path:
    return settings.run_directory / "parents" / f"{run_name}.json"


class _ReceiverProgress:
    """`phases` maps each phase that the receiver has reached to the Unix time of the first sample that showed it."""

    def __init__(self, directory: Path, dataset: str) -> None:
        self.phases: dict[str, float] = {}
        self.parents: list[str] = []  # The status of a finished transfer lists none.
        self.durable_offset = 0
        self._directory, self._dataset = directory, dataset
        transfer = self._query_transfer()
        self._previous_version = transfer["version"] if transfer.get("state") == "complete" else None

    def _query_transfer(self) -> Record:
        return find_transfer(query_status(self._directory, _STATUS_TIMEOUT_S), self._dataset)

    def update_progress(self) -> None:
        if "complete" in self.phases:
            return
        if not (transfer := self._query_transfer()) or transfer["version"] == self._previous_version:
            return
        self.durable_offset = transfer["durable_offset"]
        reached = {"joined": True, "first_durable": self.durable_offset, "complete": transfer["state"] == "complete"}
        self.phases = {phase: round(time.time(), 2) for phase, value in reached.items() if value} | self.phases
        if self.durable_offset and not self.parents:
            self.parents = transfer["parents"]


def _sample_host(settings: Settings, run_name: str, dataset: str, interval_s: float, timeout_s: float) -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    settings.data_directory.mkdir(parents=True, exist_ok=True)
    counters = HostCounters(settings.local_host.ip_address, settings.data_directory)
    names = settings.local_host.list_receivers()
    receivers = {name: _ReceiverProgress(settings.receivers_directory / name, dataset) for name in names}
    daemons = {name: Daemon(settings, name) for name in [*names, "fanout"]}
    cpu_times_s: dict[str, float] = {}
    columns: dict[str, list[float]] = {}
    deadline = time.monotonic() + timeout_s
    is_last_sample = False
    while True:
        for receiver in receivers.values():
            receiver.update_progress()
        for name, daemon in daemons.items():
            cpu_times_s[name] = daemon.measure_usage().get("cpu_s", cpu_times_s.get(name, 0))
        sample = counters.read_counters() | {
            "time": time.time(),
            "receivers_s": sum(cpu_times_s[name] for name in names),
            "fanout_s": cpu_times_s["fanout"],
            "durable_mb": min(receiver.durable_offset for receiver in receivers.values()) / 1e6,
        }
        for name, value in sample.items():
            columns.setdefault(name, []).append(round(value, 2))
        if is_last_sample:
            break
        is_last_sample = bool(signal.sigtimedwait([signal.SIGTERM], interval_s)) or time.monotonic() > deadline
    write_record(get_parents_path(settings, run_name), {name: receiver.parents for name, receiver in receivers.items()})
    record = {"columns": columns, "phases": [receiver.phases for receiver in receivers.values()]}
    record_path = settings.get_output_path(run_name, "samples.json")
    write_record(record_path, record | {"is_first_host": settings.local_host == settings.hosts[0]})


def start_sampler(settings: Settings, arguments: argparse.Namespace) -> None:
    """Starts a detached process that samples the host's counters and the receivers' progress until `check`."""
    options = (arguments.run, arguments.dataset, arguments.interval, arguments.timeout)
    Daemon(settings, SAMPLER_DAEMON).start(build_module_command(settings, __name__, *options))


if __name__ == "__main__":
    _sample_host(load_settings(Path(sys.argv[1])), sys.argv[2], sys.argv[3], float(sys.argv[4]), float(sys.argv[5]))
