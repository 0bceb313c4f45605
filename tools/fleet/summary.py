"""Reads the fetched output directories and prints a run's figures and violations."""

import argparse
import json

from tools.fleet import figures
from tools.fleet.values import FleetError, Record, load_records
from tools.fleet.verdict import Expectations, Run, find_missed_goals, find_violations

_MAX_LISTED_COUNT = 12


def _describe_run(run: Run, arguments: argparse.Namespace) -> Record:
    ejected, subset = run.select_members(arguments.ejected), run.select_members(arguments.subset)
    faulted = run.select_members(arguments.faulted) | ejected
    groups = {"healthy": run.member_hosts.keys() - faulted - subset, "subset": subset, "faulted": faulted}
    t1_s = run.report["bytes"] * 8 / arguments.t1_rate if arguments.t1_rate else None
    traffic = figures.describe_traffic(run)
    return {
        **figures.describe_outcome(run),
        "t1_s": t1_s,
        "time_to_verdict_per_t1": run.report["duration_s"] / t1_s if t1_s else None,
        **{group: figures.describe_timing(run, names, t1_s) for group, names in groups.items() if names},
        **traffic,
        **figures.describe_resources(run),
        "missed_goals": find_missed_goals(traffic, arguments.max_site_ingress),
        "violations": find_violations(run, Expectations(faulted, ejected, arguments.max_stall)),
    }


def _build_summary(arguments: argparse.Namespace) -> Record:
    senders = list(load_records(arguments.directories, arguments.run, ".sender.json").values())
    if not senders and (capacities := load_records(arguments.directories, arguments.run, ".capacity.json")):
        return figures.describe_capacity(capacities)
    if len(senders) != 1 or not senders[0]["report"]:
        raise FleetError(f"expected exactly one {arguments.run}/HOST.sender.json, with a report")
    checks = load_records(arguments.directories, arguments.run, ".check.json")
    return _describe_run(Run(senders[0], checks), arguments)


def _format_value(value: object) -> str:
    if isinstance(value, dict):
        return ", ".join(f"{name} {_format_value(item)}" for name, item in value.items())
    if isinstance(value, list):
        suffix = f", ... ({len(value)} in total)" if len(value) > _MAX_LISTED_COUNT else ""
        return ", ".join(value[:_MAX_LISTED_COUNT]) + suffix
    return str(round(value, 4) if isinstance(value, float) else value)


def _print_fields(record: Record, prefix: str = "") -> None:
    for name, value in record.items():
        if isinstance(value, dict) and any(isinstance(item, (dict, list)) for item in value.values()):
            _print_fields(value, f"{prefix}{name}.")
        elif value not in (None, [], {}):
            print(f"{prefix + name:38} {_format_value(value)}")


def summarize_run(arguments: argparse.Namespace) -> int:
    """Prints the figures of a run from the fetched output directories. Exits with 1 if there is a violation."""
    summary = _build_summary(arguments)
    if arguments.json:
        print(json.dumps(summary, indent=1))
    else:
        _print_fields(summary)
        suffix = ", with missed goals" if summary.get("missed_goals") else ""
        print(("FAIL" if summary["violations"] else "PASS") + suffix)
    return 1 if summary["violations"] else 0
