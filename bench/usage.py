"""CPU time and peak memory of running processes."""

import contextlib
import os
import re
from pathlib import Path
from typing import cast

import psutil


def count_busy_cpus() -> float:
    """Returns the mean number of busy CPUs, among those that this process may use, since the previous call."""
    percentages = cast(list[float], psutil.cpu_percent(percpu=True))
    return sum(percentages[cpu] for cpu in os.sched_getaffinity(0)) / 100


class ProcessUsage:
    """Counts the CPU time of the process `pid` from construction on, and keeps the last sample after it exits."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.cpu_seconds = self._initial_cpu_seconds = 0.0
        self.peak_memory_bytes = 0
        self.take_sample()
        self._initial_cpu_seconds, self.cpu_seconds = self.cpu_seconds, 0.0

    def take_sample(self) -> None:
        with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError, ProcessLookupError):
            times = psutil.Process(self.pid).cpu_times()
            self.cpu_seconds = times.user + times.system - self._initial_cpu_seconds
            if match := re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{self.pid}/status").read_text()):
                self.peak_memory_bytes = int(match[1]) * 1024
