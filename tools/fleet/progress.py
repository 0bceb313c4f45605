"""Reduces samples of the sender's status to a small series and each member's longest stall."""

from tools.fleet.values import Record

_SERIES_FIELDS = "elapsed_s sent_offset confirmed_offset rate_bps limit joined_count complete_count ejected_count"
_SERIES_COUNTERS = ("packets_received", "repair_bytes_sent")


class ProgressRecorder:
    """A stall lasts from the first sample with a confirmed offset to the first with another, or with a final state.

    Samples from before the first byte was sent start no stall. The error is at most one sampling interval.
    """

    def __init__(self) -> None:
        self.series: list[Record] = []
        self.longest_stalls_s: dict[str, float] = {}
        self.stall_ends_s: dict[str, float] = {}  # Of the longest stalls.
        self._last_changes: dict[str, tuple[int, float]] = {}

    def add_sample(self, status: Record) -> None:
        counters = {name: status["counters"].get(name, 0) for name in _SERIES_COUNTERS}
        self.series.append({name: status[name] for name in _SERIES_FIELDS.split()} | counters)
        if status["sent_offset"]:
            for member in status["members"]:
                self._update_member(member, status["elapsed_s"])

    def _update_member(self, member: Record, elapsed_s: float) -> None:
        name, offset = member["name"], member["confirmed_offset"]
        previous_offset, change_time = self._last_changes.get(name, (-1, elapsed_s))
        if elapsed_s - change_time > self.longest_stalls_s.get(name, 0):
            self.longest_stalls_s[name] = round(elapsed_s - change_time, 2)
            self.stall_ends_s[name] = round(elapsed_s, 1)
        if member["state"] in ("complete", "ejected"):
            self._last_changes.pop(name, None)
        elif offset != previous_offset:
            self._last_changes[name] = (offset, elapsed_s)
