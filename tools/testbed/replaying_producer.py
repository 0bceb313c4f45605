"""A producer for `treecast stream --standby`: replays a seeded stream from $TREECAST_INPUT_OFFSET.

A JSON file, which ReplaySchedule writes, says how far the stream exists. The producers of all hosts share it.
"""

import json
import os
import sys
import time
from pathlib import Path

from tools.testbed.seeded_bytes import SeededBytes

_MAX_WRITE_BYTES = 256 * 1024
_POLL_INTERVAL_S = 0.005


class ReplaySchedule:
    """The stream has `offset` bytes at `time`, and then grows by `bytes_per_s` unless it has ended."""

    def __init__(self, path: Path, bytes_per_s: float = 0) -> None:
        self._path = path
        self._bytes_per_s = bytes_per_s
        self.set_offset(0)

    def get_command(self, seed: int) -> list[str]:
        return [sys.executable, "-m", "tools.testbed.replaying_producer", str(self._path), str(seed)]

    def set_offset(self, offset: int, is_end: bool = False) -> None:
        schedule = {"offset": offset, "time": time.monotonic(), "bytes_per_s": self._bytes_per_s, "is_end": is_end}
        self._path.with_suffix(".new").write_text(json.dumps(schedule))
        self._path.with_suffix(".new").rename(self._path)

    def end_stream(self) -> int:
        """Returns the end offset, which is beyond what any producer has written."""
        end_offset = _read_schedule(self._path)[0] + round(5 * self._bytes_per_s)
        self.set_offset(end_offset, is_end=True)
        return end_offset


def _read_schedule(path: Path) -> tuple[int, bool]:
    """Returns the stream's present size, and whether that is its end."""
    schedule = json.loads(path.read_text())
    growth = 0 if schedule["is_end"] else int((time.monotonic() - schedule["time"]) * schedule["bytes_per_s"])
    return schedule["offset"] + growth, schedule["is_end"]


def main() -> None:
    offset = int(os.environ["TREECAST_INPUT_OFFSET"])
    print(f"the producer starts at offset {offset}", file=sys.stderr, flush=True)
    content = SeededBytes(int(sys.argv[2]), offset)
    while True:
        size, is_end = _read_schedule(Path(sys.argv[1]))
        while offset < size:
            offset += sys.stdout.buffer.write(content.read(min(_MAX_WRITE_BYTES, size - offset)))
            sys.stdout.buffer.flush()
        if is_end:
            return
        time.sleep(_POLL_INTERVAL_S)


if __name__ == "__main__":
    main()
