"""Detached processes, which later subcommands find by name."""

import contextlib
import os
import re
import signal
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

from tools.fleet.settings import Settings
from tools.fleet.values import Record, read_record, write_record
from tools.testbed.polling import wait_until
from tools.testbed.processes import REPOSITORY_ROOT, Argument

# Copies the first 4,096 reads, at most 16 MiB, without buffering, and discards the rest.
_LOG_LIMITER = "dd bs=4096 count=4096 status=none; exec cat >/dev/null"

# Indexes into the fields of /proc/PID/stat that follow the command name.
_STATE, _USER_TICKS, _SYSTEM_TICKS, _START_TICKS = 0, 11, 12, 19


def _read_process_file(pid: int, name: str) -> str:
    """Returns an empty string if the process has exited."""
    try:
        return Path(f"/proc/{pid}/{name}").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return ""


def _read_stat_fields(pid: int) -> list[str]:
    return _read_process_file(pid, "stat").rpartition(")")[2].split()


class Daemon:
    """A process identified by its PID and start time, so that a reused PID is never signalled."""

    def __init__(self, settings: Settings, name: str) -> None:
        self.name = name
        self.log_path = settings.run_directory / f"{name}.log"
        self._identity_path = settings.run_directory / f"{name}.pid"

    def find_pid(self) -> int | None:
        identity = read_record(self._identity_path)
        fields = _read_stat_fields(identity["pid"]) if identity else []
        is_running = fields and fields[_STATE] != "Z" and fields[_START_TICKS] == identity["start_ticks"]
        return int(identity["pid"]) if is_running else None

    def start(self, command: Sequence[Argument]) -> None:
        """Does nothing if the process is running."""
        if self.find_pid():
            return
        self.log_path.parent.mkdir(parents=True, exist_ok=True)
        with self.log_path.open("ab") as log:
            pipe = subprocess.Popen(
                _LOG_LIMITER, shell=True, stdin=subprocess.PIPE, stdout=log, stderr=log, start_new_session=True
            ).stdin
        assert pipe
        with pipe:
            words = list(map(str, command))
            pid = subprocess.Popen(
                words, stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe, cwd=REPOSITORY_ROOT, start_new_session=True
            ).pid
        write_record(self._identity_path, {"pid": pid, "start_ticks": _read_stat_fields(pid)[_START_TICKS]})

    def send_signal(self, signal_number: signal.Signals) -> None:
        if pid := self.find_pid():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, signal_number)

    def measure_usage(self) -> Record:
        """Returns cpu_s and peak_memory_bytes, or an empty record if the process is not running."""
        if not (pid := self.find_pid()):
            return {}
        fields = _read_stat_fields(pid)
        peak_kib = re.findall(r"VmHWM:\s*(\d+)", _read_process_file(pid, "status"))
        if not fields:
            return {}
        return {
            "cpu_s": (int(fields[_USER_TICKS]) + int(fields[_SYSTEM_TICKS])) / os.sysconf("SC_CLK_TCK"),
            "peak_memory_bytes": 1024 * sum(map(int, peak_kib)),
        }

    def read_log_lines(self) -> list[str]:
        return self.log_path.read_text(errors="replace").splitlines() if self.log_path.exists() else []

    def read_last_log_line(self) -> str:
        return "".join(self.read_log_lines()[-1:])


def list_daemons(settings: Settings) -> list[Daemon]:
    return [Daemon(settings, path.stem) for path in sorted(settings.run_directory.glob("*.pid"))]


def stop_daemons(daemons: Sequence[Daemon], force: bool) -> None:
    """Sends SIGTERM, and SIGKILL 5 s later. With `force`, sends SIGKILL at once."""

    def signal_and_wait(signal_number: signal.Signals, timeout_s: float) -> None:
        for daemon in daemons:
            daemon.send_signal(signal_number)
        wait_until(lambda: not any(daemon.find_pid() for daemon in daemons), "the processes exit", timeout_s)

    if not force:
        with contextlib.suppress(TimeoutError):
            signal_and_wait(signal.SIGTERM, 5)
    signal_and_wait(signal.SIGKILL, 10)


def build_module_command(settings: Settings, module_name: str, *arguments: Argument) -> list[Argument]:
    return [sys.executable, "-m", module_name, settings.work_directory, *arguments]
