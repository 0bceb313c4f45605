"""Prints result files with one line per run, for a log or a message. bench.report reads this format too."""

import argparse
import shlex
from pathlib import Path
from typing import get_args

from bench.breakdown import PARTS
from bench.compare import ALL_CASES, create_result
from bench.results import CaseResult, RunResult, Status, read_result

MIB = 1 << 20
MAX_DETAIL_LENGTH = 60
ROLE_TAGS = {"sender": "S", "head": "H", "leaf": "L", "receiver": "R"}
ROLES_BY_TAG = {tag: role for role, tag in ROLE_TAGS.items()}
LINK_TAGS = {"sender": "O", "receiver": "I"}
STATUSES: dict[str, Status] = {status: status for status in get_args(Status)}


def format_run(run: RunResult, size_bytes: int) -> str:
    """Returns the tool, the seconds or the status, and the tagged fields that are not zero."""
    words = [run.tool, f"{run.seconds:.4g}" if run.status == "ok" else run.status]
    values = {
        "v": round((run.verified_seconds or run.seconds or 0) - (run.seconds or 0), 2),
        "s": round((run.sender_wire_bytes or 0) / size_bytes, 3),
        "r": round((run.receivers_wire_bytes or 0) / size_bytes, 2),
        "e": run.ejection_count,
        "b": round(run.busy_cpu_count or 0, 1),
    }
    words += [f"{tag}{value:.3g}" for tag, value in values.items() if value]
    for role, cpu_seconds in run.cpu_seconds.items():
        words.append(f"{ROLE_TAGS[role]}{cpu_seconds:.3g}/{run.peak_memory_bytes.get(role, 0) / MIB:.0f}")
    for link, parts in run.breakdowns.items():
        words.append(LINK_TAGS[link] + "/".join(str(round(parts[part] * 1000)) for part in PARTS))
    if run.status == "failed":
        words.append("d" + " ".join(run.detail.split())[:MAX_DETAIL_LENGTH])
    return shlex.join(words)


def parse_run(line: str, size_bytes: int) -> RunResult:
    tool, outcome, *words = shlex.split(line)
    fields = {word[0]: word[1:] for word in words}
    run = RunResult(tool, STATUSES.get(outcome, "ok"), fields.get("d", ""))
    if run.status == "ok":
        run.seconds = float(outcome)
    if "b" in fields:  # Only transfers record the load, and only they have a verified time.
        run.busy_cpu_count = float(fields["b"])
        run.verified_seconds = run.seconds and run.seconds + float(fields.get("v", 0))
    if "s" in fields:
        run.sender_wire_bytes = round(float(fields["s"]) * size_bytes)
        run.receivers_wire_bytes = round(float(fields.get("r", 0)) * size_bytes)
    if "e" in fields:
        run.ejection_count = round(float(fields["e"]))
    for tag in filter(fields.get, ROLES_BY_TAG):
        cpu_seconds, memory_mib = fields[tag].split("/")
        run.cpu_seconds[ROLES_BY_TAG[tag]] = float(cpu_seconds)
        run.peak_memory_bytes[ROLES_BY_TAG[tag]] = int(memory_mib) * MIB
    for link, tag in LINK_TAGS.items():
        if tag in fields:
            part_seconds = (int(milliseconds) / 1000 for milliseconds in fields[tag].split("/"))
            run.breakdowns[link] = dict(zip(PARTS, part_seconds, strict=True))
    return run


def format_summary(result: CaseResult) -> str:
    """Raises ValueError if the workload was overridden, because the summary identifies it by the case name alone."""
    case = ALL_CASES[result.name]
    if result.description != create_result(result.name, case).description:
        raise ValueError(f"the workload of {result.name} differs from the named case: {result.description}")
    return "\n".join([result.name, *(format_run(run, case.size_bytes) for run in result.runs)])


def read_summary(path: Path, machine: str, commit: str) -> list[CaseResult]:
    """Merges the runs of a case that appears several times."""
    results: dict[str, CaseResult] = {}
    name = None
    for line_number, line in enumerate(map(str.strip, path.read_text().splitlines()), 1):
        if not line or line.startswith("#"):
            continue
        if line in ALL_CASES:
            name = line
            result = results.setdefault(name, create_result(name, ALL_CASES[name]))
            result.command, result.machine, result.commit = f"python3 -m bench.suite --cases {name}", machine, commit
        elif name is None:
            raise ValueError(f"{path}:{line_number}: expected a case name, got {line!r}")
        else:
            try:
                results[name].runs.append(parse_run(line, ALL_CASES[name].size_bytes))
            except ValueError as error:
                raise ValueError(f"{path}:{line_number}: invalid run {line!r}: {error}") from error
    return list(results.values())


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.summary", description=__doc__)
    parser.add_argument("results", nargs="+", type=Path, help="JSON files from bench.compare")
    for path in parser.parse_args().results:
        print(format_summary(read_result(path)))


if __name__ == "__main__":
    main()
