"""Command-line values, times, JSON records and percentiles."""

import json
import math
import re
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Record = dict[str, Any]

_MULTIPLIERS = {"": 1, "k": 10**3, "m": 10**6, "g": 10**9}


class FleetError(Exception):
    """A failure that the command reports in one line, with exit code 1."""


def _parse_quantity(text: str, unit: str) -> int:
    match = re.fullmatch(rf"([0-9.]+)([kmg]?){unit}", text.lower())
    if not match or (quantity := round(float(match[1]) * _MULTIPLIERS[match[2]])) == 0:
        raise ValueError(text)
    return quantity


def parse_rate(text: str) -> int:
    """Converts a positive rate such as 200mbit to bit/s."""
    return _parse_quantity(text, "bit")


def parse_size(text: str) -> int:
    """Converts a positive decimal size such as 1.5GB to bytes."""
    return _parse_quantity(text, "b")


def parse_count(text: str) -> int:
    if int(text) < 1:
        raise ValueError(f"the count {text} is not positive")
    return int(text)


def parse_seconds(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise ValueError(text)
    return float(text)


def parse_name(text: str) -> str:
    """Accepts a name that needs no escaping in a roster, a TOML string or a path."""
    if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,59}", text):
        raise ValueError(f"the name {text!r} is not 1 to 60 characters of A-Z a-z 0-9 . _ -")
    return text


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def replace_file(path: Path, text: str) -> None:
    """Writes `path` by renaming, so that no reader sees partial content."""
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_name(path.name + ".tmp")
    temporary_path.write_text(text)
    temporary_path.replace(path)


def write_record(path: Path, record: Record) -> None:
    replace_file(path, json.dumps(record, separators=(",", ":")))


def read_record(path: Path) -> Record:
    """Returns an empty record if `path` does not exist."""
    return dict(json.loads(path.read_bytes())) if path.exists() else {}


def load_records(directories: list[Path], run_name: str, suffix: str) -> dict[str, Record]:
    """Maps host names to records. A record in a later directory replaces the same host's in an earlier one."""
    paths = [path for directory in directories for path in sorted(directory.rglob(f"{run_name}/*{suffix}"))]
    return {path.name.removesuffix(suffix): read_record(path) for path in paths}


def select_percentile(ordered: list[float], fraction: float) -> float:
    """Returns the nearest-rank percentile of the ascending values `ordered`."""
    return ordered[math.ceil(fraction * len(ordered)) - 1]


def compute_percentiles(values: Iterable[float]) -> dict[str, float]:
    """Returns the nearest-rank p50, p99 and maximum, or an empty dictionary without `values`."""
    ordered = sorted(values)
    fractions = {"p50": 0.5, "p99": 0.99, "max": 1.0} if ordered else {}
    return {name: round(select_percentile(ordered, fraction), 3) for name, fraction in fractions.items()}
