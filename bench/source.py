"""Measures the sender's side of a push: its CPU time, memory and reads, and the times of the first data and verdict.

One receiver listens on loopback, and all files are in --work-directory. Each copy is compared with the source. Prints
one line for each push.
"""

import argparse
import contextlib
import os
import secrets
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from bench import nightly_data
from bench.arguments import parse_size
from bench.cases import GB, MB
from bench.drivers.treecast import DATASET_NAME
from bench.usage import ProcessUsage
from tools.testbed.cluster import Cluster
from tools.testbed.datasets import write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.spec import ClusterSpec, DataPath

RESUMED_FRACTION = 0.8
TIMEOUT_SECONDS = 900


@dataclass(frozen=True)
class Settings:
    commands: list[list[str]]  # A binary, and further options of its sender.
    size_bytes: int
    file_count: int
    run_count: int
    work_directory: Path


def create_clusters(settings: Settings) -> Iterator[tuple[str, Cluster]]:
    """Yields a running cluster and its label for each run of each command, alternately."""
    for binary, *options in settings.commands * settings.run_count:
        os.environ["TREECAST_BINARY"] = binary
        spec = ClusterSpec(1, DataPath.LOOPBACK, sender_options=tuple(options))
        with Cluster(spec, settings.work_directory) as cluster:
            cluster.start_receivers()
            yield " ".join([binary, *options]), cluster


def measure_push(label: str, cluster: Cluster, source: Path) -> None:
    sender = cluster.start_send(source, DATASET_NAME)
    usage = ProcessUsage(sender.pid)
    first_data_seconds = None
    read_bytes = 0

    def sample_until_exit() -> bool:
        nonlocal first_data_seconds, read_bytes
        usage.take_sample()
        with contextlib.suppress(OSError):
            read_bytes = int(Path(f"/proc/{sender.pid}/io").read_text().split()[1])  # The field rchar.
        if first_data_seconds is None and sender.get_status().get("counters", {}).get("data_bytes_sent"):
            first_data_seconds = time.monotonic() - sender.start_time
        return not sender.is_running()

    wait_until(sample_until_exit, "the sender exits", TIMEOUT_SECONDS)
    exit_seconds = time.monotonic() - sender.start_time
    report = sender.wait_for_report()
    nightly_data.check_copy(source, cluster.receivers[0].get_current_directory(DATASET_NAME))
    print(
        f"{label}: first data {first_data_seconds or exit_seconds:.2f} s, verdict {report['duration_s']:.2f} s, "
        f"exit {exit_seconds:.2f} s, CPU {usage.cpu_seconds:.1f} s = "
        f"{usage.cpu_seconds * GB / report['bytes']:.2f} s/GB, "
        f"read {read_bytes / report['bytes']:.2f} x, memory {usage.peak_memory_bytes / MB:.0f} MB",
        flush=True,
    )


def measure_large_file(source: Path, settings: Settings) -> None:
    write_seeded_file(source / "file", settings.size_bytes, secrets.randbits(48))
    for label, cluster in create_clusters(settings):
        measure_push(f"{label}: large file", cluster, source)


def measure_resume(source: Path, settings: Settings) -> None:
    nightly_data.generate_large_dataset(source, settings.size_bytes, secrets.randbits(48))
    for label, cluster in create_clusters(settings):
        sender = cluster.start_send(source, DATASET_NAME)
        wait_until(
            lambda: sender.get_status().get("sent_offset", 0) >= RESUMED_FRACTION * settings.size_bytes,
            "most of the source is sent",
            TIMEOUT_SECONDS,
        )
        sender.kill()
        measure_push(f"{label}: resume", cluster, source)


def measure_many_files(source: Path, settings: Settings) -> None:
    nightly_data.generate_small_files(source, settings.file_count, secrets.randbits(48))
    for label, cluster in create_clusters(settings):
        measure_push(f"{label}: new files", cluster, source)
        measure_push(f"{label}: unchanged files", cluster, source)


CASES: dict[str, Callable[[Path, Settings], None]] = {
    "large-file": measure_large_file,
    "resume": measure_resume,
    "many-files": measure_many_files,
}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.source", description=__doc__)
    parser.add_argument("--case", action="append", choices=CASES, help="repeatable (default: all)")
    parser.add_argument("--binary", action="append", help="a path and options of `send`; repeat it to alternate")
    parser.add_argument("--size", type=parse_size, default=4 * GB, help="of large-file and resume (default: 4GB)")
    parser.add_argument("--files", type=int, default=200_000, help="of many-files (default: 200000)")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--work-directory", type=Path, default=Path("/dev/shm"))
    arguments = parser.parse_args()
    commands = [command.split() for command in arguments.binary or [str(get_binary_path())]]
    settings = Settings(commands, arguments.size, arguments.files, arguments.runs, arguments.work_directory)
    for name in arguments.case or CASES:
        with tempfile.TemporaryDirectory(dir=settings.work_directory) as directory:
            os.chmod(directory, 0o755)
            CASES[name](Path(directory) / "source", settings)


if __name__ == "__main__":
    main()
