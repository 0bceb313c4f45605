"""The figures of a run and of a capacity measurement."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable

from tools.fleet.values import Record, compute_percentiles
from tools.fleet.verdict import Run

_SENDER_NAME = "(sender)"


def _compute_ratio(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator else None


def _merge_counters(records: Iterable[Record]) -> dict[str, int]:
    """Sums each counter. Those in microseconds are maxima, and merge as such."""
    merged: dict[str, int] = {}
    for record in records:
        for name, value in record.get("counters", {}).items():
            previous = merged.get(name, 0)
            merged[name] = max(previous, value) if name.endswith("_us") else previous + value
    return merged


def describe_outcome(run: Run) -> Record:
    report, verified, unread = run.report, run.find_verified_members(), run.find_unread_members()
    ejections = defaultdict(list)
    for entry in report["ejected"]:
        ejections[entry["reason"]].append(entry["name"])
    return {
        **{field: report[field] for field in ("result", "error", "started_at", "bytes")},
        "time_to_verdict_s": report["duration_s"],
        "goodput_mbit_s": None if report["error"] else _compute_ratio(report["bytes"] * 8e-6, report["duration_s"]),
        "members": {"roster": len(run.member_hosts), "delivered": len(report["delivered"]), "verified": len(verified)},
        "ejected_count": len(report["ejected"]),
        "ejected": dict(ejections),
        "stored_without_reader_count": len(unread) or None,
        "delivered_but_unverified": sorted(set(report["delivered"]) - verified - unread),
        "missing_hosts": [host.name for host in run.hosts if host.name not in run.checks],
        "not_running": [name for name, receiver in run.receivers.items() if not receiver["usage"]],
        "check_errors": [f"{name}: {entry['error']}" for name, entry in run.receivers.items() if "error" in entry],
        "conditions": {condition: names for condition, names in report["conditions"].items() if names},
    }


def describe_timing(run: Run, names: set[str], t1_s: float | None) -> Record:
    """Describes the completion times, stalls and stream latencies of the members `names`."""
    completion_s = compute_percentiles(value for name, value in run.report["completion_s"].items() if name in names)
    latencies = [run.receivers[name]["reader"].get("latency_s") for name in names & run.receivers.keys()]
    return {
        "member_count": len(names),
        "completion_s": completion_s,
        "completion_per_t1": {rank: value / t1_s for rank, value in completion_s.items()} if t1_s else None,
        "longest_stall_s": compute_percentiles(map(run.get_longest_stall, names)),
        **{
            f"reader_{rank}_latency_s": compute_percentiles(latency[rank] for latency in latencies if latency)
            for rank in ("p50", "p99", "max")
        },
    }


def compute_feedback_rates(run: Run) -> Record:
    """The steady state consists of the sampling intervals that end with 10% to 90% of the content sent."""
    rates, steady_rates = [], []
    for previous, sample in itertools.pairwise(run.sender["series"]):
        if (interval_s := sample["elapsed_s"] - previous["elapsed_s"]) > 0:
            rates.append((sample["packets_received"] - previous["packets_received"]) / interval_s)
            if 0.1 * run.report["bytes"] <= sample["sent_offset"] <= 0.9 * run.report["bytes"]:
                steady_rates.append(rates[-1])
    mean_rate = _compute_ratio(run.report["counters"]["packets_received"], run.report["duration_s"])
    steady = {f"steady_{rank}": rate for rank, rate in compute_percentiles(steady_rates).items()}
    return {"mean": mean_rate, "peak": max(rates, default=None), **steady}


def _describe_site_ingress(run: Run) -> Record:
    """net_unicast is the unicast data that a site's receivers received, minus the data that they sent."""
    ingress = {host.site: {"group": 0.0, "net_unicast": 0.0} for host in run.hosts if host.site != run.hosts[0].site}
    content_bytes = max(1, run.report["bytes"])
    for host in run.hosts:
        if (site := ingress.get(host.site)) and (check := run.checks.get(host.name)):
            site["group"] = max(site["group"], check["fanout"].get("site_group_bytes", 0) / content_bytes)
            counters = Counter(_merge_counters(check["receivers"].values()))
            received_bytes = counters["payload_bytes_received"] - counters["group_bytes_received"]
            sent_bytes = counters["repair_bytes_sent"] + counters["relay_bytes_sent"]
            site["net_unicast"] += (received_bytes - sent_bytes) / content_bytes
    return ingress


