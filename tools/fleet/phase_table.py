"""Prints Markdown tables of where the time of runs went, and why their last hosts were last."""

import argparse
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator

from tools.fleet import figures
from tools.fleet.timeline import TIME_CLASSES, HostTimeline, Timeline, load_timeline
from tools.fleet.values import select_percentile
from tools.fleet.verdict import Run

_PHASE_LABELS = {"joined": "Joined", "first_durable": "First durable byte", "complete": "Complete"}
_SHARE_LABELS = {
    "receivers_s": "Up to the 90%: receivers computing",
    "fanout_s": "The fan-out daemon",
    "other_s": "Other processes and the kernel",
    "iowait_s": "Waiting for the disk",
    "steal_s": "Waiting for a stolen CPU",
    "idle_s": "Idle, waiting for data",
}
_TRAFFIC_LABELS = {
    "received_mb": "Copies received",
    "sent_mb": "Copies sent",
    "disk_written_mb": "Copies written",
    "disk_read_mb": "Copies read",
}
_DELAY_CAUSES = {"busy_s": "slower CPU", "iowait_s": "slower disk", "steal_s": "stolen CPU", "idle_s": "waited"}
_MORE_WORK_RATIO = 1.25
_EJECTION_WINDOW_S = 30
_USAGE_HEADER = ["% receivers / daemon / other / disk / stolen / idle", "MB received / sent / written / read"]
_USAGE_HEADER += ["Disk busy, s"]


def _format_number(value: float, digits: int = 1) -> str:
    return f"{value:.{digits}f}" if math.isfinite(value) else "unfinished"


def _format_percentiles(values: Iterable[float], digits: int = 1) -> str:
    ordered = sorted(values)
    fractions = (0.5, 0.9, 0.99, 1) if ordered else ()
    return " / ".join(_format_number(select_percentile(ordered, fraction), digits) for fraction in fractions)


def _compute_shares(host: HostTimeline, end_s: float, begin_s: float = 0) -> dict[str, float]:
    usage = host.compute_usage(end_s, begin_s)
    usage["other_s"] = max(0, usage["busy_s"] - usage["receivers_s"] - usage["fanout_s"])
    total_s = sum(usage[name] for name in TIME_CLASSES)
    return {name: usage[name] / total_s if total_s else 0 for name in _SHARE_LABELS}


def _describe_result(run: Run) -> dict[str, str]:
    report = run.report
    counts = [len(report["delivered"]), len(run.sender["ever_ejected"]), len(report["unconfirmed"])]
    verified_count, prefixes = len(run.find_verified_members()), list(run.compare_prefixes().values())
    return {
        "Result": report["result"],
        "Members delivered; ejected; unconfirmed": "; ".join(map(str, counts)),
        "Copies right; wrong": f"{verified_count}; {len(run.find_hashed_members()) - verified_count}",
        "Partly read streams right; wrong": f"{prefixes.count(True)}; {prefixes.count(False)}" if prefixes else "",
        "Members that stored the stream without a reader": str(len(run.find_unread_members()) or ""),
    }


def _describe_longest_stall(run: Run) -> str:
    names = sorted(run.member_hosts.keys() - set(run.sender["ever_ejected"]))
    if not names or not run.get_longest_stall(name := max(names, key=run.get_longest_stall)):
        return ""
    is_confirmation = run.get_longest_stall(name) == run.sender["longest_stalls_s"].get(name)
    source = f"until {run.sender['stall_ends_s'][name]:.0f}" if is_confirmation else "its reader"
    return f"{run.get_longest_stall(name):.1f} ({name}, {source})"


