"""Polls the status of every node while a transfer runs."""

import dataclasses
import functools
import json
import threading
import time
from collections.abc import Callable
from pathlib import Path

from tools.faults.record import FileState, Fingerprint, MemberRecord, MemberSample, ReceiverSample
from tools.testbed.cluster import Cluster
from tools.testbed.hashing import hash_files
from tools.testbed.nodes import Receiver, Sender, find_transfer

_MIN_INTERVAL_S = 0.1
_MAX_QUERIES_PER_S = 1000
_QUERY_TIMEOUT_S = 2


def _read_file_state(path: Path) -> FileState:
    status = path.stat()
    return FileState(status, hash_files(path).get(path.name) if status.st_nlink > 1 else None)


def take_fingerprint(directory: Path) -> Fingerprint:
    """Returns {} if `directory` does not exist, or loses a file meanwhile."""
    try:
        paths = [path for path in directory.rglob("*") if path.is_file()]
        return {str(path.relative_to(directory)): _read_file_state(path) for path in paths}
    except FileNotFoundError:
        return {}


def was_any_file_written(before: Fingerprint, directory: Path) -> bool:
    after = take_fingerprint(directory)

    def was_written(name: str) -> bool:
        old, new = before[name].status, after[name].status
        if any(getattr(old, field) != getattr(new, field) for field in ("st_ino", "st_size", "st_mode", "st_mtime_ns")):
            return True
        # Deleting an older version removes hard links, which advances the change time and would hide a write.
        if new.st_nlink < old.st_nlink:
            return before[name].digest != hash_files(directory / name).get(Path(name).name)
        return old.st_ctime_ns != new.st_ctime_ns

    return before.keys() != after.keys() or any(map(was_written, before))


class Recorder:
    """Samples each node on its own thread, so that a paused node delays no other's samples."""

    def __init__(self, cluster: Cluster, transfer_name: str, version: str | None) -> None:
        self.members = {receiver.name: MemberRecord() for receiver in cluster.receivers}
        self.sender: Sender | None = None
        self._transfer_name = transfer_name
        self._version = version
        self._record_path = cluster.log_directory / f"record-{transfer_name}-{version or 'stream'}.json"
        self._interval_s = max(_MIN_INTERVAL_S, len(cluster.receivers) / _MAX_QUERIES_PER_S)
        self._stop_event = threading.Event()
        samplers: list[Callable[[], None]] = [self._sample_sender]
        samplers += [functools.partial(self._sample_receiver, receiver) for receiver in cluster.receivers]
        self._threads = [threading.Thread(target=self._run_sampler, args=[sampler]) for sampler in samplers]
        for thread in self._threads:
            thread.start()

    def stop_sampling(self) -> None:
        """Takes a last sample of each node, and writes the record beside the cluster's logs."""
        if self._stop_event.is_set():
            return
        self._stop_event.set()
        for thread in self._threads:
            thread.join()
        for record in self.members.values():
            record.reported.sort()
        document = {name: dataclasses.asdict(record) for name, record in self.members.items()}
        self._record_path.write_text(json.dumps(document))

    def record_stored_state(self, receiver: Receiver, stored_bytes: int) -> None:
        """Records what the disk of the stopped `receiver` holds."""
        state = find_transfer(receiver.read_stored_status(), self._transfer_name, self._version).get("state", "absent")
        sample = ReceiverSample(time.monotonic(), len(receiver.processes), state, stored_bytes, is_stored_state=True)
        self.members[receiver.name].reported.append(sample)

    def record_disk_fault(self, receiver: Receiver) -> None:
        record = self.members[receiver.name]
        record.first_disk_fault_time = min(record.first_disk_fault_time, time.monotonic())
        record.fingerprint_at_completion = None

    def _run_sampler(self, take_sample: Callable[[], None]) -> None:
        while not self._stop_event.wait(self._interval_s):
            take_sample()
        take_sample()

    def _sample_receiver(self, receiver: Receiver) -> None:
        query_time, incarnation = time.monotonic(), len(receiver.processes)
        transfer = find_transfer(receiver.get_status(_QUERY_TIMEOUT_S), self._transfer_name, self._version)
        if not transfer or incarnation != len(receiver.processes):
            return
        record = self.members[receiver.name]
        record.reported.append(ReceiverSample(query_time, incarnation, transfer["state"], transfer["durable_offset"]))
        if transfer["state"] == "complete" and record.fingerprint_at_completion is None:
            record.fingerprint_at_completion = take_fingerprint(receiver.get_current_directory(self._transfer_name))

    def _sample_sender(self) -> None:
        status = self.sender.get_status(_QUERY_TIMEOUT_S) if self.sender else {}
        reply_time = time.monotonic()
        for member in status.get("members", []):
            offsets = member["confirmed_offset"], status["confirmed_offset"], status["bytes"]
            self.members[member["name"]].confirmed.append(MemberSample(reply_time, member["state"], *offsets))
