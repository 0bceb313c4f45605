"""Forces pushes at half to three times the capacity of a rack that shares one CPU, prints a table and plots it."""

import argparse
import os
from pathlib import Path

from matplotlib.figure import Figure  # type: ignore[import]
from tabulate import tabulate

from bench.usage import ProcessUsage
from tools.testbed.cluster import Cluster
from tools.testbed.datasets import generate_dataset
from tools.testbed.spec import ClusterSpec, format_rate

LOAD = "Offered rate / capacity"
GOODPUT = "Goodput (Mbit/s)"
CPU_TIME = "CPU time (s/GB)"
MEMORY = "Peak memory (MB)"


def measure_push(rack_size: int, size_bytes: int, rack_cpu: int, rate_mbit: float | None) -> dict[str, float]:
    """Pushes to a free rack and to one on `rack_cpu`, and returns the latter's figures. None forces no rate."""
    options = ["--rate-window", "1000s"]  # No member is ejected for missing --min-rate.
    if rate_mbit:
        options += ["--min-rate", format_rate(rate_mbit * 1e6), "--max-rate", format_rate(rate_mbit * 1.05e6)]
    spec = ClusterSpec(2 * rack_size, rack_size=rack_size, loss=0.001, tmpfs_bytes=3 * rack_size * size_bytes)
    with Cluster(spec) as cluster:
        source = generate_dataset(cluster.directory / "source", size_bytes, seed=1)
        rack = cluster.receivers[rack_size:]
        for receiver in cluster.receivers:
            receiver.start(wrapper=["taskset", "-c", str(rack_cpu)] if receiver in rack else [])
            receiver.wait_until_ready()
        usages = [ProcessUsage(receiver.process.pid) for receiver in rack]
        report = cluster.start_send(source, "overload", *options).wait_for_report()
        for usage in usages:
            usage.take_sample()
        if wrong_copies := cluster.find_wrong_copies(source, "overload"):
            raise RuntimeError(f"copies differ from the source: {wrong_copies}")
        return {
            GOODPUT: size_bytes * 8e-6 / report["duration_s"],
            CPU_TIME: sum(usage.cpu_seconds for usage in usages) / (rack_size * size_bytes / 1e9),
            MEMORY: max(usage.peak_memory_bytes for usage in usages) / 1e6,
            "Parent changes": sum(receiver.get_counter("parent_changes") for receiver in rack) / rack_size,
        }


def write_plot(rows: list[dict[str, float]], path: Path) -> None:
    figure = Figure(figsize=(11, 3.4), layout="constrained")
    for axes, column in zip(figure.subplots(1, 3), (GOODPUT, CPU_TIME, MEMORY), strict=True):
        axes.plot([row[LOAD] for row in rows], [row[column] for row in rows], marker="o")
        axes.set(title=column, xlabel=LOAD, ylim=(0, 1.2 * max(row[column] for row in rows)))
    figure.suptitle("Each receiver of a rack that shares one CPU")
    figure.savefig(path)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.overload", description=__doc__)
    parser.add_argument("--rack-size", type=int, default=8)
    parser.add_argument("--size-mb", type=int, default=500)
    parser.add_argument("--capacity-mbit", type=float, help="default: the goodput of a push with default options")
    parser.add_argument("--loads", type=float, nargs="+", default=[0.5, 0.75, 1, 1.25, 1.5, 2, 3])
    parser.add_argument("--plot", type=Path, help="an .svg or .png file")
    arguments = parser.parse_args()
    *other_cpus, rack_cpu = sorted(os.sched_getaffinity(0))
    if not other_cpus:
        parser.error("the CPU affinity mask must hold at least 2 CPUs")
    os.sched_setaffinity(0, other_cpus)
    workload = (arguments.rack_size, arguments.size_mb * 10**6, rack_cpu)
    capacity_mbit = arguments.capacity_mbit or measure_push(*workload, None)[GOODPUT]
    print(f"Capacity: {capacity_mbit:.0f} Mbit/s\n")
    rows = [{LOAD: load, **measure_push(*workload, load * capacity_mbit)} for load in arguments.loads]
    print(tabulate(rows, headers="keys", tablefmt="github", floatfmt=".3g"))
    if arguments.plot:
        write_plot(rows, arguments.plot)


if __name__ == "__main__":
    main()
