"""Benchmark results and their JSON files."""

import dataclasses
import json
from collections.abc import Generator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

# stalled: at the timeout no data was moving. timeout: data was still moving.
Status = Literal["ok", "stalled", "timeout", "failed", "wrong copy"]


@dataclass
class RunResult:
    """One run of one tool. Times count from the start of the sender."""

    tool: str
    status: Status
    detail: str = ""
    settings: dict[str, str] = field(default_factory=dict)
    seconds: float | None = None  # The verdict where the tool has one and no receiver is slow, else `copy_seconds`.
    copy_seconds: float | None = None  # Until the last healthy receiver has its copy.
    verified_seconds: float | None = None  # Until every healthy copy is also synced and hashed.
    ejection_count: int | None = None
    sender_wire_bytes: int | None = None
    receivers_wire_bytes: int | None = None  # Sent by all receivers together.
    injected_drop_count: int | None = None
    queue_drop_count: int | None = None
    cpu_seconds: dict[str, float] = field(default_factory=dict)  # Median of each role's processes.
    peak_memory_bytes: dict[str, int] = field(default_factory=dict)  # Maximum of each role's processes.
    busy_cpu_count: float | None = None  # Mean load of the benchmark's CPUs, the network and other programs included.
    breakdowns: dict[str, dict[str, float]] = field(default_factory=dict)  # For each link, the parts of `seconds`.
    figures: dict[str, float] = field(default_factory=dict)  # Those of a scenario, by column title.


Runs = Generator[RunResult, None, None]


@dataclass
class CaseResult:
    name: str
    description: str
    command: str
    machine: str
    commit: str
    size_bytes: int | None = None
    t1_seconds: float | None = None
    runs: list[RunResult] = field(default_factory=list)

    def group_runs_by_tool(self) -> dict[str, list[RunResult]]:
        return {first.tool: [run for run in self.runs if run.tool == first.tool] for first in self.runs}


def write_result(result: CaseResult, path: Path) -> None:
    path.write_text(json.dumps(dataclasses.asdict(result), indent=1) + "\n")


def read_result(path: Path) -> CaseResult:
    document = json.loads(path.read_text())
    return CaseResult(**document | {"runs": [RunResult(**run) for run in document["runs"]]})
