"""Divides a run's time by what one shaped link carried. docs/benchmarking.md defines the parts."""

import bisect
import json
import statistics
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from tools.testbed.namespaces import Namespace
from tools.testbed.spec import PACKET_PAYLOAD_BYTES

PARTS = ("start", "ramp", "data", "headers", "lost", "other", "idle", "tail")
SAMPLE_SECONDS = 0.01
WINDOW_SAMPLE_COUNT = 10
START_BYTES = 100_000  # More than the roster, the admission and the MTU probes of a benchmark.
STEADY_FRACTION = 0.9
ETHERNET_FRAME_BYTES = 1514
HEADER_FRACTION = ETHERNET_FRAME_BYTES / PACKET_PAYLOAD_BYTES - 1


class Sample(NamedTuple):
    seconds: float
    byte_count: int


class ShaperSampler:
    """Samples the byte counter of the shaper of `device`, which includes the headers of every packet of a batch."""

    def __init__(self, namespace: Namespace, device: str) -> None:
        command = namespace.wrap_command(["tc", "-json", "-stats", "-batch", "-"])
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self._device = device
        self._samples = [self._take_sample()]
        self._stop_event = threading.Event()
        self._sampling = ThreadPoolExecutor(1).submit(self._sample_until_stopped)

    def stop(self) -> None:
        self._stop_event.set()
        with self._process:
            self._sampling.result()

    def get_samples(self, start_time: float, total_seconds: float) -> list[Sample]:
        """Returns samples from 0 to `total_seconds`, counted from the monotonic `start_time`."""
        initial_count = self._samples[0].byte_count
        samples = [Sample(0, 0)]
        for sample_time, byte_count in self._samples:
            if 0 < sample_time - start_time < total_seconds:
                samples.append(Sample(sample_time - start_time, byte_count - initial_count))
        return [*samples, Sample(total_seconds, samples[-1].byte_count)]

    def _take_sample(self) -> Sample:
        assert self._process.stdout
        print(f"qdisc show dev {self._device}", file=self._process.stdin, flush=True)
        byte_count = json.loads(self._process.stdout.readline())[0]["bytes"]
        return Sample(time.monotonic(), byte_count)

    def _sample_until_stopped(self) -> None:
        while not self._stop_event.wait(SAMPLE_SECONDS):
            self._samples.append(self._take_sample())


def _find_steady_period(samples: list[Sample]) -> tuple[Sample, Sample]:
    """Returns the end of the first window with STEADY_FRACTION of the median rate, and the start of the last."""
    windows = list(zip(samples, samples[WINDOW_SAMPLE_COUNT:]))
    if not windows:
        return samples[-1], samples[-1]
    rates = [(end.byte_count - start.byte_count) / (end.seconds - start.seconds) for start, end in windows]
    threshold = STEADY_FRACTION * statistics.median(rates)
    steady_windows = [window for window, rate in zip(windows, rates) if rate >= threshold]
    return steady_windows[0][1], max(steady_windows[0][1], steady_windows[-1][0])


def compute_breakdown(samples: list[Sample], rate: int, size_bytes: int, loss: float) -> dict[str, float]:
    """Returns the seconds of each of PARTS on a link of `rate` bit/s. Their sum is the time of the last sample."""
    seconds_per_byte = 8 / rate
    start_index = bisect.bisect(samples, START_BYTES, key=lambda sample: sample.byte_count) - 1
    boundaries = [samples[0], samples[start_index], *_find_steady_period(samples[start_index:]), samples[-1]]
    start, ramp, idle, tail = (
        later.seconds - earlier.seconds - (later.byte_count - earlier.byte_count) * seconds_per_byte
        for earlier, later in zip(boundaries, boundaries[1:])
    )
    busy = samples[-1].byte_count * seconds_per_byte
    data = size_bytes * seconds_per_byte
    headers, lost = data * HEADER_FRACTION, busy * loss
    return dict(zip(PARTS, (start, ramp, data, headers, lost, busy - data - headers - lost, idle, tail)))
