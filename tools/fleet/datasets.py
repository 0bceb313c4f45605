"""The seeded source dataset, and the digests of its copies."""

import argparse
import hashlib
import json
import os
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.fleet.settings import Settings
from tools.fleet.values import FleetError, read_record, write_record
from tools.testbed.hashing import hash_files

SOURCE_DIRECTORY = "source"
SOURCE_DIGESTS_FILE = "source-digests.json"

_BLOCK_BYTES = 1 << 20
_PARETO_SHAPE = 0.7


def combine_digests(digests: dict[str, str]) -> str:
    """Returns one digest that covers every path and file digest."""
    return hashlib.sha256(json.dumps(digests, sort_keys=True).encode()).hexdigest()


def measure_source_size(settings: Settings) -> int:
    """Returns 0 if there is no source."""
    paths = read_record(settings.run_directory / SOURCE_DIGESTS_FILE)
    return sum((settings.run_directory / SOURCE_DIRECTORY / path).stat().st_size for path in paths)


def _write_file(path: Path, size: int, generator: random.Random) -> None:
    with path.open("wb") as file:
        while remaining_bytes := size - file.tell():
            file.write(generator.randbytes(min(_BLOCK_BYTES, remaining_bytes)))
        file.flush()
        os.fsync(file.fileno())  # Write-back must not compete with the push.


def generate_source(settings: Settings, arguments: argparse.Namespace) -> None:
    """Replaces the source with incompressible files of Pareto-distributed sizes, and stores their digests."""
    directory = settings.run_directory / SOURCE_DIRECTORY
    digests_path = settings.run_directory / SOURCE_DIGESTS_FILE
    digests_path.unlink(missing_ok=True)
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    generator = random.Random(arguments.seed)
    weights = [generator.paretovariate(_PARETO_SHAPE) for _ in range(arguments.files)]
    total_weight = sum(weights)
    sizes = [int(arguments.size * weight / total_weight) for weight in weights[1:]]
    for index, size in enumerate([arguments.size - sum(sizes), *sizes]):
        _write_file(directory / f"{index:05}.bin", size, generator)
    write_record(digests_path, hash_files(directory, time.monotonic() + arguments.timeout))


def change_source(settings: Settings, arguments: argparse.Namespace) -> None:
    """Rewrites random whole files of the source, as many as fit into --percent of its size."""
    directory = settings.run_directory / SOURCE_DIRECTORY
    generator = random.Random(f"change/{arguments.seed}")
    sizes = {path: path.stat().st_size for path in sorted(directory.iterdir())}
    total_bytes, changed_bytes = sum(sizes.values()), 0
    for path in generator.sample(list(sizes), len(sizes)):
        if changed_bytes + sizes[path] <= total_bytes * arguments.percent / 100:
            _write_file(path, sizes[path], generator)
            changed_bytes += sizes[path]
    digests = hash_files(directory, time.monotonic() + arguments.timeout)
    write_record(settings.run_directory / SOURCE_DIGESTS_FILE, digests)
    print(f"changed {changed_bytes} of {total_bytes} bytes")


def _evict_files(paths: list[Path]) -> None:
    for path in paths:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _hash_file(path: Path) -> None:
    with path.open("rb") as file:
        hashlib.file_digest(file, "sha256")


def measure_read_time(settings: Settings, arguments: argparse.Namespace) -> None:
    """Prints the seconds in which this host reads and hashes its copies and the source, and leaves them uncached."""
    directories = [settings.run_directory / SOURCE_DIRECTORY]
    directories += settings.receivers_directory.glob(f"*/datasets/{arguments.dataset}/current")
    if not (paths := [path for directory in directories for path in directory.glob("*")]):
        raise FleetError(f"this host has no copy of {arguments.dataset}")
    _evict_files(paths)
    start_time = time.monotonic()
    with ThreadPoolExecutor() as pool:
        list(pool.map(_hash_file, paths))
    print(f"{time.monotonic() - start_time:.2f}")
    _evict_files(paths)
