"""Child processes that log to files and never outlive the test."""

import os
import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import IO

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]

Argument = str | int | float | Path


def get_binary_path() -> Path:
    """Returns the treecast binary under test: $TREECAST_BINARY, by default build/treecast."""
    return Path(os.environ.get("TREECAST_BINARY", REPOSITORY_ROOT / "build" / "treecast")).resolve()


class Process:
    """A running command. Its stderr is appended to `log_path`; its stdout goes to a file or, on request, a pipe.

    The kernel kills it when the thread that created it ends, so create it on the main thread.
    """

    def __init__(
        self, command: Sequence[Argument], log_path: Path, stdin: IO[bytes] | None = None, pipe_stdout: bool = False
    ) -> None:
        """Takes ownership of `stdin`."""
        self.log_path = log_path
        self._output_path = log_path.with_suffix(".out")
        with log_path.open("ab") as log, self._output_path.open("wb") as output:
            self._popen = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *map(str, command)],
                stdin=stdin or subprocess.DEVNULL,
                stdout=subprocess.PIPE if pipe_stdout else output,
                stderr=log,
                cwd=REPOSITORY_ROOT,
                start_new_session=True,
            )
        self.pid = self._popen.pid
        self.stdout_pipe = self._popen.stdout
        if stdin:
            stdin.close()

    def is_running(self) -> bool:
        return self._popen.poll() is None

    def check_running(self) -> None:
        if not self.is_running():
            raise RuntimeError(f"unexpected exit with code {self._popen.returncode}: {self.describe_log()}")

    def wait_for_exit(self, timeout_s: float = 300) -> int:
        """Returns the exit code. Raises TimeoutError, with the end of the log, after `timeout_s`."""
        try:
            return self._popen.wait(timeout_s)
        except subprocess.TimeoutExpired:
            raise TimeoutError(f"still running after {timeout_s} s: {self.describe_log()}") from None

    def send_signal(self, signal_number: signal.Signals) -> None:
        self._popen.send_signal(signal_number)

    def pause(self) -> None:
        self.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.send_signal(signal.SIGCONT)

    def terminate(self) -> int:
        """Requests an orderly exit with SIGTERM and returns the exit code."""
        self._popen.terminate()
        return self.wait_for_exit(60)

    def kill(self) -> None:
        """Sends SIGKILL, as in a crash, and waits for the exit."""
        self._popen.kill()
        self._popen.wait()

    def has_crashed(self) -> bool:
        """Returns whether the process died of a program error or printed a sanitizer report."""
        error_signals = (signal.SIGABRT, signal.SIGSEGV, signal.SIGBUS, signal.SIGFPE, signal.SIGILL)
        log = self.read_log()
        return -(self._popen.poll() or 0) in error_signals or "Sanitizer:" in log or ": runtime error: " in log

    def read_output(self) -> str:
        return self._output_path.read_text(errors="replace")

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace")

    def describe_log(self) -> str:
        return f"{self.log_path.name} ends with:\n{self.read_log()[-2000:]}"


def kill_processes(processes: Sequence[Process]) -> None:
    """Kills all `processes` at the same time, and waits for their exits."""
    for process in processes:
        process.send_signal(signal.SIGKILL)
    for process in processes:
        process.wait_for_exit()
