"""The two ends of a seeded stream, each run as its own process so that timestamps do not contend for one interpreter.

Both append (monotonic time, stream offset) records to a timeline file. tools.testbed.streams starts them.
"""

import argparse
import os
import struct
import sys
import time
from typing import BinaryIO

from tools.testbed.seeded_bytes import SeededBytes

TIMELINE_RECORD = struct.Struct("<dq")

_MAX_WRITE_BYTES = 64 * 1024
_MAX_READ_BYTES = 64 * 1024


def produce_stream(arguments: argparse.Namespace, timeline: BinaryIO) -> None:
    """Writes the stream to stdout on a fixed schedule. Each record holds a write's start time and its end offset."""
    content = SeededBytes(arguments.seed, arguments.start_offset)
    start_time = time.monotonic()
    for burst_offset in range(arguments.start_offset, arguments.end_offset, arguments.burst_bytes):
        burst_time = start_time + (burst_offset - arguments.start_offset) / arguments.bytes_per_s
        time.sleep(max(0, burst_time - time.monotonic()))
        burst_end = min(burst_offset + arguments.burst_bytes, arguments.end_offset)
        for offset in range(burst_offset, burst_end, _MAX_WRITE_BYTES):
            block = content.read(min(_MAX_WRITE_BYTES, burst_end - offset))
            timeline.write(TIMELINE_RECORD.pack(time.monotonic(), offset + len(block)))
            sys.stdout.buffer.write(block)
            sys.stdout.buffer.flush()


def check_stream(arguments: argparse.Namespace, timeline: BinaryIO) -> None:
    """Compares stdin with the stream as it arrives, and exits with code 1 at the first difference."""
    content = SeededBytes(arguments.seed, arguments.start_offset)
    offset = arguments.start_offset
    while block := os.read(sys.stdin.fileno(), _MAX_READ_BYTES):
        arrival_time = time.monotonic()
        if block != content.read(len(block)):
            sys.exit(f"the {len(block)} bytes at offset {offset} differ from the stream of seed {arguments.seed}")
        offset += len(block)
        timeline.write(TIMELINE_RECORD.pack(arrival_time, offset))


def main() -> None:
    roles = {"produce": produce_stream, "check": check_stream}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=roles)
    parser.add_argument("timeline_path")
    parser.add_argument("seed", type=int)
    parser.add_argument("start_offset", type=int)
    parser.add_argument("--end-offset", type=int)
    parser.add_argument("--bytes-per-s", type=float)
    parser.add_argument("--burst-bytes", type=int)
    arguments = parser.parse_args()
    with open(arguments.timeline_path, "ab", buffering=0) as timeline:
        roles[arguments.role](arguments, timeline)


if __name__ == "__main__":
    main()
