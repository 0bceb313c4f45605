"""Prints Markdown tables of result files, and plots them."""

import argparse
import math
import statistics
from pathlib import Path
from typing import Any

from matplotlib import rc_context  # type: ignore[import]
from matplotlib.figure import Figure  # type: ignore[import]

from bench.results import CaseResult, read_result
from bench.summary import read_summary
from bench.tables import convert_times, format_case, get_bulk_bytes, get_unit, select_successful

MAX_COLUMN_COUNT = 3
TREECAST_COLOR = "#1f6fb2"
PEER_COLOR = "#8a8a8a"


def plot_case(axes: Any, result: CaseResult) -> None:
    groups = result.group_runs_by_tool()
    for row, (tool, all_runs) in enumerate(groups.items()):
        runs = select_successful(all_runs)
        values = convert_times(result, (run.seconds for run in runs))
        verified_values = convert_times(result, (run.verified_seconds for run in runs))
        labels = [f"{len(all_runs) - len(runs)} of {len(all_runs)} unfinished"] if runs != all_runs else []
        if values:
            median = statistics.median(values)
            color = TREECAST_COLOR if tool.startswith("treecast") else PEER_COLOR
            axes.barh(row, median, color=color, xerr=[[median - min(values)], [max(values) - median]])
            axes.plot(statistics.median(verified_values), row, "D", color="#d9822b", markersize=4)
            labels.insert(0, f"{median:.2f}")
        axes.text(max(values + verified_values, default=0), row, "  " + ", ".join(labels), va="center")
    axes.set_yticks(range(len(groups)), [tool.replace(":", "\n") for tool in groups])
    axes.set_ylim(len(groups) - 0.5, -0.5)
    axes.set_xlim(0, axes.get_xlim()[1] * 1.25)
    axes.set_title(result.name)
    axes.set_xlabel("time / T1 (lower is better)" if result.t1_seconds else f"{get_unit(result)} (higher is better)")
    axes.spines[["top", "right"]].set_visible(False)


def write_plot(results: list[CaseResult], path: Path) -> None:
    column_count = min(len(results), MAX_COLUMN_COUNT)
    row_count = math.ceil(len(results) / column_count)
    with rc_context({"font.size": 9, "svg.fonttype": "none"}):
        figure = Figure(figsize=(4.4 * column_count, 2.3 * row_count + 0.4), layout="constrained")
        for index, result in enumerate(results):
            plot_case(figure.add_subplot(row_count, column_count, index + 1), result)
        figure.supxlabel("Bar: median. Line: range. Diamond: with sync and SHA-256.", fontsize=9)
        figure.savefig(path)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.report", description=__doc__)
    parser.add_argument("results", nargs="+", type=Path, help=".json from bench.compare, or text from bench.summary")
    parser.add_argument("--machine", default="Unknown machine", help="where the summaries were measured")
    parser.add_argument("--commit", default="unknown", help="the commit that the summaries measured")
    parser.add_argument("--plot", type=Path, help="an .svg or .png file, with one panel for each bulk transfer")
    arguments = parser.parse_args()
    results: list[CaseResult] = []
    for path in arguments.results:
        if path.suffix == ".json":
            results.append(read_result(path))
        else:
            results += read_summary(path, arguments.machine, arguments.commit)
    print("\n".join(map(format_case, results)))
    if arguments.plot:
        bulk_results = [result for result in results if get_bulk_bytes(result)]
        if not bulk_results:
            parser.error("--plot requires the result of at least one bulk transfer")
        write_plot(bulk_results, arguments.plot)


if __name__ == "__main__":
    main()
