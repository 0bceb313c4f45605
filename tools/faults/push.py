"""A recorded dataset push."""

from collections.abc import Mapping, Sequence
from pathlib import Path

from tools.faults.recorder import was_any_file_written
from tools.faults.stored_data import measure_copy_prefix, measure_frame_file_prefix
from tools.faults.transfer import RecordedTransfer
from tools.faults.trial import Trial
from tools.testbed.cluster import Cluster
from tools.testbed.datasets import count_file_bytes, invert_bytes
from tools.testbed.hashing import hash_files
from tools.testbed.nodes import JsonObject, Receiver
from tools.testbed.polling import wait_until
from tools.testbed.processes import Argument
from tools.testbed.removal import remove_path


class Push(RecordedTransfer):
    """Starts `treecast send` of `source` with `options`."""

    version: str

    def __init__(
        self,
        trial: Trial,
        cluster: Cluster,
        source: Path,
        *options: Argument,
        dataset: str = "reference",
        version: str = "v1",
    ) -> None:
        super().__init__(trial, cluster, dataset, version, count_file_bytes(source))
        self._source = source
        self._version_option = ("--version", version)
        self._options = options
        self.start_sender()

    def start_sender(self) -> None:
        """Runs the send command, which resumes the push if an earlier sender has ended."""
        self._attach_sender(self.cluster.start_send(self._source, self.name, *self._version_option, *self._options))

    def probe_gate(self, receiver: Receiver) -> int:
        """Returns the exit code of `wait --timeout 0s` for this version."""
        return receiver.run_command("wait", self.name, *self._version_option, "--timeout", "0s").returncode

    def erase_disk(self, receiver: Receiver) -> None:
        """`receiver` must be stopped."""
        self.recorder.record_disk_fault(receiver)
        remove_path(receiver.data_directory)

    def damage_disk(self, receiver: Receiver) -> int:
        """Inverts the first byte of each generated file on the disk of the stopped `receiver`. Returns their number."""
        self.recorder.record_disk_fault(receiver)
        paths = [path for path in receiver.data_directory.rglob("file*.bin") if path.stat().st_size > 0]
        for path in paths:
            invert_bytes(path, 0)
        return len(paths)

    def check_delivery(self, expected_ejections: Mapping[str, str] | None = None) -> JsonObject:
        """Waits for the verdict, checks the record and each delivered copy, and returns the report.

        `expected_ejections` maps the name of each member that must be ejected to the reason.
        """
        report = self._check_verdict(expected_ejections or {})
        self._check_copies([self.cluster.get_receiver(name) for name in report["delivered"]])
        reported_digests = {entry["path"]: entry["sha256"] for entry in report["files"]}
        self.trial.check_condition(reported_digests == hash_files(self._source), "P2: the report has wrong digests")
        return report

    def check_catch_up(self, receivers: Sequence[Receiver]) -> None:
        """Checks that `receivers` obtain the version from their neighbours, after the sender has exited."""
        for receiver in receivers:
            wait_until(lambda: self.probe_gate(receiver) == 0, f"{receiver.name} has caught up", self.timeout_s)
        self._check_copies(receivers)

    def _measure_stored_bytes(self, receiver: Receiver) -> int:
        """Returns the end of the prefix that is both correct in the staged files and listed in their frame file."""
        if self.probe_gate(receiver) == 0:
            return self.total_bytes
        dataset_directory = receiver.get_current_directory(self.name).parent
        stored_bytes = 0
        for frame_file in dataset_directory.glob("logs/*/frames"):
            directory = frame_file.with_name("staging")
            if not directory.exists():
                directory = dataset_directory / "versions" / self.version
            prefix_bytes = min(measure_frame_file_prefix(frame_file), measure_copy_prefix(self._source, directory))
            stored_bytes = max(stored_bytes, prefix_bytes)
        return stored_bytes

    def _check_copies(self, receivers: Sequence[Receiver]) -> None:
        for receiver in receivers:
            self.trial.check_condition(self.probe_gate(receiver) == 0, f"{receiver.name}: P3: the job gate is closed")
            initial_fingerprint = self.recorder.members[receiver.name].fingerprint_at_completion
            directory = receiver.get_current_directory(self.name)
            self.trial.check_condition(
                initial_fingerprint is None or not was_any_file_written(initial_fingerprint, directory),
                f"{receiver.name}: P2: files were written after the dataset was reported complete",
            )
        for name, files in self.cluster.find_wrong_copies(self._source, self.name, receivers).items():
            self.trial.findings.violations.append(f"{name}: P2: {len(files)} files differ, such as {files[0]!r}")
