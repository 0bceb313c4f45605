"""The acceptance test for a fleet. Options after `--` go to treecast. See docs/acceptance-test.md."""

import argparse
import shlex
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from tools.fleet import capacity, check, datasets, lifecycle, links, phase_table, sampler, sender, series, settings
from tools.fleet import roots, streams, summary
from tools.fleet.values import FleetError, parse_count, parse_name, parse_rate, parse_seconds, parse_size

Parsers = dict[str, argparse.ArgumentParser]

_HANDLERS: dict[str, Callable[..., int | None]] = {
    "configure": settings.configure_host,
    "start": lifecycle.start_host,
    "stop": lifecycle.stop_host,
    "clean": lifecycle.clean_host,
    "impair": links.impair_link,
    "restore": links.restore_links,
    "measure": capacity.measure_capacity,
    "generate": datasets.generate_source,
    "change": datasets.change_source,
    "time-read": datasets.measure_read_time,
    "push": sender.push_source,
    "stream": sender.send_stream,
    "list-roots": roots.print_root_hosts,
    "read-stream": streams.start_readers,
    "sample": sampler.start_sampler,
    "record-trees": sampler.start_sampler,
    "series": series.run_series,
    "check": check.check_host,
    "summarize": summary.summarize_run,
    "tabulate": phase_table.print_phase_tables,
}
_TIMEOUTS_S = {
    "start": 15,
    "generate": 300,
    "change": 300,
    "push": 480,
    "stream": 480,
    "read-stream": 900,
    "sample": 900,
    "record-trees": 900,
    "check": 180,
}


def _add_host_options(parsers: Parsers) -> None:
    add_option = parsers["configure"].add_argument
    add_option("--hosts", type=Path, required=True, help="file with HOST SITE RACK [RECEIVER_COUNT] on each line")
    add_option("--host", required=True, help="this host's name, or its index from 0")
    add_option("--receivers", type=parse_count, default=1, help="default receiver count per host")
    add_option("--base-port", type=parse_count, default=7400)
    for option in ("--binary", "--key-directory", "--data-directory", "--output-directory"):
        add_option(option, type=Path, required=True)

    add_option = parsers["start"].add_argument
    add_option("--fanout", action="store_true", help="also run the fan-out daemon")
    add_option("--fanout-options", type=shlex.split, default=[], help="further options of treecast fanout")
    add_option("--loss-percent", type=float, default=0.1)
    add_option("--lossy-links", type=int, default=5)
    add_option("--lossy-link-percent", type=float, default=3)
    add_option("--seed", type=int, default=1)
    add_option("--readers", type=parse_count, help="the number of receivers that read-stream reads; default: all")
    add_option("--retention", default="1GB", help="--stream-retention of the other receivers; default: 1GB")

    parsers["stop"].add_argument("--kill", action="store_true", help="send SIGKILL, as in a crash")

    add_option = parsers["impair"].add_argument
    add_option("link", help="SITE, SITE/RACK or a receiver's name")
    add_option("rate", type=parse_rate)
    add_option("--after", type=parse_seconds, default=0, help="seconds added to --at")
    add_option("--duration", type=parse_seconds, help="seconds; default: until restore")


def _add_workload_options(parsers: Parsers) -> None:
    add_option = parsers["measure"].add_argument
    add_option("rates", type=parse_rate, nargs="+", help="the offered rate of each step")
    add_option("--duration", type=parse_seconds, default=3, help="seconds per step")
    add_option("--datagram-bytes", type=parse_count, default=1472)
    add_option("--disk-size", type=parse_size, default="256MB")

    add_option = parsers["generate"].add_argument
    add_option("size", type=parse_size)
    add_option("--seed", required=True)
    add_option("--files", type=parse_count, default=64)

    parsers["change"].add_argument("--percent", type=float, default=2)
    parsers["change"].add_argument("--seed", required=True)
    parsers["time-read"].add_argument("dataset", type=parse_name, help="the name of the run that first pushed it")
    for name in ("push", "sample", "check", "list-roots"):
        parsers[name].add_argument("--dataset", type=parse_name, help="the earlier run whose next version this is")

    parsers["stream"].add_argument("rate", type=parse_rate)
    parsers["stream"].add_argument("duration", type=parse_seconds, help="seconds")
    for name in ("push", "stream"):
        parsers[name].add_argument("--relay", action="store_true", help="do not use the fan-out daemon")
    for name in ("push", "stream", "sample", "record-trees"):
        parsers[name].add_argument("--interval", type=parse_seconds, default=1, help="seconds between status samples")
    parsers["series"].add_argument("schedule", type=Path, help="TOML file with a [[slot]] table for each run")


