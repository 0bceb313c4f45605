"""Computes the SHA-256 digests of several copies of a dataset at the CPU cost of little more than one.

The copies of a file are read in lockstep. Those that are byte for byte equal so far share one hash state.
"""

import contextlib
import hashlib
import os
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import BinaryIO

from tools.fleet.datasets import combine_digests

_BLOCK_BYTES = 1 << 18
_READ_AHEAD_BYTES = 1 << 23
_THREAD_COUNT = 4

Digest = str | OSError


def _read_block(file: BinaryIO, deadline: float) -> bytes:
    if time.monotonic() > deadline:
        raise TimeoutError(f"timed out hashing {file.name}")
    os.posix_fadvise(file.fileno(), file.tell() + _READ_AHEAD_BYTES, _BLOCK_BYTES, os.POSIX_FADV_WILLNEED)
    return file.read(_BLOCK_BYTES)


def _hash_file_copies(paths: list[Path], deadline: float) -> dict[Path, Digest]:
    digests: dict[Path, Digest] = {}
    with contextlib.ExitStack() as resources:
        files: dict[Path, BinaryIO] = {}
        for path in paths:
            try:
                files[path] = resources.enter_context(path.open("rb"))
            except OSError as error:
                digests[path] = error
        groups = [(hashlib.sha256(), list(files))]
        while groups:
            common_state, members = groups.pop()
            variants: list[tuple[bytes, list[Path]]] = []
            for path in members:
                try:
                    block = _read_block(files[path], deadline)
                except OSError as error:
                    digests[path] = error
                    continue
                if equal_paths := next((equal_paths for variant, equal_paths in variants if variant == block), None):
                    equal_paths.append(path)
                else:
                    variants.append((block, [path]))
            for block, equal_paths in variants:
                if block:
                    state = common_state.copy()
                    state.update(block)
                    groups.append((state, equal_paths))
                else:
                    digests |= dict.fromkeys(equal_paths, common_state.hexdigest())
    return digests


def hash_copies(directories: list[Path], deadline: float) -> dict[Path, Digest]:
    """Maps each of `directories` to its combined digest, or to an error, which is a TimeoutError after `deadline`."""
    holders = defaultdict(list)
    for directory in directories:
        for path in directory.rglob("*"):
            if path.is_file() and not path.is_symlink():
                holders[str(path.relative_to(directory))].append(directory)
    with ThreadPoolExecutor(_THREAD_COUNT) as pool:
        results = {
            name: pool.submit(_hash_file_copies, [directory / name for directory in holders[name]], deadline)
            for name in holders
        }

    def combine_results(directory: Path) -> Digest:
        digests = {name: results[name].result()[directory / name] for name in holders if directory in holders[name]}
        errors = [digest for digest in digests.values() if isinstance(digest, OSError)]
        return errors[0] if errors else combine_digests({name: str(digest) for name, digest in digests.items()})

    return {directory: combine_results(directory) for directory in directories}
