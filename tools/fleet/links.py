"""The fan-out daemon's link configuration: seeded loss, and a schedule of rate limits.

Run as a program, it is the timer that rewrites the configuration at each scheduled time and then exits.
"""

import argparse
import math
import random
import sys
import time
from collections import defaultdict
from pathlib import Path

from tools.fleet.processes import Daemon, build_module_command, stop_daemons
from tools.fleet.settings import Settings, load_settings
from tools.fleet.values import FleetError, Record, read_record, replace_file, write_record

LINKS_FILE = "links.toml"
STATISTICS_FILE = "fanout-statistics.json"
_PLAN_FILE = "link-plan.json"


def _write_links(settings: Settings, plan: Record, unix_time: float) -> None:
    tables: dict[str, dict[str, str]] = defaultdict(dict)
    tables["defaults.receiver"]["loss"] = f"{plan['loss_percent']:f}%"
    names = [name for host in settings.hosts for name in host.list_receivers()]
    for name in random.Random(plan["seed"]).sample(names, min(plan["lossy_links"], len(names))):
        tables[f'receiver."{name}"']["loss"] = f"{plan['lossy_link_percent']:f}%"
    for limit in plan.get("limits", []):
        if limit["start_time"] <= unix_time < (limit["end_time"] or math.inf):
            tables[limit["table"]]["rate"] = f"{math.ceil(limit['rate_bps'] / 1000)}kbit"
    lines = []
    for table, values in tables.items():
        lines += [f"[{table}.down]\n", *(f'{key} = "{value}"\n' for key, value in values.items())]
    replace_file(settings.run_directory / LINKS_FILE, "".join(lines))


def _list_change_times(plan: Record, after_time: float) -> list[float]:
    times = {limit[key] for limit in plan.get("limits", []) for key in ("start_time", "end_time")}
    return sorted(change_time for change_time in times if change_time and change_time > after_time)


def update_link_plan(settings: Settings, changes: Record) -> None:
    """Stores `changes`, writes the current configuration, and restarts the timer if a change is still scheduled."""
    timer = Daemon(settings, "timer")
    stop_daemons([timer], force=True)
    plan = read_record(settings.run_directory / _PLAN_FILE) | changes
    write_record(settings.run_directory / _PLAN_FILE, plan)
    now = time.time()
    _write_links(settings, plan, now)
    if _list_change_times(plan, now):
        timer.start(build_module_command(settings, __name__, now))


def _find_link_table(settings: Settings, link: str) -> str:
    for host in settings.hosts:
        links = {"site": [host.site], "rack": [f"{host.site}/{host.rack}"], "receiver": host.list_receivers()}
        for kind, names in links.items():
            if link in names:
                return f'{kind}."{link}"'
    raise FleetError(f"the link {link!r} is not a SITE, SITE/RACK or receiver of the roster")


def impair_link(settings: Settings, arguments: argparse.Namespace) -> None:
    """Limits the rate of group packets towards a site, rack or receiver."""
    if not (plan := read_record(settings.run_directory / _PLAN_FILE)):
        raise FleetError("impair requires start --fanout")
    start_time = (arguments.at or time.time()) + arguments.after
    limit = {
        "table": _find_link_table(settings, arguments.link),
        "rate_bps": arguments.rate,
        "start_time": start_time,
        "end_time": arguments.duration and start_time + arguments.duration,
    }
    update_link_plan(settings, {"limits": [*plan.get("limits", []), limit]})


def restore_links(settings: Settings, _: argparse.Namespace) -> None:
    """Removes every active and scheduled rate limit."""
    if (settings.run_directory / _PLAN_FILE).exists():
        update_link_plan(settings, {"limits": []})


def _run_timer(settings: Settings, after_time: float) -> None:
    plan = read_record(settings.run_directory / _PLAN_FILE)
    for change_time in _list_change_times(plan, after_time):
        time.sleep(max(0, change_time - time.time()))
        _write_links(settings, plan, change_time)


if __name__ == "__main__":
    _run_timer(load_settings(Path(sys.argv[1])), float(sys.argv[2]))
