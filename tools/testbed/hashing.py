"""File digests. Uses only the standard library, which is all that the fleet tool's hosts have."""

import hashlib
import math
import time
from pathlib import Path

_BLOCK_BYTES = 1 << 20


def hash_files(path: Path, deadline: float = math.inf) -> dict[str, str]:
    """Maps each regular file under `path` (or `path` itself, if it is a file) by relative name to its SHA-256 digest.

    Raises TimeoutError once time.monotonic() passes `deadline`.
    """
    directory = path if path.is_dir() else path.parent
    digests = {}
    for file_path in path.rglob("*") if path.is_dir() else [path]:
        if file_path.is_symlink() or not file_path.is_file():
            continue
        digest = hashlib.sha256()
        with file_path.open("rb") as file:
            while block := file.read(_BLOCK_BYTES):
                if time.monotonic() > deadline:
                    raise TimeoutError(f"timed out hashing {file_path}")
                digest.update(block)
        digests[str(file_path.relative_to(directory))] = digest.hexdigest()
    return digests
