"""Runs one benchmark case, writes its results as JSON, and prints them. The last line has the first tool's median."""

import argparse
import contextlib
import dataclasses
import os
import platform
import re
import shlex
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import humanfriendly

from bench.arguments import DEFAULT_OUTPUT_DIRECTORY, parse_cpus, parse_fraction, parse_rate, parse_size
from bench.cases import CASES, Case
from bench.drivers import DRIVERS
from bench.operations import OPERATIONS, run_operation
from bench.results import CaseResult, write_result
from bench.scenarios import SCENARIOS
from bench.tables import format_case, format_headline
from bench.transfers import run_case
from tools.testbed.namespaces import Offloads, get_unavailable_reason
from tools.testbed.processes import REPOSITORY_ROOT

ALL_CASES = CASES | {name: operation.case for name, operation in OPERATIONS.items()}
ALL_CASES |= {name: scenario.case for name, scenario in SCENARIOS.items()}


def parse_tool(text: str) -> str:
    if text.partition(":")[0] not in DRIVERS:
        raise argparse.ArgumentTypeError(f"unknown tool {text!r}; expected one of {', '.join(DRIVERS)}")
    return text


def is_peer(tool: str) -> bool:
    return tool.partition(":")[0] in DRIVERS and not tool.startswith("treecast")


def expand_variants(tools: tuple[str, ...], variants: list[str]) -> tuple[str, ...]:
    return tuple(
        tool + ("," if ":" in tool else ":") + variant if variant else tool
        for tool in tools
        for variant in (variants if tool.startswith("treecast") else [""])
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m bench.compare", description=__doc__)
    parser.add_argument("case", choices=ALL_CASES, metavar="CASE", help=", ".join(ALL_CASES))
    parser.add_argument("--binary", type=Path, help="the treecast binary (default: build/treecast)")
    parser.add_argument(
        "--variants", nargs="+", metavar="K=V,...", help="run each treecast tool with each of these lists of settings"
    )
    parser.add_argument("--cpus", type=parse_cpus, help="run all processes and packet handling on these, such as 0-7")
    parser.add_argument("--timeout", type=float, help="seconds per run (default: 3 T1, and at least 60)")
    parser.add_argument("--output-directory", type=Path, default=DEFAULT_OUTPUT_DIRECTORY)
    parser.add_argument("--disk-directory", type=Path, default=Path("/var/tmp"), help="for cases that store on disk")
    selection = parser.add_mutually_exclusive_group()
    selection.add_argument("--no-peers", action="store_true", help="run only the treecast tools of the case")
    selection.add_argument("--only-peers", action="store_true", help="run only the other tools of the case")
    overrides = parser.add_argument_group("overrides of the case", argument_default=argparse.SUPPRESS)
    overrides.add_argument("--tools", nargs="+", type=parse_tool, metavar="NAME[:K=V,...]", help=", ".join(DRIVERS))
    overrides.add_argument("--runs", dest="run_count", type=int)
    overrides.add_argument("--size", dest="size_bytes", type=parse_size, help="such as 250MB")
    overrides.add_argument("--files", dest="file_count", type=int)
    overrides.add_argument("--receivers", dest="receiver_count", type=int)
    overrides.add_argument("--rate", type=lambda text: parse_rate(text) or None, help="such as 100mbit; 0 is unshaped")
    overrides.add_argument("--loss", type=parse_fraction, help="such as 1%%")
    overrides.add_argument("--huge-pages", dest="has_huge_pages", action="store_true", help="for the tmpfs")
    overrides.add_argument("--mtu", type=int)
    overrides.add_argument("--offloads", type=Offloads, help="off, transmit or on")
    arguments = parser.parse_args()
    if reason := get_unavailable_reason():
        parser.error(reason)
    return arguments


def describe_case(case: Case) -> str:
    parts = [
        f"{humanfriendly.format_size(case.size_bytes)} in {case.file_count} file(s)",
        f"{case.receiver_count} receiver(s)",
        f"{case.rate / 1e6:g} Mbit/s (T1 = {case.t1_seconds:g} s)" if case.rate else "no rate limit",
        f"{case.loss * 100:g}% loss",
        f"MTU {case.mtu}",
        f"offloads: {case.offloads.value}",
        f"copies on {'disk' if case.stores_on_disk else 'tmpfs'}",
    ]
    if case.has_huge_pages:
        parts.append("huge tmpfs pages")
    if case.site_count > 1:
        parts.append(f"{case.site_count} sites with round trips of {case.site_round_trip_seconds * 1000:g} ms")
    if case.slow_receiver_rate:
        parts.append(f"one receiver at {case.slow_receiver_rate / 1e6:g} Mbit/s that is not awaited")
    if case.changed_fraction:
        parts.append(f"{case.changed_fraction:.0%} changed since the previous version")
    return ", ".join(parts)


def create_result(name: str, case: Case) -> CaseResult:
    processor = "".join(re.findall(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())[:1])
    commit = subprocess.run(["git", "describe", "--always", "--dirty"], cwd=REPOSITORY_ROOT, capture_output=True)
    return CaseResult(
        name,
        describe_case(case) + (f"; {SCENARIOS[name].describe_conditions()}" if name in SCENARIOS else ""),
        command=f"python3 -m bench.compare {shlex.join(sys.argv[1:])}",
        machine=f"{len(os.sched_getaffinity(0))} of {os.cpu_count()} CPUs, {processor}, Linux {platform.release()}",
        commit=commit.stdout.decode().strip(),
        size_bytes=case.size_bytes if name in CASES else None,
        t1_seconds=None if name in SCENARIOS else case.t1_seconds,
    )


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if arguments.cpus:
        os.sched_setaffinity(0, arguments.cpus)
    if arguments.binary:
        os.environ["TREECAST_BINARY"] = str(arguments.binary.resolve())
    case = ALL_CASES[arguments.case]
    case = dataclasses.replace(case, **{name: value for name, value in vars(arguments).items() if name in vars(case)})
    if arguments.no_peers or arguments.only_peers:
        tools = tuple(tool for tool in case.tools if is_peer(tool) == arguments.only_peers)
        if not tools:
            sys.exit(f"--no-peers or --only-peers excludes every tool of {arguments.case}: {', '.join(case.tools)}")
        case = dataclasses.replace(case, tools=tools)
    case = dataclasses.replace(case, tools=expand_variants(case.tools, arguments.variants or [""]))
    log_directory = arguments.output_directory.resolve() / "logs" / arguments.case
    log_directory.mkdir(parents=True, exist_ok=True)
    result = create_result(arguments.case, case)
    with tempfile.TemporaryDirectory(prefix="bench-", dir=arguments.disk_directory.resolve()) as work_directory:
        if arguments.case in OPERATIONS:
            runs = run_operation(OPERATIONS[arguments.case], case, Path(work_directory), log_directory)
        else:
            timeout_seconds = arguments.timeout or case.timeout_seconds
            runs = run_case(case, Path(work_directory), log_directory, timeout_seconds, SCENARIOS.get(arguments.case))
        with contextlib.closing(runs):
            for run in runs:
                print(f"{run.tool}: {run.status} {run.detail or f'in {run.seconds:.3f} s'}", file=sys.stderr)
                result.runs.append(run)
                write_result(result, arguments.output_directory / f"{arguments.case}.json")
    print(format_case(result))
    print(format_headline(result))
    return int(any(run.status != "ok" and not is_peer(run.tool) for run in result.runs))


if __name__ == "__main__":
    sys.exit(main())