def _describe_sender(run: Run) -> dict[str, str]:
    sent_times_s = [row["elapsed_s"] for row in run.sender["series"] if row["sent_offset"] >= run.report["bytes"]]
    latencies = [latency for entry in run.receivers.values() if (latency := entry["reader"].get("latency_s"))]
    confirmations_s = [*run.report["completion_s"].values(), *[math.inf] * len(run.report["unconfirmed"])]
    return {
        "The sender has sent everything": _format_number(sent_times_s[0]) if sent_times_s else "",
        "Confirmed at the sender (members)": _format_percentiles(confirmations_s),
        "Longest stall (members)": _format_percentiles(map(run.get_longest_stall, run.member_hosts)),
        "Longest stall of a member that was never ejected": _describe_longest_stall(run),
        "Most packets/s at the sender": _format_number(figures.compute_feedback_rates(run)["peak"] or 0, 0),
        "Each reader's median latency": _format_percentiles((latency["p50"] for latency in latencies), 2),
        "Each reader's p99 latency": _format_percentiles((latency["p99"] for latency in latencies), 2),
    }


def _describe_hosts(timeline: Timeline) -> dict[str, str]:
    hosts = timeline.hosts
    rows = {
        label: _format_percentiles(host.phases_s[phase] for host in hosts if phase in host.phases_s)
        for phase, label in _PHASE_LABELS.items()
    }
    p90_s = select_percentile(sorted(host.end_s for host in hosts), 0.9)
    rows["Long tail"] = _format_number(hosts[-1].phases_s["complete"] - p90_s)
    shares = [_compute_shares(host, p90_s) for host in hosts]
    rows |= {label: f"{statistics.mean(share[name] for share in shares):.0%}" for name, label in _SHARE_LABELS.items()}
    if size_mb := timeline.byte_count / 1e6:
        usages = [host.compute_usage(host.end_s) for host in hosts]
        for name, label in (("receivers_s", "CPU s/GB of a host's receivers"), ("busy_s", "CPU s/GB of a host")):
            rows[label] = _format_percentiles(usage[name] * 1000 / size_mb for usage in usages)
        for name, label in _TRAFFIC_LABELS.items():
            rows[label] = _format_percentiles((usage[name] / size_mb for usage in usages if name in usage), 2)
    return rows


def _describe_timeline(timeline: Timeline, limit_s: float | None) -> dict[str, str]:
    rows = {"Sampled hosts; GB": f"{len(timeline.hosts)}; {timeline.byte_count / 1e9:.3g}"}
    rows |= _describe_result(timeline.run) if timeline.run else {}
    rows["Time to the verdict"] = _format_number(timeline.duration_s)
    if limit_s and math.isfinite(limit_s):
        rows[f"Over the limit of {limit_s:.1f} s"] = _format_number(timeline.duration_s / limit_s, 2)
    return rows | _describe_hosts(timeline) | (_describe_sender(timeline.run) if timeline.run else {})


def _find_delay_cause(timeline: Timeline, host: HostTimeline) -> str:
    """Names the class of time in which `host` exceeds the median host by the most seconds."""
    if run := timeline.run:
        names = {name for name, member_host in run.member_hosts.items() if member_host.name == host.name}
        has_exited = any(not run.receivers[name]["usage"] for name in names & run.receivers.keys())
        if has_exited or names & set(run.sender["ever_ejected"]):
            return "fault"
    usage, usages = host.compute_usage(host.end_s), [other.compute_usage(other.end_s) for other in timeline.hosts]
    medians = {name: statistics.median(other.get(name, 0) for other in usages) for name in usage}
    time_class = max(TIME_CLASSES, key=lambda name: usage[name] - medians[name])
    traffic_mb, median_mb = (sum(counters.get(name, 0) for name in _TRAFFIC_LABELS) for counters in (usage, medians))
    has_more_work = time_class in ("busy_s", "iowait_s") and traffic_mb > _MORE_WORK_RATIO * median_mb
    return "more work" if has_more_work else _DELAY_CAUSES[time_class]


def _describe_usage(host: HostTimeline, end_s: float, begin_s: float = 0) -> list[str]:
    """Returns the cells of _USAGE_HEADER."""
    shares, usage = _compute_shares(host, end_s, begin_s), host.compute_usage(end_s, begin_s)
    return [
        " / ".join(f"{100 * share:.0f}" for share in shares.values()),
        " / ".join(f"{usage[name]:.0f}" if name in usage else "-" for name in _TRAFFIC_LABELS),
        f"{usage['disk_busy_s']:.1f}" if "disk_busy_s" in usage else "",
    ]


