"""Compiles the helper programs in bench/native."""

import functools
import os
import subprocess
from pathlib import Path

NATIVE_DIRECTORY = Path(__file__).resolve().parent / "native"


@functools.cache
def build_program(name: str, *linker_flags: str) -> Path:
    """Compiles bench/native/`name`.cpp and returns the executable. Concurrent benchmarks may call this."""
    executable = NATIVE_DIRECTORY.parents[1] / "build" / "bench-native" / name
    executable.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = executable.with_suffix(f".{os.getpid()}")
    source = NATIVE_DIRECTORY / f"{name}.cpp"
    subprocess.run(["c++", "-std=c++20", "-O2", "-pthread", "-o", temporary_path, source, *linker_flags], check=True)
    return temporary_path.replace(executable)