def describe_traffic(run: Run) -> Record:
    origins, counters = run.report["repair_origins"], run.report["counters"]
    head_repair_bytes = origins["head_repair_bytes"]
    relay_bytes = origins["head_relay_bytes"] + counters["relay_bytes_sent"]
    parents = {name: receiver["transfer"].get("parents", []) for name, receiver in run.receivers.items()}
    return {
        "sender_received_packets_per_s": compute_feedback_rates(run),
        "limit_cause_samples": dict(Counter(sample["limit"]["cause"] for sample in run.sender["series"])),
        "producer_max_lag_s": run.sender["source"].get("max_lag_s"),
        "reused_bytes": counters["reused_bytes"],
        "repair_origins": origins,
        "head_repair_share": _compute_ratio(head_repair_bytes, head_repair_bytes + origins["sender_repair_bytes"]),
        "relay_share": _compute_ratio(relay_bytes, run.report["bytes"] * len(run.member_hosts)),
        "site_ingress_per_content_byte": _describe_site_ingress(run),
        "root_heads": sorted(name for name in parents if _SENDER_NAME in parents[name]),
        "receiver_counters": _merge_counters(run.receivers.values()),
        "fanout_counters": _merge_counters(check["fanout"] for check in run.checks.values()),
    }


def describe_resources(run: Run) -> Record:
    gigabytes = max(1, run.report["bytes"]) / 1e9
    usages = {
        "sender": [run.sender["usage"]],
        "receiver": [receiver["usage"] for receiver in run.receivers.values()],
        "fanout": [check["fanout"].get("usage", {}) for check in run.checks.values()],
        "tail": [receiver["reader"].get("tail_usage", {}) for receiver in run.receivers.values()],
        "sender_harness": [{"cpu_s": run.sender["harness_cpu_s"]}],
        "reader_harness": [receiver["reader"] for receiver in run.receivers.values()],
    }

    def describe_field(field: str, divisor: float) -> Record:
        return {
            role: compute_percentiles(usage[field] / divisor for usage in role_usages if field in usage)
            for role, role_usages in usages.items()
        }

    return {
        "cpu_s_per_gb": describe_field("cpu_s", gigabytes),
        "peak_memory_mb": describe_field("peak_memory_bytes", 1e6),
        "warning_count": sum(check["warning_count"] for check in run.checks.values()),
        "warnings": [check["warnings"][-1] for check in run.checks.values() if check["warnings"]],
    }


def _describe_rates(rates_bps: dict[str, float]) -> Record:
    hosts = sorted(rates_bps, key=rates_bps.__getitem__)
    indexes = {"min": 0, "p1": len(hosts) // 100, "p50": len(hosts) // 2}
    return {**{rank: rates_bps[hosts[index]] / 1e6 for rank, index in indexes.items()}, "slowest_host": hosts[0]}


def describe_capacity(records: dict[str, Record]) -> Record:
    """The bottleneck is the slowest host's network rate in the best step, or the slowest disk if that is lower."""
    steps: dict[str, dict[str, float]] = defaultdict(dict)
    for host, record in records.items():
        for offered_bps, received_bps in record["received_bps"].items():
            steps[f"offered_{int(offered_bps) / 1e6:g}"][host] = received_bps
    network = {step: _describe_rates(rates) for step, rates in steps.items()}
    disk = _describe_rates({host: record["disk_bps_per_receiver"] for host, record in records.items()})
    missing_count = max(record["host_count"] for record in records.values()) - len(records)
    return {
        "received_mbit_s": network,
        "disk_mbit_s_per_receiver": disk,
        "bottleneck_mbit_s": min(disk["min"], max(step["min"] for step in network.values())),
        "violations": {"missing_host_count": missing_count} if missing_count else {},
    }