def _describe_last_host(timeline: Timeline, host: HostTimeline) -> list[str]:
    completion, cause = _format_number(host.phases_s["complete"]), _find_delay_cause(timeline, host)
    return [timeline.name, host.name, completion, cause, *_describe_usage(host, host.end_s)]


def _describe_ejected_hosts(timeline: Timeline, run: Run) -> Iterator[list[str]]:
    """Yields a row for each host with an ejection, with its accounts for the time before the first."""
    ejections = defaultdict(list)
    for ejection in run.sender["ejections"]:
        ejections[run.member_hosts[ejection["member"]].name].append(ejection)
    notified = {entry["name"] for entry in run.report["ejected"] if entry["notice_acknowledged"]}
    hosts = {host.name: host for host in timeline.hosts}
    for host_name, entries in ejections.items():
        names, end_s = {entry["member"] for entry in entries}, entries[0]["elapsed_s"]
        counts = [len(names), len(names & notified), len(names.intersection(run.report["delivered"]))]
        row = [timeline.name, host_name, "; ".join(map(str, counts))]
        row += [", ".join(sorted({entry["reason"] for entry in entries})), _format_number(end_s)]
        if not (host := hosts.get(host_name)):
            yield [*row, "no samples", *[""] * len(_USAGE_HEADER)]
            continue
        begin_s = max(0, end_s - _EJECTION_WINDOW_S)
        rates = [host.compute_usage(end_s, since_s)["durable_mb"] * 8 / (end_s - since_s) for since_s in (0, begin_s)]
        yield [*row, "; ".join(f"{rate:.0f}" for rate in rates), *_describe_usage(host, end_s, begin_s)]


def _print_ejected_hosts(timelines: list[Timeline]) -> None:
    rows = [row for timeline in timelines if timeline.run for row in _describe_ejected_hosts(timeline, timeline.run)]
    if rows:
        print(f"\nThe accounts below cover the {_EJECTION_WINDOW_S} s before the host's first ejection.")
        header = ["Run", "Host", "Members ejected; still so, and notified; delivered", "Reason", "First ejection"]
        _print_table([*header, "Slowest member's Mbit/s from the start; in that period", *_USAGE_HEADER], rows)


def _print_table(header: list[str], rows: list[list[str]]) -> None:
    print()
    for row in [header, ["---"] * len(header), *rows]:
        print(f"| {' | '.join(row)} |")


def print_phase_tables(arguments: argparse.Namespace) -> None:
    """Prints where the time of each run went, from the fetched output directories."""
    timelines = [load_timeline([arguments.directory], name) for name in arguments.runs]
    limit_s = load_timeline([arguments.directory], arguments.limit).duration_s if arguments.limit else None
    if arguments.t1_rate:
        limit_s = timelines[0].byte_count * 8 / arguments.t1_rate
    columns = [_describe_timeline(timeline, limit_s) for timeline in timelines]
    labels = dict.fromkeys(label for column in sorted(columns, key=len, reverse=True) for label in column)
    rows = [[label, *(column.get(label, "") for column in columns)] for label in labels]
    print("Times are seconds from the start. Four values are the 50th, 90th and 99th percentile and the maximum.")
    _print_table(["", *arguments.runs], [row for row in rows if any(row[1:])])
    header = ["Run", "Last hosts", "Complete", "Cause", *_USAGE_HEADER]
    last_hosts = [(timeline, host) for timeline in timelines for host in timeline.hosts[::-1][: arguments.last]]
    _print_table(header, [_describe_last_host(timeline, host) for timeline, host in last_hosts])
    _print_ejected_hosts(timelines)
    if arguments.plot:
        from tools.fleet.progress_plot import plot_progress  # The other subcommands need only the standard library.

        plot_progress(timelines, arguments.plot)
