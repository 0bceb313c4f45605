"""The schedule of a series: a TOML file with one [[slot]] table for each run. Top-level keys are defaults."""

import dataclasses
import enum
import re
import shlex
import tomllib
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from tools.fleet.faults import Fault, FaultKind
from tools.fleet.values import FleetError, Record, parse_count, parse_name, parse_rate, parse_seconds, parse_size

Parsers = dict[str, Callable[[Any], object]]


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
    stream_s: float = 0  # By default, the time of `size` at `rate`.
    command: str = ""
    time_pattern: re.Pattern[str] | None = None
    faults: list[Fault] = dataclasses.field(default_factory=list)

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


def _parse_fields(table: Record, parsers: Parsers) -> Record:
    fields: Record = {}
    for key, value in table.items():
        if key not in parsers:
            raise ValueError(f"unknown key {key}")
        try:
            fields[key] = parsers[key](value)
        except (ValueError, TypeError, AttributeError, re.error) as error:
            raise ValueError(f"invalid {key} {value!r}: {error}") from error
    return fields


def _require_keys(fields: Record, keys: Iterable[str]) -> None:
    for key in keys:
        if key not in fields:
            raise ValueError(f"{key} is missing")


def _parse_fault(table: Record) -> Fault:
    parsers: Parsers = {"kind": FaultKind, "target": str, "after_s": parse_seconds, "duration_s": parse_seconds}
    if table.get("kind") == FaultKind.IMPAIR.value:
        parsers["rate"] = parse_rate
    _require_keys(table, parsers)
    return Fault(**_parse_fields(table, parsers))


_PARSERS: Parsers = {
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
    "faults": lambda tables: list(map(_parse_fault, tables)),
}
_REQUIRED_KEYS = {SlotKind.PUSH: ["size"], SlotKind.STREAM: ["rate"], SlotKind.COMMAND: ["command"]}


def _parse_slot(table: Record, earlier_slots: list[Slot]) -> Slot:
    fields = _parse_fields(table, _PARSERS)
    _require_keys(fields, ["name", "kind", "run_s", *_REQUIRED_KEYS.get(fields.get("kind", SlotKind.NEXT_VERSION), [])])
    if fields["kind"] == SlotKind.STREAM and "stream_s" not in fields:
        _require_keys(fields, ["size"])
        fields["stream_s"] = fields["size"] * 8 / fields["rate"]
    slot = Slot(**fields)
    if any(slot.name == earlier.name for earlier in earlier_slots):
        raise ValueError(f"the name {slot.name} is not unique")
    if slot.kind == SlotKind.STREAM and slot.stream_s >= slot.run_s:
        raise ValueError(f"the stream takes {slot.stream_s:.0f} s, which run_s {slot.run_s} does not exceed")
    if any(fault.after_s + fault.duration_s > slot.run_s for fault in slot.faults):
        raise ValueError(f"a fault ends after run_s {slot.run_s}")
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
