"""Seeded datasets, and comparison of their copies by SHA-256."""

import os
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.testbed.hashing import hash_files
from tools.testbed.seeded_bytes import SeededBytes

_WRITE_BYTES = 1 << 20


def write_seeded_file(path: Path, byte_count: int, seed: int | str) -> Path:
    """Writes `byte_count` incompressible bytes to `path`, creating its parent directories. Returns `path`."""
    path.parent.mkdir(parents=True, exist_ok=True)
    content = SeededBytes(seed)
    with path.open("wb") as output:
        for offset in range(0, byte_count, _WRITE_BYTES):
            output.write(content.read(min(_WRITE_BYTES, byte_count - offset)))
    return path


def draw_file_sizes(total_bytes: int, file_count: int, seed: int) -> list[int]:
    """Returns log-normal sizes that sum to `total_bytes`. Every sixteenth size is 0."""
    generator = random.Random(seed)
    weights = [0.0 if index % 16 == 15 else generator.lognormvariate(0, 3) for index in range(file_count)]
    bytes_per_weight = total_bytes / sum(weights)
    sizes = [int(weight * bytes_per_weight) for weight in weights]
    sizes[weights.index(max(weights))] += total_bytes - sum(sizes)
    return sizes


def generate_dataset(directory: Path, total_bytes: int, seed: int, file_count: int = 64) -> Path:
    """Fills `directory` with `file_count` incompressible files of heavy-tailed sizes. Returns `directory`."""
    sizes = draw_file_sizes(total_bytes, file_count, seed)

    def write_file(index: int) -> None:
        write_seeded_file(directory / f"part{index % 5}" / f"file{index:06}.bin", sizes[index], f"{seed}/{index}")

    with ThreadPoolExecutor(max_workers=8) as pool:
        list(pool.map(write_file, range(file_count)))
    return directory


def find_differing_files(expected_digests: dict[str, str], copy_directory: Path) -> list[str]:
    """Returns the files of `copy_directory` that are missing, extra or different; ["."] if it does not exist."""
    if not copy_directory.is_dir():
        return ["."]
    return sorted({name for name, _ in expected_digests.items() ^ hash_files(copy_directory).items()})


def list_files_by_size(path: Path) -> list[Path]:
    """Returns the regular files under `path` (or `path` itself, if it is a file), largest first."""
    entries = path.rglob("*") if path.is_dir() else [path]
    files = sorted(entry for entry in entries if entry.is_file() and not entry.is_symlink())
    return sorted(files, key=lambda file: -file.stat().st_size)


def count_file_bytes(path: Path) -> int:
    return sum(file.stat().st_size for file in list_files_by_size(path))


def invert_bytes(path: Path, offset: int, byte_count: int = 1) -> None:
    """Inverts `byte_count` bytes of `path` in place, keeping its size, mode and modification time."""
    metadata = path.stat()
    path.chmod(0o600)
    with path.open("r+b") as file:
        original = os.pread(file.fileno(), byte_count, offset)
        os.pwrite(file.fileno(), original.translate(bytes(range(255, -1, -1))), offset)
    path.chmod(metadata.st_mode)
    os.utime(path, ns=(metadata.st_atime_ns, metadata.st_mtime_ns))
