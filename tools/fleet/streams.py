"""The stream's producer and readers. The stream consists of fixed-size records: a Unix time, then random bytes.

Run as a program, it reads the stream from each receiver of this host.
"""

import argparse
import contextlib
import fcntl
import hashlib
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
from tools.fleet.values import Record, compute_percentiles, write_record

READERS_DAEMON = "readers"

_RECORD_BYTES = 1 << 16
_TIMESTAMP = struct.Struct("<d")


def _enlarge_pipe(pipe: IO[bytes]) -> None:
    """Reduces context switches. The default size remains if the user's pipe quota is exhausted."""
    with contextlib.suppress(PermissionError):
        fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, 1 << 20)


def produce_records(pipe: IO[bytes], rate_bps: int, duration_s: float) -> Record:
    """Writes the stream on a fixed schedule and closes `pipe`. Returns its size, digest and lag behind the schedule."""
    digest = hashlib.sha256()
    interval_s = _RECORD_BYTES * 8 / rate_bps
    start_time, max_lag_s, byte_count = time.monotonic(), 0.0, 0
    with contextlib.suppress(BrokenPipeError), pipe:
        _enlarge_pipe(pipe)
        for index in range(math.ceil(duration_s / interval_s)):
            lag_s = time.monotonic() - start_time - index * interval_s
            if lag_s < 0:
                time.sleep(-lag_s)
            max_lag_s = max(max_lag_s, lag_s)
            record = _TIMESTAMP.pack(time.time()) + ssl.RAND_bytes(_RECORD_BYTES - _TIMESTAMP.size)
            pipe.write(record)
            pipe.flush()
            digest.update(record)
            byte_count += len(record)
    return {"bytes": byte_count, "digest": digest.hexdigest(), "max_lag_s": max_lag_s}


def _consume_records(pipe: IO[bytes]) -> Record:
    digest = hashlib.sha256()
    latencies_s = []
    previous_time, longest_stall_s, byte_count = math.inf, 0.0, 0
    while record := pipe.read(_RECORD_BYTES):
        now = time.monotonic()
        longest_stall_s, previous_time = max(longest_stall_s, now - previous_time), now
        if len(record) == _RECORD_BYTES:
            latencies_s.append(time.time() - _TIMESTAMP.unpack_from(record)[0])
        digest.update(record)
        byte_count += len(record)
    timing = {"longest_stall_s": round(longest_stall_s, 3), "latency_s": compute_percentiles(latencies_s)}
    return {"bytes": byte_count, "digest": digest.hexdigest(), **timing}


def get_reader_path(settings: Settings, run_name: str, receiver_name: str) -> Path:
    return settings.run_directory / "readers" / run_name / f"{receiver_name}.json"


def _run_reader(settings: Settings, receiver_name: str, run_name: str, timeout_s: str) -> None:
    result_path = get_reader_path(settings, run_name, receiver_name)
    if result_path.exists():
        return
    command = ["timeout", "--foreground", "--kill-after=5", timeout_s, str(settings.binary), "tail", run_name]
    command += ["--data-dir", str(settings.receivers_directory / receiver_name)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        _enlarge_pipe(process.stdout)
        result = _consume_records(process.stdout)
        _, wait_status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(wait_status)
    result["tail_usage"] = {"cpu_s": round(usage.ru_utime + usage.ru_stime, 3)}
    write_record(result_path, result | {"exit_code": process.returncode, "cpu_s": round(time.thread_time(), 3)})


def start_readers(settings: Settings, arguments: argparse.Namespace) -> None:
    """Starts one detached reader for each receiver of this host."""
    Daemon(settings, READERS_DAEMON).start(build_module_command(settings, __name__, arguments.run, arguments.timeout))


def _run_readers(settings: Settings, run_name: str, timeout_s: str) -> None:
    names = settings.local_host.list_receivers()
    with ThreadPoolExecutor(len(names)) as pool:
        list(pool.map(lambda name: _run_reader(settings, name, run_name, timeout_s), names))


if __name__ == "__main__":
    _run_readers(load_settings(Path(sys.argv[1])), sys.argv[2], sys.argv[3])
