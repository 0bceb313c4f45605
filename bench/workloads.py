"""Creates and changes the benchmarks' datasets."""

import random
from pathlib import Path

from bench.cases import Case
from tools.testbed.datasets import generate_dataset, write_seeded_file

SINGLE_FILE_NAME = "data.bin"
EDIT_BYTES = 2_000_000


def list_files(directory: Path) -> list[Path]:
    return [path for path in directory.rglob("*") if path.is_file()]


def create_source(case: Case, directory: Path, seed: int) -> None:
    if case.file_count == 1:
        write_seeded_file(directory / SINGLE_FILE_NAME, case.size_bytes, seed)
    else:
        generate_dataset(directory, case.size_bytes, seed, case.file_count)


def change_dataset(directory: Path, changed_bytes: int, seed: int) -> None:
    """Adds `changed_bytes` of new content, in proportion to the sizes of the edited files.

    By descending size, files are in turn unchanged, renamed, appended to, overwritten in place and inserted into.
    """
    generator = random.Random(seed)
    files = sorted(list_files(directory), key=lambda path: (-path.stat().st_size, path))
    for path in files[1::5]:
        path.rename(path.with_suffix(".renamed"))
    appended, overwritten, inserted = files[2::5], files[3::5], files[4::5]
    edited = appended + overwritten + inserted
    changed_fraction = changed_bytes / sum(path.stat().st_size for path in edited)
    for path in edited:
        content = bytearray(path.read_bytes())
        new_bytes = generator.randbytes(int(len(content) * changed_fraction))
        for start in range(0, len(new_bytes), EDIT_BYTES):
            edit = new_bytes[start:start + EDIT_BYTES]
            offset = len(content) if path in appended else generator.randrange(len(content))
            content[offset:offset + (len(edit) if path in overwritten else 0)] = edit
        path.write_bytes(content)
