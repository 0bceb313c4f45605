"""The seeded source dataset, and the digests of its copies."""

import argparse
import hashlib
import json
import os
import random
import shutil
import time

from tools.fleet.settings import Settings
from tools.fleet.values import write_record
from tools.testbed.hashing import hash_files

SOURCE_DIRECTORY = "source"
SOURCE_DIGESTS_FILE = "source-digests.json"

_BLOCK_BYTES = 1 << 20
_PARETO_SHAPE = 0.7


def combine_digests(digests: dict[str, str]) -> str:
    """Returns one digest that covers every path and file digest."""
    return hashlib.sha256(json.dumps(digests, sort_keys=True).encode()).hexdigest()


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
        with (directory / f"{index:05}.bin").open("wb") as file:
            while remaining_bytes := size - file.tell():
                file.write(generator.randbytes(min(_BLOCK_BYTES, remaining_bytes)))
            file.flush()
            os.fsync(file.fileno())  # Write-back must not compete with the push.
    write_record(digests_path, hash_files(directory, time.monotonic() + arguments.timeout))