def _add_table_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("directory", type=Path)
    parser.add_argument("runs", type=parse_name, nargs="+", help="one column for each")
    limits = parser.add_mutually_exclusive_group()
    limits.add_argument("--limit", type=parse_name, metavar="RUN", help="the run whose time is the limit")
    limits.add_argument("--t1-rate", type=parse_rate, help="the limit is the first run's size at this rate")
    parser.add_argument("--last", type=parse_count, default=3, help="number of last hosts to explain")
    parser.add_argument("--plot", type=Path, help="an .svg or .png file; requires matplotlib")


def _add_summary_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("directories", type=Path, nargs="+")
    selectors = {"--faulted": "may be ejected", "--ejected": "must be ejected", "--subset": "are timed separately"}
    for option, meaning in selectors.items():
        parser.add_argument(option, nargs="+", action="extend", default=[], help=f"receivers that {meaning}")
    parser.add_argument("--t1-rate", type=parse_rate, help="the bottleneck rate")
    parser.add_argument("--max-stall", type=parse_seconds, default=10, help="seconds")
    parser.add_argument("--max-site-ingress", type=float, default=1.1, help="copies; add the site link's loss rate")
    parser.add_argument("--json", action="store_true")


def parse_arguments(words: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tools.fleet", description=__doc__)
    parser.add_argument("--work-directory", type=Path, default="~/.local/state/treecast-fleet")
    subparsers = parser.add_subparsers(dest="command", required=True)
    parsers = {name: subparsers.add_parser(name, help=handler.__doc__) for name, handler in _HANDLERS.items()}
    for name in ("measure", "push", "stream", "read-stream", "sample", "record-trees", "check", "summarize"):
        parsers[name].add_argument("run", type=parse_name, help="the run's name")
    parsers["list-roots"].add_argument("run", type=parse_name, help="the name of the running push or stream")
    for name in ("impair", "measure", "push", "stream", "series"):
        is_required = name in ("measure", "series")
        parsers[name].add_argument("--at", type=parse_seconds, default=0, required=is_required, help="Unix time")
    for name, timeout_s in _TIMEOUTS_S.items():
        parsers[name].add_argument("--timeout", type=parse_seconds, default=timeout_s, help=f"default: {timeout_s} s")
    _add_host_options(parsers)
    _add_workload_options(parsers)
    _add_summary_options(parsers["summarize"])
    _add_table_options(parsers["tabulate"])
    separator_index = words.index("--") if "--" in words else len(words)
    arguments = parser.parse_args(words[:separator_index])
    if "run" in arguments:
        arguments.dataset = vars(arguments).get("dataset") or arguments.run
    arguments.pass_through = words[separator_index:][1:]
    if arguments.pass_through and arguments.command not in ("start", "push", "stream"):
        parser.error(f"{arguments.command} takes no options after --")
    return arguments


def run_command(arguments: argparse.Namespace) -> int | None:
    handler = _HANDLERS[arguments.command]
    if arguments.command in ("summarize", "tabulate"):
        return handler(arguments)
    work_directory = arguments.work_directory.expanduser().absolute()
    if arguments.command == "configure":
        return handler(work_directory, arguments)
    return handler(settings.load_settings(work_directory), arguments)


if __name__ == "__main__":
    try:
        sys.exit(run_command(parse_arguments(sys.argv[1:])))
    except (FleetError, OSError, subprocess.SubprocessError) as error:
        sys.exit(str(error))
