"""A seeded stream's producer and checking readers, and the latency and stalls between them."""

import bisect
import math
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from tools.testbed.cluster import Cluster
from tools.testbed.nodes import Receiver
from tools.testbed.processes import Argument
from tools.testbed.stream_endpoint import TIMELINE_RECORD


@dataclass(frozen=True)
class StreamSpec:
    name: str
    seed: int
    total_bytes: int
    bits_per_s: float = math.inf
    burst_bytes: int = 64 * 1024  # The producer writes this much at once, then sleeps to keep the mean rate.


class TimelineEntry(NamedTuple):
    time: float  # time.monotonic()
    offset: int


class _Endpoint:
    def __init__(self, cluster: Cluster, role: str, stream: StreamSpec, start_offset: int) -> None:
        self._start_offset = start_offset
        self._path: Path = cluster.directory / f"{len(list(cluster.directory.glob('*.timeline')))}.timeline"
        self._path.touch()
        self._command: list[Argument] = [sys.executable, "-m", "tools.testbed.stream_endpoint", role, self._path]
        self._command += [stream.seed, start_offset]

    def read_timeline(self, first_index: int = 0) -> list[TimelineEntry]:
        with self._path.open("rb") as file:
            file.seek(first_index * TIMELINE_RECORD.size)
            records = file.read((self._count_entries() - first_index) * TIMELINE_RECORD.size)
        return [TimelineEntry(*record) for record in TIMELINE_RECORD.iter_unpack(records)]

    def get_offset(self) -> int:
        """Returns the stream offset that this endpoint has reached."""
        entry_count = self._count_entries()
        return self.read_timeline(entry_count - 1)[-1].offset if entry_count else self._start_offset

    def _count_entries(self) -> int:
        return self._path.stat().st_size // TIMELINE_RECORD.size


class StreamProducer(_Endpoint):
    """Pipes `stream`, from `start_offset` on, into a new `treecast stream` process with `options`."""

    def __init__(self, cluster: Cluster, stream: StreamSpec, *options: Argument, start_offset: int = 0) -> None:
        super().__init__(cluster, "produce", stream, start_offset)
        self._command += ["--end-offset", stream.total_bytes, "--bytes-per-s", stream.bits_per_s / 8]
        self._command += ["--burst-bytes", stream.burst_bytes]
        self.process = cluster.start_process("producer", self._command, pipe_stdout=True)
        self.sender = cluster.start_sender(stream.name, ["stream", stream.name, *options], self.process.stdout_pipe)


class StreamReader(_Endpoint):
    """Runs `treecast tail` on `receiver` and compares its output with `stream` as it arrives."""

    def __init__(
        self, cluster: Cluster, receiver: Receiver, stream: StreamSpec, start_offset: int = 0, *options: Argument
    ) -> None:
        super().__init__(cluster, "check", stream, start_offset)
        self.receiver = receiver
        self._stream = stream
        self.tail = cluster.start_tail(receiver, stream.name, "--from-offset", start_offset, *options)
        self._checker = cluster.start_process(f"checker-{receiver.name}", self._command, stdin=self.tail.stdout_pipe)

    def wait_for_exit(self, timeout_s: float = 300) -> int:
        """Returns the exit code of `tail`. Raises RuntimeError for a wrong byte, or for code 0 before the end."""
        exit_code = self.tail.wait_for_exit(timeout_s)
        if self._checker.wait_for_exit() != 0:
            raise RuntimeError(f"{self.receiver.name} delivered wrong data: {self._checker.describe_log()}")
        if exit_code == 0 and self.get_offset() != self._stream.total_bytes:
            raise RuntimeError(
                f"tail on {self.receiver.name} reported a normal end at offset {self.get_offset()}, "
                f"expected {self._stream.total_bytes}"
            )
        return exit_code

    def wait_for_end(self, timeout_s: float = 300) -> None:
        """Raises RuntimeError unless the reader gets the rest of the stream, unchanged, and a normal end."""
        if exit_code := self.wait_for_exit(timeout_s):
            raise RuntimeError(f"exit code is {exit_code} at offset {self.get_offset()}: {self.tail.describe_log()}")


def measure_latencies(
    producer: StreamProducer, readers: list[StreamReader], start_time: float = 0, end_time: float = math.inf
) -> dict[str, float]:
    """Returns percentiles, over the producer's writes, of the time until the slowest reader had the written bytes.

    Only the writes from `start_time` to `end_time` count. Every reader must have reached the producer's offset.
    """
    writes = [write for write in producer.read_timeline() if start_time <= write.time <= end_time]
    latencies = [0.0] * len(writes)
    for reader in readers:
        times, offsets = zip(*reader.read_timeline())
        for index, write in enumerate(writes):
            latencies[index] = max(latencies[index], times[bisect.bisect_left(offsets, write.offset)] - write.time)
    latencies.sort()
    ranks = {"latency_p50_s": 0.5, "latency_p99_s": 0.99, "latency_max_s": 1.0}
    return {name: latencies[math.ceil(rank * len(latencies)) - 1] for name, rank in ranks.items()}


def measure_longest_stall(producer: StreamProducer, reader: StreamReader) -> float:
    """Returns the longest time, after its first output, for which `reader` got nothing while data was outstanding."""
    write_times, write_offsets = zip(*producer.read_timeline())
    reads = reader.read_timeline()
    stalls = (
        read.time - max(previous.time, write_times[bisect.bisect_right(write_offsets, previous.offset)])
        for previous, read in zip(reads, reads[1:])
    )
    return float(max(stalls, default=0.0))
