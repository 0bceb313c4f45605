"""The schedule of a series: a TOML file with one [[slot]] table for each run. Top-level keys are defaults."""

import dataclasses
import enum
import re
import shlex
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tools.fleet.values import FleetError, Record, parse_count, parse_name, parse_rate, parse_seconds, parse_size


class SlotKind(enum.Enum):
    PUSH = "push"
    NEXT_VERSION = "next-version"
    STREAM = "stream"
    COMMAND = "command"


@dataclasses.dataclass(frozen=True)
class Slot:
    """A slot lasts setup_s + run_s + check_s on every host, however long the work takes."""

    name: str
    kind: SlotKind
    run_s: int
    setup_s: int = 12
    check_s: int = 20
    interval_s: float = 1
    relay: bool = False
    environment: dict[str, str] = dataclasses.field(default_factory=dict)
    start_options: list[str] = dataclasses.field(default_factory=list)
    receive_options: list[str] = dataclasses.field(default_factory=list)
    send_options: list[str] = dataclasses.field(default_factory=list)
    size: int = 0
    change_percent: float = 2
    rate: int = 0
    stream_s: float = 0
    command: str = ""
    time_pattern: re.Pattern[str] | None = None

    @property
    def duration_s(self) -> int:
        return self.setup_s + self.run_s + self.check_s


def _parse_flag(value: object) -> bool:
    if not isinstance(value, bool):
        raise ValueError("expected true or false")
    return value


def _parse_time_pattern(text: str) -> re.Pattern[str]:
    if (pattern := re.compile(text)).groups != 1:
        raise ValueError("expected one capture group")
    return pattern


_PARSERS: dict[str, Callable[[Any], object]] = {
    "name": parse_name,
    "kind": SlotKind,
    **dict.fromkeys(("run_s", "setup_s", "check_s"), parse_count),
    **dict.fromkeys(("interval_s", "stream_s", "change_percent"), parse_seconds),
    "relay": _parse_flag,
    "environment": lambda table: {name: str(value) for name, value in table.items()},
    **dict.fromkeys(("start_options", "receive_options", "send_options"), shlex.split),
    "size": parse_size,
    "rate": parse_rate,
    "command": str,
    "time_pattern": _parse_time_pattern,
}
_REQUIRED_KEYS = {SlotKind.PUSH: ["size"], SlotKind.STREAM: ["rate", "stream_s"], SlotKind.COMMAND: ["command"]}


def _parse_slot(table: Record, earlier_slots: list[Slot]) -> Slot:
    fields: Record = {}
    for key, value in table.items():
        if key not in _PARSERS:
            raise ValueError(f"unknown key {key}")
        try:
            fields[key] = _PARSERS[key](value)
        except (ValueError, TypeError, AttributeError, re.error) as error:
            raise ValueError(f"invalid {key} {value!r}: {error}") from error
    for key in ["name", "kind", "run_s", *_REQUIRED_KEYS.get(fields.get("kind", SlotKind.NEXT_VERSION), [])]:
        if key not in fields:
            raise ValueError(f"{key} is missing")
    slot = Slot(**fields)
    if any(slot.name == earlier.name for earlier in earlier_slots):
        raise ValueError(f"the name {slot.name} is not unique")
    if slot.kind == SlotKind.NEXT_VERSION:
        if not earlier_slots or earlier_slots[-1].kind not in (SlotKind.PUSH, SlotKind.NEXT_VERSION):
            raise ValueError("a next-version slot must follow a push or another next-version slot")
        return dataclasses.replace(slot, relay=earlier_slots[-1].relay)
    return slot


def read_schedule(path: Path) -> list[Slot]:
    try:
        defaults = tomllib.loads(path.read_text("utf-8-sig"))
    except ValueError as error:
        raise FleetError(f"{path}: {error}") from error
    tables = defaults.pop("slot", None)
    if not isinstance(tables, list) or not tables or not all(isinstance(table, dict) for table in tables):
        raise FleetError(f"{path}: expected at least one [[slot]] table")
    slots: list[Slot] = []
    for number, table in enumerate(tables, 1):
        try:
            slots.append(_parse_slot(defaults | table, slots))
        except ValueError as error:
            raise FleetError(f"{path}: slot {number}: {error}") from error
    return slots
