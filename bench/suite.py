"""Runs several cases at once, each on its own CPUs. Options not listed here are passed to bench.compare."""

import argparse
import os
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import psutil

from bench.arguments import DEFAULT_OUTPUT_DIRECTORY, parse_cpus
from bench.cases import Case
from bench.compare import ALL_CASES

USABLE_MEMORY_FRACTION = 0.85


@dataclass(frozen=True)
class Job:
    name: str
    cpus: list[int]
    process: "subprocess.Popen[bytes]"


def allocate_cpus(case: Case, jobs: list[Job], cpus: list[int], memory_bytes: float) -> list[int]:
    """Returns the CPUs for `case`, or [] if `jobs` hold the CPUs, the memory or the disk that it needs."""
    free_cpus = [cpu for cpu in cpus if not any(cpu in job.cpus for job in jobs)]
    cases = [case, *(ALL_CASES[job.name] for job in jobs)]
    fits = (
        len(free_cpus) >= case.cpu_count
        and sum(other.tmpfs_bytes for other in cases) <= memory_bytes
        and sum(other.stores_on_disk for other in cases) <= 1
    )
    return free_cpus[:case.cpu_count] if fits or not jobs else []


def start_job(name: str, cpus: list[int], output_directory: Path, options: list[str]) -> Job:
    command = [sys.executable, "-m", "bench.compare", name, "--cpus", ",".join(map(str, cpus)), *options]
    with (output_directory / f"{name}.log").open("wb") as log:
        command += ["--output-directory", str(output_directory)]
        return Job(name, cpus, subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True))


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m bench.suite", description=__doc__, allow_abbrev=False)
    parser.add_argument("--cases", nargs="+", choices=ALL_CASES, default=list(ALL_CASES), metavar="CASE")
    parser.add_argument("--cpus", type=parse_cpus, default=sorted(os.sched_getaffinity(0)), help="such as 0-15")
    parser.add_argument("--output-directory", type=Path, default=DEFAULT_OUTPUT_DIRECTORY)
    arguments, options = parser.parse_known_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    memory_bytes = psutil.virtual_memory().available * USABLE_MEMORY_FRACTION
    pending_names: list[str] = arguments.cases
    jobs: list[Job] = []
    has_failure = False
    start_time = time.monotonic()
    try:
        while pending_names or jobs:
            for name in list(pending_names):
                if cpus := allocate_cpus(ALL_CASES[name], jobs, arguments.cpus, memory_bytes):
                    jobs.append(start_job(name, cpus, arguments.output_directory, options))
                    pending_names.remove(name)
            time.sleep(1)
            for job in [job for job in jobs if job.process.poll() is not None]:
                print(f"{time.monotonic() - start_time:5.0f} s: {job.name} exit code {job.process.poll()}", flush=True)
                has_failure |= job.process.returncode != 0
                jobs.remove(job)
    finally:
        for job in jobs:
            job.process.terminate()
            job.process.wait()
    return int(has_failure)


if __name__ == "__main__":
    sys.exit(main())
