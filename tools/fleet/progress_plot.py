"""Plots the hosts' progress over time."""

from pathlib import Path

from matplotlib import rc_context  # type: ignore[import]
from matplotlib.figure import Figure  # type: ignore[import]

from tools.fleet.timeline import Timeline
from tools.fleet.values import select_percentile

_POINT_COUNT = 200


def plot_progress(timelines: list[Timeline], path: Path) -> None:
    """Draws the stored bytes of the median and the slowest host, and the share of hosts that are complete."""
    with rc_context({"font.size": 9, "svg.fonttype": "none"}):
        figure = Figure(figsize=(10, 3.6), layout="constrained")
        stored_axes, complete_axes = figure.subplots(1, 2, sharex=True)
        for index, timeline in enumerate(timelines):
            hosts, color = timeline.hosts, f"C{index}"
            completions_s = [host.end_s for host in hosts if host.end_s == host.phases_s["complete"]]
            percentages = [100 * count / len(hosts) for count in range(len(completions_s) + 1)]
            complete_axes.step([0, *completions_s], percentages, where="post", color=color, label=timeline.name)
            if not timeline.run:
                continue
            end_s = max(host.end_s for host in hosts)
            times_s = [end_s * point / _POINT_COUNT for point in range(_POINT_COUNT + 1)]
            sizes_mb = [sorted(host.interpolate_column("durable_mb", time_s) for host in hosts) for time_s in times_s]
            stored_axes.plot(times_s, [select_percentile(sizes, 0.5) for sizes in sizes_mb], color=color)
            stored_axes.plot(times_s, [sizes[0] for sizes in sizes_mb], color=color, linestyle=":")
        stored_axes.set(xlabel="Seconds", ylabel="MB stored", title="Median host (solid) and slowest host (dotted)")
        complete_axes.set(xlabel="Seconds", ylabel="% of hosts", title="Complete")
        complete_axes.legend()
        figure.savefig(path)
