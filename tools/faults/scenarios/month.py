"""A month of operation: nightly versions and one continuous stream, on a fleet that changes every day."""

import shutil
from pathlib import Path

from tools.faults.changing_fleet import ChangingFleet
from tools.faults.trial import FANOUT_LAYER_PATHS, MB, Scenario, Trial
from tools.testbed.datasets import list_files_by_size, write_seeded_file
from tools.testbed.nodes import Receiver, Sender
from tools.testbed.polling import wait_until

DATASET = "reference"


class Month:
    def __init__(self, trial: Trial) -> None:
        self.trial = trial
        self.day_count = trial.select_size(30, 4)
        self.fleet = ChangingFleet(trial, trial.select_size(60, 9), self.day_count)
        self.cluster = self.fleet.cluster
        self.sources = [trial.generate_source(self.cluster, 2 * MB)]  # By day.

    def run_days(self) -> None:
        self._push_version(0)
        canary_day, rollback_day, rotation_day, push_loss_day, stream_loss_day = self.trial.select_size(
            (5, 10, 15, 20, 25), (1, 2, 1, 3, 4)
        )
        for day in range(1, self.day_count + 1):
            self.fleet.change_servers()
            self._edit_source(day)
            if day == rotation_day:
                self.fleet.add_key()
            if day == rotation_day + 2:
                self.fleet.remove_old_key()
            if day == canary_day:
                self._push_canary(day)
            if day == push_loss_day:
                self._destroy_sender_during_push(day)
            self._push_version(day)
            if day == rollback_day:
                self._roll_back_and_revoke(day)
            if day == stream_loss_day:
                self.fleet.destroy_stream_sender()
            self.fleet.check_inventory(DATASET)
            self.fleet.wait_for_spool_expiry()
        self.fleet.finish_stream()

    def _edit_source(self, day: int) -> None:
        """Replaces the largest file and adds another."""
        source = Path(shutil.copytree(self.sources[-1], self.cluster.directory / f"day{day}"))
        write_seeded_file(list_files_by_size(source)[0], MB, f"changed {day}")
        write_seeded_file(source / f"added{day}.bin", 10_000, f"added {day}")
        self.sources.append(source)

    def _start_push(self, day: int, *options: str) -> Sender:
        return self.cluster.start_send(self.sources[day], DATASET, "--version", f"day{day}", *options)

    def _push_version(self, day: int) -> None:
        self._check_verdict(self._start_push(day))
        self._check_copies(day, self.fleet.list_running())

    def _push_canary(self, day: int) -> None:
        canary, *others = self.fleet.untouched
        self._start_push(day, "--only", f"name={canary.name}").wait_for_report()
        self._check_copies(day, [canary])
        self._check_copies(day - 1, others)

    def _destroy_sender_during_push(self, day: int) -> None:
        sender = self._start_push(day, "--max-rate", "1mbit")
        wait_until(lambda: sender.get_status().get("counters", {}).get("data_bytes_sent", 0) > MB / 4, "a part is sent")
        sender.check_running()
        sender.kill()
        shutil.rmtree(sender.state_directory / "datasets")

    def _roll_back_and_revoke(self, day: int) -> None:
        for command, label in ("rollback", f"day{day - 1}"), ("revoke", f"day{day}"):
            self._check_verdict(self.cluster.start_sender(DATASET, [command, "--dataset", DATASET, "--version", label]))
        self._check_copies(day - 1, self.fleet.list_running())
        for member in self.fleet.list_running():
            gate = member.run_command("wait", DATASET, "--version", f"day{day}", "--timeout", "0s")
            self.trial.check_condition(gate.returncode == 1, f"{member.name} accepts the revoked version")

    def _check_verdict(self, sender: Sender) -> None:
        report = sender.wait_for_report(expected_exit_code=3 if self.fleet.absent else 0)
        expected_names = sorted(member.name for member in self.fleet.list_running())
        violation = f"{report['version']} ejected {report['ejected']}"
        self.trial.check_condition(report["delivered"] == expected_names, violation)

    def _check_copies(self, day: int, members: list[Receiver]) -> None:
        wrong_copies = self.cluster.find_wrong_copies(self.sources[day], DATASET, members)
        self.trial.check_condition(not wrong_copies, f"{sorted(wrong_copies)} lack the version of day {day}")


SCENARIOS = {"month": Scenario(lambda trial: Month(trial).run_days(), FANOUT_LAYER_PATHS)}
