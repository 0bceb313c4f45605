"""Measures the correct content prefix on a stopped receiver's disk, without using treecast's own readers."""

import os
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from tools.testbed.datasets import list_files_by_size
from tools.testbed.seeded_bytes import SeededBytes

_COMPARE_BYTES = 1 << 16
# The frame layout of docs/log-format.md.
_FIXED_HEADER = struct.Struct("<BBBHQQ")
_CHUNK_ENTRY = struct.Struct("<I32x")
_FORMAT_VERSION = 1
_CONTENT_KIND = 2
_CHAINED_FLAG = 2
_CHAIN_BYTES = 40  # The checksum and the run id.
_SIGNATURE_BYTES = 64


def measure_copy_prefix(source: Path, copy_directory: Path) -> int:
    """Returns the content offset, in manifest order, of the first byte of `source` that its partial copy lacks."""
    source_directory = source if source.is_dir() else source.parent
    offset = 0
    for path in sorted(list_files_by_size(source), key=lambda file: bytes(file).split(b"/")):
        copy_path = copy_directory / path.relative_to(source_directory)
        prefix_bytes = _measure_common_prefix(path, copy_path) if copy_path.exists() else 0
        offset += prefix_bytes
        if prefix_bytes < path.stat().st_size:
            break
    return offset


def measure_frame_file_prefix(path: Path) -> int:
    """Returns the content offset up to which a dataset's frame file lists every frame."""
    with path.open("rb") as file:
        return sum(_read_content_sizes(file, log_offset=0, content_offset=0))


def measure_spool_prefix(spool_directory: Path, seed: int) -> int:
    """Returns the offset up to which a spool of one transfer holds the stream of `seed`, from its oldest segment on."""
    paths = spool_directory.glob("*.segment.*")
    segments = sorted((int(path.suffixes[-2][1:], 16), int(path.suffix[1:], 16), path) for path in paths)
    end_offset = segments[0][1] if segments else 0
    expected_content = SeededBytes(seed, end_offset)
    for log_offset, _, path in segments:
        with path.open("rb") as file:
            for size in _read_content_sizes(file, log_offset, end_offset):
                if file.read(size) != expected_content.read(size):
                    return end_offset
                end_offset += size
    return end_offset


def _read_content_sizes(file: BinaryIO, log_offset: int, content_offset: int) -> Iterator[int]:
    """Yields the payload size of each content frame, until a header is incomplete or does not continue the offsets.

    If `file` stores content, the caller must read each payload before it continues.
    """
    while len(fixed_header := file.read(_FIXED_HEADER.size)) == _FIXED_HEADER.size:
        version, kind, flags, chunk_count, *offsets = _FIXED_HEADER.unpack(fixed_header)
        table_size = chunk_count * _CHUNK_ENTRY.size
        remainder_size = table_size + (_CHAIN_BYTES if flags & _CHAINED_FLAG else 0) + _SIGNATURE_BYTES
        remainder = file.read(remainder_size)
        if version != _FORMAT_VERSION or offsets != [log_offset, content_offset] or len(remainder) < remainder_size:
            return
        payload_size = sum(size for size, in _CHUNK_ENTRY.iter_unpack(remainder[:table_size]))
        log_offset += _FIXED_HEADER.size + remainder_size + payload_size
        if kind == _CONTENT_KIND:
            content_offset += payload_size
            yield payload_size
        else:
            file.seek(payload_size, os.SEEK_CUR)


def _measure_common_prefix(first_path: Path, second_path: Path) -> int:
    offset = 0
    with first_path.open("rb") as first, second_path.open("rb") as second:
        while (first_block := first.read(_COMPARE_BYTES)) == (second_block := second.read(_COMPARE_BYTES)) != b"":
            offset += len(first_block)
    return offset + len(os.path.commonprefix([first_block, second_block]))
