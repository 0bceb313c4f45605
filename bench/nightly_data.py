"""The changes between two nights, and measurements of the disk that holds a copy."""

import mmap
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.testbed.datasets import list_files_by_size, write_seeded_file

_READ_BYTES = 4 << 20
_READ_THREAD_COUNT = 16
_EDIT_COUNT = 64


def replace_whole_files(source: Path, changed_bytes: int, seed: int) -> None:
    """Gives new contents to the largest files that fit into `changed_bytes` together."""
    for path in list_files_by_size(source):
        if 0 < (size := path.stat().st_size) <= changed_bytes:
            write_seeded_file(path, size, f"{seed}/{path.name}")
            changed_bytes -= size


def edit_largest_file(source: Path, changed_bytes: int, seed: int) -> None:
    """Overwrites half of `changed_bytes` at random, unaligned offsets, and appends the other half."""
    generator = random.Random(seed)
    path = list_files_by_size(source)[0]
    size, edit_bytes = path.stat().st_size, changed_bytes // 2 // _EDIT_COUNT
    with path.open("r+b") as file:
        for index in range(_EDIT_COUNT):
            os.pwrite(file.fileno(), generator.randbytes(edit_bytes), generator.randrange(size - edit_bytes))
            os.pwrite(file.fileno(), generator.randbytes(edit_bytes), size + index * edit_bytes)


def evict_cached_files(directory: Path) -> None:
    for path in list_files_by_size(directory):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def time_direct_read(directory: Path) -> float:
    """Returns the seconds that parallel direct reads take for all files in `directory`."""
    files = list_files_by_size(directory)
    blocks = iter([(path, offset) for path in files for offset in range(0, path.stat().st_size, _READ_BYTES)])

    def read_blocks(_: int) -> None:
        buffer = mmap.mmap(-1, _READ_BYTES, mmap.MAP_PRIVATE)
        buffer.madvise(mmap.MADV_HUGEPAGE)
        for path, offset in blocks:
            descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
            os.preadv(descriptor, [buffer], offset)
            os.close(descriptor)

    start_time = time.monotonic()
    with ThreadPoolExecutor(_READ_THREAD_COUNT) as pool:
        list(pool.map(read_blocks, range(_READ_THREAD_COUNT)))
    return time.monotonic() - start_time


def read_device_counters(device: Path) -> tuple[int, int]:
    """Returns the bytes read from and written to a block device."""
    fields = (Path("/sys/block") / device.name / "stat").read_text().split()
    return int(fields[2]) * 512, int(fields[6]) * 512
