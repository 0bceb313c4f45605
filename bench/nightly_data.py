"""A large dataset, its changes between two nights, and measurements of the disk that holds a copy."""

import hashlib
import mmap
import os
import random
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.testbed.datasets import draw_file_sizes, list_files_by_size, write_seeded_file
from tools.testbed.seeded_bytes import SeededBytes

_BLOCK_BYTES = 4 << 20
_THREAD_COUNT = 16
_EDIT_COUNT = 64


def _list_blocks(directory: Path) -> list[tuple[Path, int]]:
    files = list_files_by_size(directory)
    return [(path, offset) for path in files for offset in range(0, path.stat().st_size, _BLOCK_BYTES)]


def generate_large_dataset(source: Path, size_bytes: int, seed: int) -> None:
    """Writes 1,000 files, whose heavy-tailed sizes are the same for each seed. Threads share the largest ones."""

    def write_block(block: tuple[Path, int]) -> None:
        path, offset = block
        content = SeededBytes(f"{seed}/{path.name}", offset).read(min(_BLOCK_BYTES, path.stat().st_size - offset))
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), content, offset)

    source.mkdir()
    for index, size in enumerate(draw_file_sizes(size_bytes, 1000, seed=1)):
        with (source / f"part{index % 5}-file{index:06}.bin").open("wb") as file:
            file.truncate(size)
    with ThreadPoolExecutor(_THREAD_COUNT) as pool:
        list(pool.map(write_block, _list_blocks(source)))


def generate_small_files(source: Path, file_count: int, seed: int) -> int:
    """Writes files of up to 8 kB, 1,000 to a directory. Returns their total size."""
    generator = random.Random(seed)
    total_bytes = 0
    for index in range(file_count):
        directory = source / f"directory{index // 1000:04}"
        directory.mkdir(parents=True, exist_ok=True)
        total_bytes += (directory / f"file{index:06}").write_bytes(generator.randbytes(generator.randint(1, 8000)))
    return total_bytes


def check_copy(source: Path, copy: Path) -> None:
    """Raises CalledProcessError unless `copy` has the names and bytes of `source`."""
    names = sorted({path.name for directory in (source, copy) for path in directory.iterdir()})
    compare = ["diff", "--recursive", "--brief", f"{source}/{{}}", f"{copy}/{{}}"]
    command = ["xargs", f"--max-procs={_THREAD_COUNT}", "--replace", *compare]
    subprocess.run(command, input="\n".join(names), text=True, check=True)


def replace_whole_files(source: Path, changed_bytes: int, seed: int) -> None:
    """Gives new contents to random files that fit into `changed_bytes` together."""
    paths = list_files_by_size(source)
    for path in random.Random(seed).sample(paths, len(paths)):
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
    for _, _, names, directory_descriptor in os.fwalk(directory):
        for name in names:
            if stat.S_ISREG(os.stat(name, dir_fd=directory_descriptor, follow_symlinks=False).st_mode):
                descriptor = os.open(name, os.O_RDONLY, dir_fd=directory_descriptor)
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
                os.close(descriptor)


def time_direct_read(directory: Path, should_hash: bool) -> float:
    """Returns the seconds that parallel direct reads, and optionally SHA-256, take for all files in `directory`."""
    blocks = iter(_list_blocks(directory))

    def read_blocks(_: int) -> None:
        buffer = mmap.mmap(-1, _BLOCK_BYTES, mmap.MAP_PRIVATE)
        buffer.madvise(mmap.MADV_HUGEPAGE)
        for path, offset in blocks:
            descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
            byte_count = os.preadv(descriptor, [buffer], offset)
            if should_hash:
                hashlib.sha256(memoryview(buffer)[:byte_count])
            os.close(descriptor)

    start_time = time.monotonic()
    with ThreadPoolExecutor(_THREAD_COUNT) as pool:
        list(pool.map(read_blocks, range(_THREAD_COUNT)))
    return time.monotonic() - start_time


def read_device_counters(device: Path) -> tuple[int, int]:
    """Returns the bytes read from and written to a block device."""
    fields = (Path("/sys/block") / device.name / "stat").read_text().split()
    return int(fields[2]) * 512, int(fields[6]) * 512
