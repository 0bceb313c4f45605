"""The interface through which a benchmark runs one tool once."""

import abc
import contextlib
import os
import signal
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from bench.cases import Case
from bench.workloads import SINGLE_FILE_NAME
from tools.testbed.namespaces import Host, Network
from tools.testbed.polling import wait_until
from tools.testbed.processes import Argument, Process


@dataclass(frozen=True)
class Trial:
    """The surroundings of one run. `directory` is empty, and `resources` is closed after the run."""

    case: Case
    network: Network
    source_directory: Path
    directory: Path
    log_directory: Path
    resources: contextlib.ExitStack


class Driver(abc.ABC):
    """Call order: start_receivers, optionally install_previous_version, start_sender, then the queries."""

    has_verdict = False  # Whether the sender's exit means that every copy is durable and verified.
    keeps_deleted_files = False  # Whether files that only the previous version has remain in a copy.
    uses_network = True  # Whether the traffic crosses the trial's network, whose links count it.

    def __init__(self, trial: Trial, settings: dict[str, str]) -> None:
        self.trial = trial
        self.case = trial.case
        self.settings = settings
        self.sender_host, *self.receiver_hosts = trial.network.hosts

    @abc.abstractmethod
    def start_receivers(self) -> list[Process]:
        """Returns when every receiver is ready. This is not timed."""

    def install_previous_version(self) -> None:
        """Gives every receiver the present content of the source directory. This is not timed."""
        raise ValueError(f"{type(self).__name__} cannot reuse a previous version")

    @abc.abstractmethod
    def start_sender(self) -> Process:
        """Starts the transfer and returns at once."""

    @abc.abstractmethod
    def is_copy_complete(self, index: int) -> bool:
        """Returns whether receiver `index` says that it has all the data."""

    @abc.abstractmethod
    def get_copy_directory(self, index: int) -> Path:
        """Returns the directory of receiver `index` that must equal the source directory."""

    def inject_faults(self, elapsed_seconds: float) -> set[int]:
        """Applies the faults that are due. Returns the indices of all receivers killed so far."""
        return set()

    def read_cpu_seconds(self) -> list[float]:
        """Returns the CPU time of the sender and of each receiver, if the tool reports them when it is complete."""
        return []

    def count_ejections(self) -> int | None:
        """Returns the ejection count of the sender's verdict, or None without a verdict."""
        return None


class PeerDriver(Driver):
    """A third-party tool whose receivers print `ready_marker` and later `complete_marker`."""

    ready_marker = "ready"
    complete_marker = "complete"

    def __init__(self, trial: Trial, settings: dict[str, str]) -> None:
        super().__init__(trial, settings)
        defaults = {name: str(value) for name, value in self.get_default_settings().items()}
        if unknown_names := settings.keys() - defaults.keys():
            raise ValueError(f"unknown settings {sorted(unknown_names)}; expected some of {sorted(defaults)}")
        self.settings = defaults | settings
        self.source_file = trial.source_directory / SINGLE_FILE_NAME
        self.receivers: list[Process] = []

    @abc.abstractmethod
    def get_default_settings(self) -> dict[str, object]:
        """Returns the best known settings for the case (journal/peer-settings.md)."""

    @abc.abstractmethod
    def make_receiver_command(self, index: int) -> Sequence[Argument]:
        """Returns the command that receives into get_copy_directory(`index`)."""

    def start_receivers(self) -> list[Process]:
        for index, host in enumerate(self.receiver_hosts):
            self.get_copy_directory(index).mkdir()
            self.receivers.append(self.start_process(host, self.make_receiver_command(index)))
        for receiver in self.receivers:
            self.wait_until_ready(receiver)
        return self.receivers

    def is_copy_complete(self, index: int) -> bool:
        return _has_printed(self.receivers[index], self.complete_marker)

    def get_copy_directory(self, index: int) -> Path:
        return self.trial.directory / self.receiver_hosts[index].name

    def get_send_rate(self) -> int | None:
        """Returns the link rate times the setting rate-factor, or None if that means no limit."""
        return round((self.case.rate or 0) * float(self.settings["rate-factor"])) or None

    def start_process(self, host: Host, command: Sequence[Argument]) -> Process:
        process = Process([*host.command_prefix, *command], self.trial.log_directory / f"{host.name}.log")
        self.trial.resources.callback(_kill_process_group, process)
        return process

    def wait_until_ready(self, process: Process) -> None:
        wait_until(lambda: _has_printed(process, self.ready_marker) or not process.is_running(), "a peer is ready")
        process.check_running()


def _has_printed(process: Process, marker: str) -> bool:
    return marker in process.read_output() or marker in process.read_log()


def _kill_process_group(process: Process) -> None:
    if process.is_running():
        os.killpg(process.pid, signal.SIGKILL)
    process.wait_for_exit()
