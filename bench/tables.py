"""Formats results as Markdown."""

import statistics
from collections import Counter
from collections.abc import Iterable

from tabulate import tabulate

from bench.breakdown import PARTS
from bench.results import CaseResult, RunResult

MIN_BULK_BYTES = 10**6  # Below this size, figures per byte say nothing.


def get_bulk_bytes(result: CaseResult) -> int | None:
    return result.size_bytes if (result.size_bytes or 0) >= MIN_BULK_BYTES else None


def get_unit(result: CaseResult) -> str:
    return "T1" if result.t1_seconds else "Gbit/s" if get_bulk_bytes(result) else "s"


def convert_times(result: CaseResult, times: Iterable[float | None]) -> list[float]:
    """Converts `times` from seconds to get_unit(`result`), omitting None."""
    if get_unit(result) == "Gbit/s":
        return [(result.size_bytes or 0) * 8 / seconds / 1e9 for seconds in times if seconds]
    return [seconds / (result.t1_seconds or 1) for seconds in times if seconds]


def select_successful(runs: list[RunResult]) -> list[RunResult]:
    return [run for run in runs if run.status == "ok"]


def _format_range(samples: Iterable[float | None], divisor: float = 1, precision: int = 2) -> str:
    values = [sample / divisor for sample in samples if sample is not None]
    if not values:
        return ""
    median, low, high = (f"{value:.{precision}f}" for value in (statistics.median(values), min(values), max(values)))
    return median if low == high else f"{median} ({low}-{high})"


def _format_table(rows: list[dict[str, str]]) -> str:
    """Omits the columns that are empty in every row."""
    cells = [{name: value for name, value in row.items() if any(other[name] for other in rows)} for row in rows]
    return tabulate(cells, headers="keys", tablefmt="github", disable_numparse=True) if rows else ""


def _make_time_row(result: CaseResult, tool: str, all_runs: list[RunResult]) -> dict[str, str]:
    runs = select_successful(all_runs)
    unit = get_unit(result)
    bulk_bytes = get_bulk_bytes(result)
    figure_names = dict.fromkeys(name for run in result.runs for name in run.figures)
    wire_unit, wire_divisor = ("x data", bulk_bytes) if bulk_bytes else ("kB", 1000)
    return {
        "Tool": tool,
        "Runs": ", ".join(f"{count} {status}" for status, count in Counter(run.status for run in all_runs).items()),
        "Seconds": _format_range((run.seconds for run in runs), precision=3 if unit == "s" else 2),
        **{name: _format_range(run.figures.get(name) for run in runs) for name in figure_names},
        unit: "" if unit == "s" else _format_range(convert_times(result, (run.seconds for run in runs))),
        f"With sync and SHA-256 ({unit})": _format_range(convert_times(result, (run.verified_seconds for run in runs))),
        f"Sender sent ({wire_unit})": _format_range((run.sender_wire_bytes for run in runs), wire_divisor),
        f"Receivers sent ({wire_unit})": _format_range((run.receivers_wire_bytes for run in runs), wire_divisor),
        "Ejected": _format_range((run.ejection_count for run in all_runs), precision=0),
        "Busy CPUs": _format_range((run.busy_cpu_count for run in all_runs), precision=1),
    }


def _make_usage_rows(result: CaseResult, tool: str, all_runs: list[RunResult]) -> Iterable[dict[str, str]]:
    bulk_bytes = get_bulk_bytes(result)
    for role in dict.fromkeys(role for run in all_runs for role in run.cpu_seconds):
        runs = [run for run in all_runs if role in run.cpu_seconds]
        cpu_seconds = [run.cpu_seconds[role] for run in runs]
        yield {
            "Tool": tool,
            "Role": role,
            "CPU (s)": _format_range(cpu_seconds),
            "CPU (s/GB)": _format_range(cpu_seconds, bulk_bytes / 1e9) if bulk_bytes else "",
            "Peak memory (MiB)": _format_range((run.peak_memory_bytes.get(role) for run in runs), 1 << 20, 0),
        }


def _make_breakdown_rows(tool: str, all_runs: list[RunResult]) -> Iterable[dict[str, str]]:
    """Shows the run with the median time, because the medians of the parts would not add up."""
    runs = sorted(select_successful(all_runs), key=lambda run: run.seconds or 0)
    for link, parts in runs[len(runs) // 2].breakdowns.items() if runs else ():
        cells = {part.capitalize(): f"{parts[part]:.3f}" for part in PARTS}
        yield {"Tool": tool, "Link": link, **cells, "Total (s)": f"{sum(parts.values()):.3f}"}


def format_case(result: CaseResult) -> str:
    """Cells hold the median and range of the successful runs. Every other run is listed below the table."""
    groups = result.group_runs_by_tool().items()
    failures = [f"- {run.tool}: {run.status}, {run.detail}".rstrip(", ") for run in result.runs if run.status != "ok"]
    sections = [
        f"### {result.name}",
        f"{result.description}.\n{result.machine}; commit {result.commit}.",
        f"    {result.command}",
        _format_table([_make_time_row(result, tool, runs) for tool, runs in groups]),
        "\n".join(failure.splitlines()[0] for failure in failures),
        _format_table([row for tool, runs in groups for row in _make_breakdown_rows(tool, runs)]),
        _format_table([row for tool, runs in groups for row in _make_usage_rows(result, tool, runs)]),
    ]
    return "\n\n".join(filter(None, sections)) + "\n"


def format_headline(result: CaseResult) -> str:
    """Returns the median of the first tool, unless one of its runs was unsuccessful."""
    tool, runs = next(iter(result.group_runs_by_tool().items()))
    if runs != select_successful(runs):
        return f"{tool}: unsuccessful"
    return f"{tool}: {statistics.median(convert_times(result, (run.seconds for run in runs))):.3f} {get_unit(result)}"
