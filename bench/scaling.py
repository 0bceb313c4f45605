"""Simulates one push at several receiver counts on both tree shapes, prints a table and plots it."""

import argparse
import json
import math
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from matplotlib import rc_context  # type: ignore[import]
from matplotlib.figure import Figure  # type: ignore[import]
from tabulate import tabulate

# T1 is 2 s. --eject-after exceeds the start-up of 50,000 receivers. The verdict waits for the ejection.
SCENARIO_OPTIONS = (
    "--size 100MB --link-rate 400mbit --mtu 9000 --sites 3 --site-rtt 12ms,70ms --loss 0.1% "
    "--fault 2s:kill:root-head --eject-after 8s --time-limit 25s"
)
RECEIVERS_PER_LOSSY_HOST = 500
TREE_OPTIONS = {"striped": "--stripes 8", "classic": "--stripes 1 --max-children 32"}
TREE_COLORS = {"striped": "#1f6fb2", "classic": "#d9822b"}
DIRECT_FEEDBACK = "Direct feedback (model)"


@dataclass(frozen=True)
class Panel:
    title: str
    unit: str
    columns: dict[str, str]  # Maps a table column to its legend text. The first is drawn solid, the second dashed.
    is_logarithmic: bool = False


PANELS = (
    Panel("Time (T1 = 2 s)", "time / T1", {"Last / T1": "last survivor", "p50 / T1": "median receiver"}),
    Panel("Packets received by the sender", "packets/s", {"Sender mean": "mean", "Sender peak": "peak over 1 s"}, True),
    Panel("Bytes entering each remote site", "wire bytes / size", {"Site 1": "12 ms away", "Site 2": "70 ms away"}),
    Panel("Busiest head: bytes sent", "wire bytes / size", {"Head sent": "repairs and control"}),
    Panel("Busiest head: messages received", "messages/s", {"Head messages": "mean"}),
    Panel("Repairs that the sender sends", "% of all repair bytes", {"Sender repairs (%)": "sender's share"}),
)


def run_simulation(simulator: Path, thread_count: int, tree: str, receiver_count: int, output_directory: Path) -> Any:
    """Returns the result that `output_directory` holds for this run, after creating it if it is missing."""
    path = output_directory / f"{tree}-{receiver_count}.json"
    if not path.exists():
        lossy_host_count = max(1, receiver_count // RECEIVERS_PER_LOSSY_HOST)
        options = f"--receivers {receiver_count} --lossy-hosts {lossy_host_count} {TREE_OPTIONS[tree]}"
        command = [str(simulator), "run", f"--threads={thread_count}", *SCENARIO_OPTIONS.split(), *options.split()]
        process = subprocess.run(command, stdout=subprocess.PIPE, check=False)
        if not process.stdout:  # A push that was not delivered exits with 1, but has a result.
            process.check_returncode()
        path.write_bytes(process.stdout)
    return json.loads(path.read_bytes())


def build_row(tree: str, receiver_count: int, result: Any) -> dict[str, Any]:
    """Times are NaN for a push that did not finish."""
    sender, head = result["sender"], result["busiest_head"]
    completion = {} if result["survivor_completion_s"]["incomplete_count"] else result["survivor_completion_s"]
    return {
        "Tree": tree,
        "Receivers": receiver_count,
        "p50 / T1": round(completion.get("p50", math.nan) / result["t1_s"], 2),
        "Last / T1": round(completion.get("max", math.nan) / result["t1_s"], 2),
        "Verdict (s)": round(result["verdict_s"], 1) if result["is_delivered"] else math.nan,
        "Sender mean": round(sender["packets_received_per_s"]["mean"]),
        "Sender peak": round(sender["packets_received_per_s"]["max_1s"]),
        DIRECT_FEEDBACK: round(sum(result["direct_feedback_model"].values())),
        "Head sent": round(head["wire_bytes_sent_over_size"], 3),
        "Head messages": round(head["messages_received_per_s"]),
        **{f"Site {site}": round(result["links"]["site_input_over_size"][site], 3) for site in (1, 2)},
        "Sender repairs (%)": round(100 * sender["share_of_repairs"], 4),
        "Stall (s)": result["longest_survivor_stall"]["duration_s"],
        "Healthy ejected": result["ejections"]["survivor_count"],
    }


def plot_column(axes: Any, rows: list[dict[str, Any]], tree: str, column: str, **style: str) -> None:
    points = sorted((row["Receivers"], row[column]) for row in rows if row["Tree"] == tree)
    axes.plot(*zip(*points), marker="o", markersize=3, **style)


def plot_panel(axes: Any, panel: Panel, rows: list[dict[str, Any]]) -> None:
    for tree, color in TREE_COLORS.items():
        for (column, label), line_style in zip(panel.columns.items(), ("-", "--")):
            plot_column(axes, rows, tree, column, color=color, linestyle=line_style, label=f"{tree}, {label}")
    if "Sender mean" in panel.columns:
        plot_column(axes, rows, "classic", DIRECT_FEEDBACK, color="gray", linestyle=":", label=DIRECT_FEEDBACK.lower())
        axes.set_ylim(10, axes.get_ylim()[1] * 30)
    if "Last / T1" in panel.columns:
        runs = [f"{row['Tree']}, {row['Receivers']:,}: unfinished" for row in rows if math.isnan(row["Last / T1"])]
        axes.text(1, 1, "\n".join(runs), transform=axes.transAxes, ha="right", va="top", fontsize=8)
    axes.set(title=panel.title, xlabel="receivers", ylabel=panel.unit, xscale="log")
    if panel.is_logarithmic:
        axes.set_yscale("log")
    else:
        axes.set_ylim(0, axes.get_ylim()[1] * 1.2)
    receiver_counts = sorted({row["Receivers"] for row in rows})
    axes.set_xticks(receiver_counts, [f"{count:,}" for count in receiver_counts])
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False, fontsize=8, handlelength=3.5)


def write_plot(rows: list[dict[str, Any]], path: Path) -> None:
    with rc_context({"font.size": 9, "svg.fonttype": "none"}):
        figure = Figure(figsize=(12, 6.6), layout="constrained")
        for axes, panel in zip(figure.subplots(2, 3).flat, PANELS, strict=True):
            plot_panel(axes, panel, rows)
        figure.suptitle("Simulated: 100 MB by multicast at 400 Mbit/s, three sites, 0.1% loss, a root head killed")
        figure.savefig(path)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.scaling", description=__doc__)
    parser.add_argument("output_directory", type=Path, help="for each run's JSON; runs found there are not repeated")
    parser.add_argument("--simulator", type=Path, default=Path("build/treecast-sim"))
    parser.add_argument("--receivers", type=int, nargs="+", default=[50, 500, 5000, 50_000])
    parser.add_argument("--threads", type=int, default=2, help="threads of each simulation; at most the free CPUs")
    parser.add_argument("--plot", type=Path, help="an .svg or .png file")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    rows = []
    for tree in TREE_OPTIONS:
        for count in sorted(arguments.receivers):
            result = run_simulation(arguments.simulator, arguments.threads, tree, count, arguments.output_directory)
            rows.append(build_row(tree, count, result))
    print(tabulate(rows, headers="keys", tablefmt="github"))
    if arguments.plot:
        write_plot(rows, arguments.plot)


if __name__ == "__main__":
    main()
