"""Size-limited memory-backed file systems. Mounting needs root."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path


@contextlib.contextmanager
def mount_tmpfs(directory: Path, size_bytes: int, has_huge_pages: bool = False) -> Iterator[Path]:
    directory.mkdir(parents=True, exist_ok=True)
    options = f"size={size_bytes},mode=755" + (",huge=within_size" if has_huge_pages else "")
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", directory], check=True)
    try:
        yield directory
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)
