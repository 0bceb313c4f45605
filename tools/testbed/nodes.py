"""The receivers and senders of a cluster."""

import contextlib
import json
import os
import socket
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import IO, Any

from tools.testbed.layout import Placement
from tools.testbed.polling import wait_until
from tools.testbed.processes import Argument, Process, get_binary_path

JsonObject = dict[str, Any]


def run_treecast(*arguments: Argument, timeout_s: float = 300) -> subprocess.CompletedProcess[str]:
    """Runs a treecast command to its end and captures its output."""
    command = [str(argument) for argument in (get_binary_path(), *arguments)]
    return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout_s)


def query_control_socket(directory: Path, command: str, timeout_s: float = 5) -> JsonObject:
    """Sends `command` to the control socket in `directory`. Returns {} if no process answers within `timeout_s`."""
    with contextlib.suppress(OSError, json.JSONDecodeError), contextlib.ExitStack() as resources:
        descriptor = os.open(directory, os.O_PATH)
        resources.callback(os.close, descriptor)
        connection = resources.enter_context(socket.socket(socket.AF_UNIX))
        connection.settimeout(timeout_s)
        connection.connect(f"/proc/self/fd/{descriptor}/control.sock")
        connection.sendall(json.dumps({"command": command}).encode() + b"\n")
        return dict(json.load(resources.enter_context(connection.makefile("rb"))))
    return {}


def query_status(directory: Path, timeout_s: float = 5) -> JsonObject:
    """Returns {} if no process answers with its status within `timeout_s`."""
    status = query_control_socket(directory, "status", timeout_s)
    return status if "name" in status else {}


def _run_status_command(directory_option: str, directory: Path) -> JsonObject:
    result = run_treecast("status", directory_option, directory, "--json")
    if result.returncode != 0:
        raise RuntimeError(f"status {directory_option} {directory} exited with {result.returncode}: {result.stderr}")
    status: JsonObject = json.loads(result.stdout)
    return status


class Receiver:
    """One roster member. `process` is its latest `treecast receive` process."""

    process: Process

    def __init__(
        self, placement: Placement, address: str, data_directory: Path, log_path: Path, command: Sequence[Argument]
    ) -> None:
        self.placement = placement
        self.name = placement.name
        self.address = address
        self.data_directory = data_directory
        self.processes: list[Process] = []  # One for each start.
        self._log_path = log_path
        self._command = [*command, "--name", self.name, "--listen", address, "--data-dir", data_directory]

    def start(self, *options: Argument, wrapper: Sequence[Argument] = ()) -> None:
        """Starts the daemon without waiting. `wrapper` is a command that execs its arguments, such as env."""
        self.process = Process([*wrapper, *self._command, *options], self._log_path)
        self.processes.append(self.process)

    def set_binary(self, binary_path: Path) -> None:
        """Applies from the next start on."""
        self._command[self._command.index("receive") - 1] = binary_path

    def wait_until_ready(self) -> None:
        wait_until(lambda: self.get_status() or not self.is_running(), f"{self.name} is ready")
        self.process.check_running()

    def is_running(self) -> bool:
        return bool(self.processes) and self.process.is_running()

    def kill(self) -> None:
        self.process.kill()

    def get_status(self, timeout_s: float = 30) -> JsonObject:
        """Returns the status document of the running daemon, or {} if it does not answer."""
        return query_status(self.data_directory, timeout_s)

    def read_stored_status(self) -> JsonObject:
        """Runs `treecast status`, which reads the data directory if the daemon is stopped."""
        return _run_status_command("--data-dir", self.data_directory)

    def get_transfer(self, name: str, version: str | None = None) -> JsonObject:
        """Returns the last status entry of the transfer `name` (with label `version`, if given), or {}."""
        return find_transfer(self.get_status(), name, version)

    def get_counter(self, counter_name: str) -> int:
        return int(wait_until(self.get_status, f"{self.name} reports its status")["counters"][counter_name])

    def get_current_directory(self, dataset: str) -> Path:
        return self.data_directory / "datasets" / dataset / "current"

    def run_command(self, *arguments: Argument) -> subprocess.CompletedProcess[str]:
        """Runs a subcommand that takes --data-dir, such as wait or verify."""
        return run_treecast(*arguments, "--data-dir", self.data_directory)


def find_transfer(status: JsonObject, name: str, version: str | None = None) -> JsonObject:
    """Returns the last entry of the transfer `name` in the status document `status`, or {}."""
    entries = [entry for entry in status.get("transfers", []) if entry["name"] == name]
    return next((entry for entry in reversed(entries) if version in (None, entry["version"])), {})


class Sender(Process):
    """One `treecast send` or `treecast stream` process."""

    def __init__(
        self,
        transfer_name: str,
        command: Sequence[Argument],
        log_path: Path,
        state_directory: Path,
        stdin: IO[bytes] | None,
    ) -> None:
        self.transfer_name = transfer_name
        self.state_directory = state_directory
        self.report_path = log_path.with_suffix(".json")
        self.start_time = time.monotonic()
        options_end = command.index("--") if "--" in command else len(command)
        options: list[Argument] = ["--state-dir", state_directory, "--report", self.report_path]
        super().__init__([*command[:options_end], *options, *command[options_end:]], log_path, stdin)

    def get_status(self, timeout_s: float = 30) -> JsonObject:
        """Returns the status document of the running sender, or {} if it does not answer."""
        directory = next(self.state_directory.glob(f"*/{self.transfer_name}"), None)
        return query_status(directory, timeout_s) if directory else {}

    def read_stored_status(self) -> JsonObject:
        """Runs `treecast status`, which reads the state directory if the sender is stopped."""
        return _run_status_command("--state-dir", self.state_directory)

    def read_report(self) -> Any:
        return json.loads(self.report_path.read_text())

    def wait_for_report(self, expected_exit_code: int = 0, timeout_s: float = 300) -> Any:
        """Waits for the exit and returns the report. Raises RuntimeError if the exit code is another."""
        exit_code = self.wait_for_exit(timeout_s)
        if exit_code != expected_exit_code:
            raise RuntimeError(f"exit code is {exit_code}, expected {expected_exit_code}: {self.describe_log()}")
        return self.read_report()
