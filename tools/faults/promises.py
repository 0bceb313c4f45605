"""Checks of a record and a report against the promises. Each find function yields its violations as text."""

import bisect
import itertools
from collections.abc import Iterable, Iterator

from tools.faults.record import MemberRecord
from tools.testbed.nodes import JsonObject

_EXIT_CODES = {"delivered": 0, "failed": 1, "delivered_with_ejections": 3}


def find_unfounded_confirmations(record: MemberRecord) -> Iterator[str]:
    """P3: the sender confirms and releases only what the member, asked afterwards, has at some time held durably."""
    query_times = [sample.time for sample in record.reported]
    highest_offsets: list[int] = list(itertools.accumulate((sample.durable_offset for sample in record.reported), max))
    has_completed = list(itertools.accumulate((sample.state == "complete" for sample in record.reported), max))
    for sample in record.confirmed:
        index = bisect.bisect_left(query_times, sample.time)
        if index == len(query_times) or sample.state == "ejected":
            continue
        if sample.confirmed_offset > highest_offsets[index]:
            yield f"P3: the sender confirmed offset {sample.confirmed_offset}, above durable {highest_offsets[index]}"
        if sample.released_offset > highest_offsets[index]:
            yield f"P3: the sender released offset {sample.released_offset}, above durable {highest_offsets[index]}"
        if sample.state == "complete" and not has_completed[index]:
            yield "P3: the sender counted the member as complete before the member did"


def find_lost_durable_data(record: MemberRecord) -> Iterator[str]:
    """P4: on an intact disk, the durable offset never falls while a process runs, and its end leaves it stored."""
    samples = [sample for sample in record.reported if sample.time < record.first_disk_fault_time]
    highest_offset = 0
    for previous, sample in itertools.pairwise(samples):
        highest_offset = max(highest_offset, previous.durable_offset)
        if sample.is_stored_state and sample.durable_offset < highest_offset:
            yield f"P4: the stored offset is {sample.durable_offset}, below the reported {highest_offset}"
        elif sample.incarnation == previous.incarnation and sample.durable_offset < previous.durable_offset:
            yield f"P4: the durable offset fell from {previous.durable_offset} to {sample.durable_offset}"


def find_report_errors(report: JsonObject, exit_code: int, roster_names: Iterable[str]) -> Iterator[str]:
    """P3: the report lists each roster name once, and its result and the exit code follow from those lists."""
    ejected_names = [entry["name"] for entry in report["ejected"]]
    late_names = [entry["name"] for entry in report.get("joined_late", [])]
    if sorted(report["delivered"] + report["unconfirmed"] + ejected_names + late_names) != sorted(roster_names):
        yield "P3: delivered, joined_late, ejected and unconfirmed are not a partition of the roster"
    if exit_code != _EXIT_CODES[report["result"]]:
        yield f"P3: the exit code is {exit_code} for the result {report['result']}"
    if report["result"] != "failed":
        if report["unconfirmed"] or not report["delivered"]:
            yield f"P3: delivery was declared to {report['delivered']}, with {report['unconfirmed']} unconfirmed"
        if bool(ejected_names + late_names) != (report["result"] == "delivered_with_ejections"):
            yield f"P3: the result is {report['result']}, with the ejections {ejected_names}"


def measure_longest_stall(record: MemberRecord) -> float:
    """P6: returns the longest time for which the durable or the confirmed offset stood still with data outstanding.

    The measurement starts when the member first reports the transfer.
    """
    if not record.reported:
        return 0.0
    durable = [(sample.time, sample.durable_offset) for sample in record.reported]
    confirmed = [(sample.time, sample.confirmed_offset) for sample in record.confirmed if sample.time >= durable[0][0]]
    return max(itertools.chain(_measure_stalls(durable, record), _measure_stalls(confirmed, record)), default=0.0)


def _measure_stalls(series: list[tuple[float, int]], record: MemberRecord) -> Iterator[float]:
    available_offsets = list(itertools.accumulate((sample.available_offset for sample in record.confirmed), max))
    advance_time, highest_offset = series[0] if series else (0.0, 0)
    for sample_time, offset in series:
        first_outstanding_index = bisect.bisect_right(available_offsets, highest_offset)
        if first_outstanding_index < len(available_offsets):
            yield max(0.0, sample_time - max(advance_time, record.confirmed[first_outstanding_index].time))
        if offset > highest_offset:
            advance_time, highest_offset = sample_time, offset
