"""Parsers for command-line values that the benchmark commands share."""

from pathlib import Path

import humanfriendly

DEFAULT_OUTPUT_DIRECTORY = Path("build/bench-results")


def parse_rate(text: str) -> int:
    """Converts a rate such as 100mbit to bit/s."""
    return parse_size(text.removesuffix("it"))


def parse_size(text: str) -> int:
    """Converts a size such as 250MB or 64MiB to bytes."""
    try:
        return int(humanfriendly.parse_size(text))
    except humanfriendly.InvalidSize as error:
        raise ValueError(text) from error


def parse_fraction(text: str) -> float:
    """Converts 1% or 0.01 to 0.01."""
    fraction = float(text.removesuffix("%")) / (100 if text.endswith("%") else 1)
    if not 0 <= fraction < 1:
        raise ValueError(text)
    return fraction


def parse_cpus(text: str) -> list[int]:
    """Converts a CPU list such as 0-3,8 to CPU numbers."""
    ranges = [part.split("-") for part in text.split(",")]
    return [cpu for bounds in ranges for cpu in range(int(bounds[0]), int(bounds[-1]) + 1)]
