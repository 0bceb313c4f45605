"""Runs a schedule in fixed time slots. Every host runs it by its own clock, so the hosts need no coordination."""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
import threading
import time

from tools.fleet.datasets import measure_source_size
from tools.fleet.faults import FaultKind, pause_host
from tools.fleet.lifecycle import remove_run_data
from tools.fleet.processes import Daemon, list_daemons, stop_daemons
from tools.fleet.sampler import SAMPLER_DAEMON
from tools.fleet.schedule import Slot, SlotKind, read_schedule
from tools.fleet.settings import Settings
from tools.fleet.values import FleetError, sleep_until, write_record
from tools.testbed.processes import REPOSITORY_ROOT, Argument

_MAX_START_DELAY_S = 300
_MAX_LATENESS_S = 1
_MAX_OUTPUT_CHARACTERS = 2000
_MAX_SAMPLE_COUNT = 300  # Bounds the size of a host's record.


class _SlotRunner:
    """Runs one slot on this host. A failed step is recorded in `failures`, and the later steps still run."""

    def __init__(self, settings: Settings, slot: Slot, dataset: str, slot_time: float) -> None:
        self.failures: list[str] = []
        self._settings, self._slot, self._dataset, self._slot_time = settings, slot, dataset, slot_time
        self._start_time = slot_time + slot.setup_s
        self._check_time = self._start_time + slot.run_s
        self._is_sender = settings.local_host == settings.hosts[0]

    def run_slot(self) -> None:
        sleep_until(self._slot_time)
        self._prepare_host()
        interval_s = max(self._slot.interval_s, self._slot.duration_s / _MAX_SAMPLE_COUNT)
        options: list[Argument] = ["--dataset", self._dataset, "--interval", interval_s]
        self._run_subcommand("sample", self._slot.name, *options, "--timeout", self._slot.duration_s)
        self._schedule_faults()
        if (lateness_s := time.time() - self._start_time) > _MAX_LATENESS_S:
            self.failures.append(f"the setup ended {lateness_s:.0f} s late")
        if self._slot.kind == SlotKind.COMMAND:
            self._run_foreign_command()
            stop_daemons([Daemon(self._settings, SAMPLER_DAEMON)], force=False)
            return
        if self._is_sender:
            self._run_sender()
        sleep_until(self._check_time)
        timeout_s = max(0.1, self._check_time + self._slot.check_s - time.time() - _MAX_LATENESS_S)
        self._run_subcommand("check", self._slot.name, "--dataset", self._dataset, "--timeout", timeout_s)

    def _run_subcommand(self, *words: Argument) -> None:
        command = [sys.executable, "-m", "tools.fleet", "--work-directory", self._settings.work_directory, *words]
        result = subprocess.run(
            list(map(str, command)),
            cwd=REPOSITORY_ROOT,
            env=os.environ | self._slot.environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        message = f"{words[0]}: {''.join(result.stdout.splitlines()[-1:])}"
        if result.returncode:
            self.failures.append(message)
        elif result.stdout:
            print(f"{self._slot.name}: {message}", flush=True)

    def _prepare_host(self) -> None:
        slot = self._slot
        if slot.kind == SlotKind.NEXT_VERSION:
            if self._is_sender:
                self._run_subcommand("change", "--percent", slot.change_percent, "--seed", slot.name)
            return
        remove_run_data(self._settings, keep_source=True)
        if slot.kind == SlotKind.COMMAND:
            return
        if self._is_sender and slot.kind == SlotKind.PUSH and measure_source_size(self._settings) != slot.size:
            self._run_subcommand("generate", f"{slot.size}b", "--seed", slot.name)
        # A receiver that started before all hosts had stopped theirs would fetch the previous slot's dataset.
        sleep_until(self._slot_time + slot.setup_s / 2)
        fanout_option = [] if slot.relay else ["--fanout"]
        self._run_subcommand("start", *fanout_option, *slot.start_options, "--", *slot.receive_options)
        if slot.kind == SlotKind.STREAM:
            self._run_subcommand("read-stream", slot.name, "--timeout", slot.duration_s)

    def _schedule_faults(self) -> None:
        settings, slot = self._settings, self._slot
        for fault in slot.faults:
            if fault.kind == FaultKind.IMPAIR:
                times: list[Argument] = ["--at", self._start_time + fault.after_s, "--duration", fault.duration_s]
                self._run_subcommand("impair", fault.target, f"{fault.rate}bit", *times)
            elif fault.target in settings.local_host.list_selectors():
                threading.Thread(target=pause_host, args=(settings, fault, self._start_time), daemon=True).start()
        if self._is_sender and slot.faults:
            faults = [vars(fault) | {"kind": fault.kind.value} for fault in slot.faults]
            write_record(settings.get_output_path(slot.name, "faults.json"), {"faults": faults})

    def _run_sender(self) -> None:
        slot = self._slot
        words: list[Argument] = ["push", slot.name, "--dataset", self._dataset]
        if slot.kind == SlotKind.STREAM:
            words = ["stream", slot.name, f"{slot.rate}bit", slot.stream_s]
        words += ["--relay"] if slot.relay else []
        sleep_until(self._start_time - _MAX_LATENESS_S)
        timeout_s = max(2 * _MAX_LATENESS_S, self._check_time - max(time.time(), self._start_time))
        words += ["--at", self._start_time, "--timeout", timeout_s, "--interval", slot.interval_s]
        self._run_subcommand(*words, "--", *slot.send_options)

    def _run_foreign_command(self) -> None:
        """Starts the command halfway through the setup, so that it can connect before FLEET_START_TIME."""
        settings, slot = self._settings, self._slot
        variables = {
            "FLEET_HOST_INDEX": str(settings.hosts.index(settings.local_host)),
            "FLEET_START_TIME": f"{self._start_time:.0f}",
            "FLEET_DATA_DIRECTORY": str(settings.data_directory),
        }
        sleep_until(self._slot_time + slot.setup_s / 2)
        environment = os.environ | slot.environment | variables
        output_path = settings.run_directory / "command.out"
        with output_path.open("wb") as output:
            process = subprocess.Popen(
                slot.command, shell=True, env=environment, stdout=output, stderr=output, start_new_session=True
            )
        try:
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(self._check_time - time.time())
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        exit_code, duration_s = process.wait(), time.time() - self._start_time
        text = output_path.read_text(errors="replace")[-_MAX_OUTPUT_CHARACTERS:]
        completion_s = None if exit_code else duration_s
        if slot.time_pattern and not exit_code:
            completion_s = next(map(float, slot.time_pattern.findall(text)), None)
        record = {"start_time": self._start_time, "completion_s": completion_s, "bytes": slot.size, "output": text}
        write_record(settings.get_output_path(slot.name, "command.json"), record | {"exit_code": exit_code})
        if completion_s is None:
            self.failures.append(f"command: exit code {exit_code}: {' '.join(text[-100:].split())}")


def run_series(settings: Settings, arguments: argparse.Namespace) -> int:
    """Runs the slots of a schedule from --at on. Exits with 1 if a step failed on this host."""
    slots = read_schedule(arguments.schedule)
    selectors = {selector for host in settings.hosts for selector in host.list_selectors()}
    for fault in (fault for slot in slots for fault in slot.faults):
        if fault.kind == FaultKind.PAUSE and fault.target not in selectors:
            raise FleetError(f"the target {fault.target!r} of a pause is not a host, SITE or SITE/RACK")
    if (delay_s := arguments.at - time.time()) > _MAX_START_DELAY_S:
        raise FleetError(f"--at is {delay_s:.0f} s ahead; expected at most {_MAX_START_DELAY_S}")
    slot_time, dataset, failure_count = round(arguments.at), "", 0
    try:
        for slot in slots:
            dataset = dataset if slot.kind == SlotKind.NEXT_VERSION else slot.name
            runner = _SlotRunner(settings, slot, dataset, slot_time)
            if time.time() < slot_time + slot.setup_s + slot.run_s:
                runner.run_slot()
            else:
                runner.failures.append("skipped, because its time has passed")
            for failure in runner.failures:
                print(f"{slot.name}: {failure}", flush=True)
            failure_count += len(runner.failures)
            slot_time += slot.duration_s
    finally:
        stop_daemons(list_daemons(settings), force=True)
    return 1 if failure_count else 0
