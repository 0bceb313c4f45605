"""Plots the hosts' progress over time."""

from pathlib import Path

from matplotlib import rc_context  # type: ignore[import]
from matplotlib.axes import Axes  # type: ignore[import]
from matplotlib.figure import Figure  # type: ignore[import]

from tools.fleet.timeline import Timeline
from tools.fleet.values import select_percentile
from tools.fleet.verdict import Run

_POINT_COUNT = 200


def _list_stored_sizes(timeline: Timeline, time_s: float) -> list[float]:
    return sorted(host.interpolate_column("durable_mb", time_s) for host in timeline.hosts)


def _plot_stored_sizes(axes: Axes, timeline: Timeline, color: str) -> None:
    end_s = max(host.end_s for host in timeline.hosts)
    times_s = [end_s * point / _POINT_COUNT for point in range(_POINT_COUNT + 1)]
    sizes_mb = [_list_stored_sizes(timeline, time_s) for time_s in times_s]
    axes.plot(times_s, [select_percentile(sizes, 0.5) for sizes in sizes_mb], color=color)
    axes.plot(times_s, [sizes[0] for sizes in sizes_mb], color=color, linestyle=":")
    axes.set(xlabel="Seconds", ylabel="MB stored", title="Median host (solid) and slowest host (dotted)")


def _plot_completions(axes: Axes, timeline: Timeline, color: str) -> None:
    completions_s = [host.end_s for host in timeline.hosts if host.end_s == host.phases_s["complete"]]
    percentages = [100 * count / len(timeline.hosts) for count in range(len(completions_s) + 1)]
    axes.step([0, *completions_s], percentages, where="post", color=color, label=timeline.name)
    axes.set(xlabel="Seconds", ylabel="% of hosts", title="Complete")


def _plot_lags(axes: Axes, timeline: Timeline, run: Run) -> None:
    series = run.sender["series"]
    lags_mb = [
        [max(0, row["sent_offset"] / 1e6 - size) for size in reversed(_list_stored_sizes(timeline, row["elapsed_s"]))]
        for row in series
    ]
    for label, fraction in {"Median host": 0.5, "90%": 0.9, "99%": 0.99, "Slowest host": 1}.items():
        values = [select_percentile(lags, fraction) for lags in lags_mb]
        axes.plot([row["elapsed_s"] for row in series], values, label=label, linewidth=1)
    for index, fault in enumerate(timeline.faults):
        period_s = (fault["after_s"], fault["after_s"] + fault["duration_s"])
        axes.axvspan(*period_s, color=f"C{4 + index}", alpha=0.25, label=f"{fault['kind']} {fault['target']}")
    if ejection_times_s := [ejection["elapsed_s"] for ejection in run.sender["ejections"]]:
        axes.plot(ejection_times_s, [0] * len(ejection_times_s), "kx", label="Ejection")
    axes.set(xlabel="Seconds", ylabel="MB", title="Sent but not yet stored")


def plot_progress(timelines: list[Timeline], path: Path) -> None:
    """Draws the stored bytes, and the share of hosts that are complete or, for a single stream, their lag."""
    with rc_context({"font.size": 9, "svg.fonttype": "none"}):
        figure = Figure(figsize=(10, 3.6), layout="constrained")
        stored_axes, detail_axes = figure.subplots(1, 2, sharex=True)
        for index, timeline in enumerate(timelines):
            if timeline.run:
                _plot_stored_sizes(stored_axes, timeline, f"C{index}")
            if len(timelines) == 1 and timeline.run and timeline.run.report["kind"] == "stream":
                _plot_lags(detail_axes, timeline, timeline.run)
            else:
                _plot_completions(detail_axes, timeline, f"C{index}")
        detail_axes.legend()
        figure.savefig(path)
