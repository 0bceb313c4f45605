"""What recorded pushes and streams have in common: progress, faults, and the checks at the verdict."""

import abc
import itertools
from collections.abc import Mapping, Sequence

from tools.faults import promises
from tools.faults.recorder import Recorder
from tools.faults.trial import Trial
from tools.testbed.cluster import Cluster
from tools.testbed.nodes import JsonObject, Receiver, Sender
from tools.testbed.polling import wait_until
from tools.testbed.processes import kill_processes

MAX_STALL_S = 10
STALL_GOAL_S = 2


class RecordedTransfer(abc.ABC):
    """A running transfer whose nodes are being recorded. Subclasses start the sender and call _attach_sender."""

    sender: Sender

    def __init__(self, trial: Trial, cluster: Cluster, name: str, version: str | None, total_bytes: int) -> None:
        self.trial = trial
        self.cluster = cluster
        self.name = name
        self.version = version
        self.total_bytes = total_bytes
        self.timeout_s = trial.select_size(600, 120)
        self.recorder = Recorder(cluster, name, version)
        trial.resources.callback(self.recorder.stop_sampling)

    def get_transfer(self, receiver: Receiver) -> JsonObject:
        return receiver.get_transfer(self.name, self.version)

    def wait_for_progress(self, fraction: float) -> None:
        """Waits until the sender has sent `fraction` of the data."""

        def has_progressed() -> bool:
            self.sender.check_running()
            return bool(self.sender.get_status().get("sent_offset", 0) >= fraction * self.total_bytes)

        wait_until(has_progressed, f"{fraction:.0%} of {self.name} is sent", self.timeout_s)

    def wait_for_member_state(self, receiver: Receiver, state: str) -> None:
        """Waits until the sender's status shows `receiver` in `state`."""

        def has_state() -> bool:
            self.sender.check_running()
            members = self.sender.get_status().get("members", [])
            return any(member["name"] == receiver.name and member["state"] == state for member in members)

        wait_until(has_state, f"the sender shows {receiver.name} as {state}", self.timeout_s)

    def find_busiest_head(self) -> Receiver:
        """Returns the receiver with the most children, and records their number."""
        counts = {entry: len(self.get_transfer(entry).get("children", [])) for entry in self.cluster.receivers}
        head = max(counts, key=lambda receiver: counts[receiver])
        minimum = 30 if self.trial.variant.tree_shape == "classic" else 1
        self.trial.record_figure("busiest_head_children", counts[head], minimum)
        self.trial.check_condition(counts[head] > 0, "no receiver reports a child")
        return head

    def kill_receivers(self, receivers: Sequence[Receiver]) -> None:
        """Kills `receivers` at the same time, and records what their disks hold."""
        kill_processes([receiver.process for receiver in receivers])
        self.record_disks(receivers)

    def record_disks(self, receivers: Sequence[Receiver]) -> None:
        """`receivers` must be stopped."""
        for receiver in receivers:
            self.recorder.record_stored_state(receiver, self._measure_stored_bytes(receiver))

    def check_notice(self, receiver: Receiver, reason: str) -> None:
        """P5: the ejected `receiver` names `reason` in its own status and log."""
        description = f"the status of {receiver.name} shows ejection_reason {reason} (P5)"
        wait_until(lambda: self.get_transfer(receiver).get("ejection_reason") == reason, description)
        wait_until(lambda: reason in receiver.process.read_log(), f"the log of {receiver.name} names {reason} (P5)")

    def check_stalls(self, survivors: Sequence[Receiver]) -> None:
        """P6. Call it after the verdict."""
        stalls = {entry.name: promises.measure_longest_stall(self.recorder.members[entry.name]) for entry in survivors}
        self._check_longest_stall("longest_stall_s", stalls)

    @abc.abstractmethod
    def _measure_stored_bytes(self, receiver: Receiver) -> int:
        """Returns the highest durable offset that the stopped `receiver` can rightly have claimed."""

    def _check_longest_stall(self, figure_name: str, stalls: Mapping[str, float]) -> None:
        stall_s, name = max((stall_s, name) for name, stall_s in stalls.items())
        self.trial.record_figure(figure_name, stall_s)
        self.trial.check_goal(figure_name, STALL_GOAL_S)
        self.trial.check_condition(stall_s <= MAX_STALL_S, f"{name}: P6: {figure_name} is {stall_s:.1f}")

    def _attach_sender(self, sender: Sender) -> None:
        self.sender = self.recorder.sender = sender

    def _check_verdict(self, expected_ejections: Mapping[str, str]) -> JsonObject:
        """Waits for the sender's exit, checks its report and the record, and returns the report."""
        exit_code = self.sender.wait_for_exit(self.timeout_s)
        self.recorder.stop_sampling()
        violations = self.trial.findings.violations
        for name, record in self.recorder.members.items():
            for find_violations in (promises.find_unfounded_confirmations, promises.find_lost_durable_data):
                violations += [f"{name}: {violation}" for violation in itertools.islice(find_violations(record), 1)]
        if exit_code not in (0, 3):
            raise RuntimeError(f"the sender exited with code {exit_code}: {self.sender.describe_log()}")
        report: JsonObject = self.sender.read_report()
        violations += promises.find_report_errors(report, exit_code, self.recorder.members)
        ejections = {entry["name"]: entry["reason"] for entry in report["ejected"]}
        self.trial.check_condition(
            ejections == expected_ejections, f"P7: the ejections are {ejections}, expected {expected_ejections}"
        )
        self.trial.check_condition(
            report["bytes"] == self.total_bytes, f"the report has {report['bytes']} bytes, expected {self.total_bytes}"
        )
        self.trial.record_figure("duration_s", report["duration_s"])
        self.trial.record_figure("ejection_count", len(ejections))
        return report
