"""The stream's producer and readers. The stream consists of fixed-size records: a Unix time, then random bytes.

Run as a program, it reads the stream from the receivers of this host.
"""

import argparse
import array
import contextlib
import ctypes
import fcntl
import io
import math
import os
import ssl
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO

from tools.fleet.processes import Daemon, build_module_command
from tools.fleet.settings import Settings, load_settings
from tools.fleet.stream_digest import RECORD_BYTES, StreamDigest
from tools.fleet.values import Record, compute_percentiles, read_record, write_record

READERS_DAEMON = "readers"

_READER_COUNT_FILE = "reader-count.json"
_TIMESTAMP = struct.Struct("<d")


def _enlarge_pipe(pipe: IO[bytes]) -> None:
    """Reduces context switches. The default size remains if the user's pipe quota is exhausted."""
    with contextlib.suppress(PermissionError):
        fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, 1 << 20)


def produce_records(pipe: IO[bytes], rate_bps: int, duration_s: float) -> Record:
    """Writes the stream on a fixed schedule and closes `pipe`. Returns its size, digests and lag behind that."""
    digest = StreamDigest()
    prefix_digests = {}
    interval_s = RECORD_BYTES * 8 / rate_bps
    start_time, max_lag_s = time.monotonic(), 0.0
    with contextlib.suppress(BrokenPipeError), pipe:
        _enlarge_pipe(pipe)
        for index in range(math.ceil(duration_s / interval_s)):
            lag_s = time.monotonic() - start_time - index * interval_s
            if lag_s < 0:
                time.sleep(-lag_s)
            max_lag_s = max(max_lag_s, lag_s)
            record = _TIMESTAMP.pack(time.time()) + ssl.RAND_bytes(RECORD_BYTES - _TIMESTAMP.size)
            pipe.write(record)
            pipe.flush()
            if digest.add_record(record, RECORD_BYTES):
                prefix_digests[digest.byte_count] = digest.format_digest()
    digests = {"digest": digest.format_digest(), "prefix_digests": prefix_digests}
    return {"bytes": digest.byte_count, **digests, "max_lag_s": max_lag_s}


def _consume_records(pipe: io.BufferedReader, result_path: Path) -> Record:
    """Keeps the digest of a recent prefix in `result_path`, for the case that the stream is not read to its end."""
    digest = StreamDigest()
    record = ctypes.create_string_buffer(RECORD_BYTES)
    latencies_s = array.array("f")
    previous_time, longest_stall_s = math.inf, 0.0
    prefix = {}
    while size := pipe.readinto(record):
        now = time.monotonic()
        longest_stall_s, previous_time = max(longest_stall_s, now - previous_time), now
        if size == RECORD_BYTES:
            latencies_s.append(time.time() - _TIMESTAMP.unpack_from(record)[0])
        if digest.add_record(record, size) and size == RECORD_BYTES:
            prefix = {"prefix": {"bytes": digest.byte_count, "digest": digest.format_digest()}}
            write_record(result_path, prefix)
    timing = {"longest_stall_s": round(longest_stall_s, 3), "latency_s": compute_percentiles(latencies_s)}
    return {"bytes": digest.byte_count, "digest": digest.format_digest(), **prefix, **timing}


def save_reader_count(settings: Settings, reader_count: int | None) -> None:
    write_record(settings.run_directory / _READER_COUNT_FILE, {"reader_count": reader_count})


def list_read_receivers(settings: Settings) -> list[str]:
    """Returns the receivers that get a reader. Their indexes differ between hosts, as their roles may by index."""
    names = settings.local_host.list_receivers()
    first_index = settings.hosts.index(settings.local_host) % len(names)
    reader_count = read_record(settings.run_directory / _READER_COUNT_FILE).get("reader_count")
    return (names[first_index:] + names[:first_index])[:reader_count]


def get_reader_path(settings: Settings, run_name: str, receiver_name: str) -> Path:
    return settings.run_directory / "readers" / run_name / f"{receiver_name}.json"


def _run_reader(settings: Settings, receiver_name: str, run_name: str, timeout_s: str) -> None:
    result_path = get_reader_path(settings, run_name, receiver_name)
    if "exit_code" in read_record(result_path):
        return
    command = ["timeout", "--foreground", "--kill-after=5", timeout_s, str(settings.binary), "tail", run_name]
    command += ["--data-dir", str(settings.receivers_directory / receiver_name)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert isinstance(process.stdout, io.BufferedReader)
        _enlarge_pipe(process.stdout)
        result = _consume_records(process.stdout, result_path)
        _, wait_status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(wait_status)
    result["tail_usage"] = {"cpu_s": round(usage.ru_utime + usage.ru_stime, 3)}
    write_record(result_path, result | {"exit_code": process.returncode, "cpu_s": round(time.thread_time(), 3)})


def start_readers(settings: Settings, arguments: argparse.Namespace) -> None:
    """Starts one detached reader for each receiver of this host, or for as many as start --readers gave."""
    Daemon(settings, READERS_DAEMON).start(build_module_command(settings, __name__, arguments.run, arguments.timeout))


def _run_readers(settings: Settings, run_name: str, timeout_s: str) -> None:
    names = list_read_receivers(settings)
    with ThreadPoolExecutor(len(names)) as pool:
        list(pool.map(lambda name: _run_reader(settings, name, run_name, timeout_s), names))


if __name__ == "__main__":
    _run_readers(load_settings(Path(sys.argv[1])), sys.argv[2], sys.argv[3])
