"""Each host's progress and use of time during a run, from the fetched samples."""

import bisect
import dataclasses
import math
from pathlib import Path

from tools.fleet.values import FleetError, Record, load_records
from tools.fleet.verdict import Run

TIME_CLASSES = ("busy_s", "iowait_s", "steal_s", "idle_s")


@dataclasses.dataclass(frozen=True)
class HostTimeline:
    """Times are seconds from the run's start. A phase that some receiver of the host never reached is at infinity."""

    name: str
    times_s: list[float]
    columns: dict[str, list[float]]
    phases_s: dict[str, float]

    @property
    def end_s(self) -> float:
        return min(self.phases_s["complete"], self.times_s[-1])

    def interpolate_column(self, name: str, time_s: float) -> float:
        values, index = self.columns[name], bisect.bisect(self.times_s, time_s)
        if index in (0, len(values)):
            return values[-1 if index else 0]
        weight = (time_s - self.times_s[index - 1]) / (self.times_s[index] - self.times_s[index - 1])
        return values[index - 1] + weight * (values[index] - values[index - 1])

    def compute_usage(self, end_s: float, begin_s: float = 0) -> dict[str, float]:
        """Returns the increase of each counter from `begin_s` to `end_s`."""
        return {
            name: self.interpolate_column(name, end_s) - self.interpolate_column(name, begin_s) for name in self.columns
        }


@dataclasses.dataclass(frozen=True)
class Timeline:
    name: str
    run: Run | None  # None for a foreign command.
    byte_count: int
    hosts: list[HostTimeline]  # In the order of completion.
    faults: list[Record]  # Those of the schedule.

    @property
    def duration_s(self) -> float:
        return float(self.run.report["duration_s"]) if self.run else self.hosts[-1].phases_s["complete"]


def _build_host(name: str, samples: Record, start_time: float, phases_s: dict[str, float]) -> HostTimeline:
    times_s = [unix_time - start_time for unix_time in samples["columns"]["time"]]
    return HostTimeline(name, times_s, samples["columns"], phases_s)


def _find_phase_times(samples: Record, start_time: float) -> dict[str, float]:
    return {
        phase: max(phases.get(phase, math.inf) for phases in samples["phases"]) - start_time
        for phase in ("joined", "first_durable", "complete")
    }


def load_timeline(directories: list[Path], run_name: str) -> Timeline:
    """Omits the sender's host unless it is the only one, since its counters include the sender's work."""
    all_samples = load_records(directories, run_name, ".samples.json")
    samples = {name: record for name, record in all_samples.items() if not record["is_first_host"]} or all_samples
    senders = list(load_records(directories, run_name, ".sender.json").values())
    commands = load_records(directories, run_name, ".command.json")
    hosts, run, byte_count = [], None, 0
    if senders and senders[0]["report"]:
        run = Run(senders[0], load_records(directories, run_name, ".check.json"))
        start_time, byte_count = run.sender["start_time"], run.report["bytes"]
        for name, record in samples.items():
            hosts.append(_build_host(name, record, start_time, _find_phase_times(record, start_time)))
    for name in commands.keys() & samples.keys():
        completion_s, byte_count = commands[name]["completion_s"], commands[name]["bytes"]
        phases_s = {"complete": math.inf if completion_s is None else completion_s}
        hosts.append(_build_host(name, samples[name], commands[name]["start_time"], phases_s))
    if not hosts:
        raise FleetError(f"expected {run_name}/HOST.samples.json, and a sender's report or a command's records")
    hosts.sort(key=lambda host: (host.phases_s["complete"], host.name))
    schedules = load_records(directories, run_name, ".faults.json").values()
    return Timeline(run_name, run, byte_count, hosts, [fault for schedule in schedules for fault in schedule["faults"]])
