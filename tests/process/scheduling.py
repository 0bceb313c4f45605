"""The order in which the tests start."""

import collections
from pathlib import Path

DURATIONS_PATH = Path(__file__).with_name("durations.txt")
DEFAULT_DURATION_S = 10
SLOW_DURATION_S = 120


def read_durations():
    """Returns the seconds by test name. tools/update_durations.py writes the file."""
    rows = (line.rsplit(" ", 2) for line in DURATIONS_PATH.read_text().splitlines())
    return {name: float(seconds) for name, _, seconds in rows}


def get_test_name(item):
    return f"{item.path.stem}::{item.name}"


def get_work_unit(item):
    """One worker runs all tests of an xdist_group."""
    group = item.get_closest_marker("xdist_group")
    return group.args[0] if group else get_test_name(item)


def sort_longest_first(items):
    durations = read_durations()
    unit_durations = collections.Counter()
    for item in items:
        estimate = SLOW_DURATION_S if item.get_closest_marker("slow") else DEFAULT_DURATION_S
        unit_durations[get_work_unit(item)] += durations.get(get_test_name(item), estimate)
    items.sort(key=lambda item: -unit_durations[get_work_unit(item)])
