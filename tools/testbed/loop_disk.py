"""Disk file systems in image files. Mounting needs root."""

import contextlib
import mmap
import os
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

_FORMAT_OPTIONS = {"ext4": ["-m", "0", "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0"]}


@contextlib.contextmanager
def mount_loop_disk(
    directory: Path,
    image_path: Path,
    file_system: str,
    size_bytes: int,
    mount_options: str = "defaults",
    format_options: Sequence[str] = (),
) -> Iterator[Path]:
    """Formats a sparse image and mounts it at `directory`. Yields the path of the loop device."""
    directory.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as resources:
        image_path.touch()
        resources.callback(image_path.unlink)
        os.truncate(image_path, size_bytes)
        options = [*_FORMAT_OPTIONS.get(file_system, []), *format_options]
        subprocess.run([f"mkfs.{file_system}", "-q", *options, image_path], check=True)
        attach_command = ["losetup", "--find", "--show", "--direct-io=on", str(image_path)]
        device = subprocess.run(attach_command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()
        resources.callback(subprocess.check_call, ["losetup", "--detach", device])
        subprocess.run(["mount", "-o", mount_options, device, directory], check=True)
        resources.callback(subprocess.check_call, ["umount", "--lazy", directory])
        yield Path(device)


def corrupt_image(image_path: Path, file_bytes: bytes) -> None:
    """Inverts one byte in each copy of `file_bytes` in the image, below the file system and its page cache."""
    with image_path.open("r+b") as image, mmap.mmap(image.fileno(), 0) as contents:
        offset = contents.find(file_bytes)
        if offset < 0:
            raise ValueError(f"{image_path} does not hold the {len(file_bytes)} bytes")
        while offset >= 0:
            contents[offset] ^= 0xFF
            offset = contents.find(file_bytes, offset)
        contents.flush()
