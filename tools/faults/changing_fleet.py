"""A fleet whose servers, roster and keys change while it reads a stream."""

import json
import random
import re
import signal
import time

from tools.faults.trial import MB, MBIT, Trial
from tools.testbed.nodes import Receiver, find_transfer, run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.removal import remove_path
from tools.testbed.spec import ClusterSpec
from tools.testbed.streams import StreamProducer, StreamReader, StreamSpec

SPOOL_BYTES = 2 * MB
STREAM_RATE = 2 * MBIT
READ_TIMEOUT_S = 60
SILENT_NEIGHBOUR_TIMEOUT_S = 60  # A member that joins late first waits this long for the stopped one.


class ChangingFleet:
    """Every member has a checking reader. The first quarter of the members is never touched."""

    def __init__(self, trial: Trial, member_count: int, day_count: int) -> None:
        self.trial = trial
        # The fan-out daemon knows every address that the fleet will ever use.
        self.cluster = trial.create_cluster(
            ClusterSpec(
                member_count + 2 * day_count,
                site_count=3,
                loss=0.01,
                receiver_options=("--stream-spool", str(SPOOL_BYTES)),
                sender_options=("--eject-after", "8s"),
            )
        )
        self.members = self.cluster.receivers[:member_count]
        self.untouched = self.members[:member_count // 4]
        self.absent: Receiver | None = None
        self.late_names: set[str] = set()
        self._joining_members: list[Receiver] = []  # Those that the latest change_servers() has started.
        self.removed_names: list[str] = []
        self._spares = self.cluster.receivers[member_count:]
        self._generator = random.Random(trial.variant.seed)
        self._outages: list[tuple[float, float]] = []
        self._stream = StreamSpec("updates", trial.variant.seed, 10**12, STREAM_RATE, burst_bytes=16_384)
        self.cluster.write_roster(self.members)
        self.cluster.start_receivers(self.members)
        self._transfer_options: dict[Receiver, list[str]] = {}
        self._readers = {member: StreamReader(self.cluster, member, self._stream) for member in self.members}
        self._producer = StreamProducer(self.cluster, self._stream)
        self._change_offset = 0
        self.wait_for_readers()

    def list_running(self) -> list[Receiver]:
        return [member for member in self.members if member is not self.absent]

    def change_servers(self) -> None:
        """Adds, removes, wipes, re-addresses and stops one server each, and starts the one that was stopped before."""
        candidates = [member for member in self.list_running() if member not in self.untouched]
        removed, wiped, moved, stopped = self._generator.sample(candidates, 4)
        added = self._spares.pop(0)
        for member in wiped, stopped:
            self._stop_server(member)
        remove_path(wiped.data_directory)
        moved.kill()
        moved.address = self._spares.pop().address
        moved.start("--listen", moved.address)
        self._joining_members = list(filter(None, [added, wiped, self.absent]))
        for member in self._joining_members:
            self._start_server(member)
        self.absent = stopped
        self._change_offset = self._producer.get_offset()

        self.members.remove(removed)
        self.members.append(added)
        self.cluster.write_roster(self.members)
        state_directory = self._producer.sender.state_directory
        result = run_treecast("reload", self._stream.name, "--stream", "--state-dir", state_directory)
        self.trial.check_condition("1 added, 1 removed, 1 moved" in result.stdout, f"reload gave {result}")
        wait_until(
            lambda: removed.get_transfer(self._stream.name)["ejection_reason"] == "removed", f"{removed.name} is told"
        )
        self._stop_server(removed)
        self.removed_names.append(removed.name)

    def wait_for_spool_expiry(self) -> None:
        """Waits until no spool can hold the bytes that the absent member needs next."""
        wait_until(lambda: self._producer.get_offset() > self._change_offset + 1.25 * SPOOL_BYTES, "the spools expire")
        self.wait_for_readers()

    def wait_for_readers(self) -> None:
        offset = self._producer.get_offset()
        for member in self.list_running():
            timeout_s = READ_TIMEOUT_S + (SILENT_NEIGHBOUR_TIMEOUT_S if member in self._joining_members else 0)
            wait_until(lambda: self._supervise_reader(member).get_offset() > offset, f"{member.name} reads", timeout_s)

    def add_key(self) -> None:
        """Makes the receivers accept a new key beside the old one, and the senders use the new one."""
        directory = self.cluster.directory / "new-keys"
        run_treecast("keygen", "--output-dir", directory).check_returncode()
        for path in self.cluster.key_directory.iterdir():
            path.write_text((directory / path.name).read_text() + path.read_text())
        self._reload_keys(2)
        self._restart_sender(is_destroyed=False)

    def remove_old_key(self) -> None:
        for path in self.cluster.key_directory.iterdir():
            path.write_text(path.read_text().splitlines()[0])
        self._reload_keys(1)

    def destroy_stream_sender(self) -> None:
        self._restart_sender(is_destroyed=True)

    def check_inventory(self, dataset: str) -> None:
        """Compares `treecast inventory` with the version that each member's disk has as its current one."""
        key_path = self.cluster.key_directory / "receiver.key"
        result = run_treecast("inventory", dataset, "--roster", self.cluster.roster_path, "--key", key_path, "--json")
        reported = {
            (entry["name"], version["current"])
            for entry in json.loads(result.stdout)["members"]
            for version in entry["datasets"]
        }
        stored = {(entry.name, entry.get_current_directory(dataset).resolve().name) for entry in self.list_running()}
        self.trial.check_condition(reported == stored, f"inventory and disks differ in {sorted(reported ^ stored)}")

    def finish_stream(self) -> None:
        """Ends the input, and checks the report and every reader."""
        self._producer.process.kill()
        report = self._producer.sender.wait_for_report(expected_exit_code=3)
        running_names = {member.name for member in self.list_running()}
        late_names = {entry["name"] for entry in report["joined_late"]}
        check = self.trial.check_condition
        check(late_names <= self.late_names, f"{late_names - self.late_names} joined late without a cause")
        check(late_names | set(report["delivered"]) == running_names, f"the stream ejected {report['ejected']}")
        check(report["removed"] == sorted(self.removed_names), f"the report lists {report['removed']} as removed")
        for member in self.list_running():
            reader = self._readers[member]
            check(reader.tail.wait_for_exit() == 0, f"tail failed: {reader.tail.describe_log()}")
            wait_until(lambda: reader.get_offset() == report["bytes"], f"the output of {member.name} equals the input")
        self.trial.record_figure("joined_late_count", len(late_names))
        self.trial.record_figure("longest_reader_stall_s", max(map(self._measure_stall, self.untouched)), maximum=10)

    def _start_server(self, member: Receiver) -> None:
        """Its reader starts at the producer's current offset."""
        member.start("--listen", member.address)
        member.wait_until_ready()
        self._transfer_options.pop(member, None)  # A new disk does not have the transfer yet.
        self._start_reader(member, self._producer.get_offset())
        self.late_names.add(member.name)

    def _supervise_reader(self, member: Receiver) -> StreamReader:
        """Restarts the reader of a late server if it exits because the receiver is still ejected, or names a gap or a
        take-over."""
        reader = self._readers[member]
        if reader.tail.is_running():
            return reader
        is_ejected = reader.wait_for_exit() == 3
        gap = re.search(r"the earliest offset after it is (\d+)", reader.tail.read_log())
        # The producer repeats its bytes, so each offset is valid after a take-over.
        take_over = re.search(r"pass --transfer (\S+)", reader.tail.read_log())
        if member.name not in self.late_names or not (is_ejected or gap or take_over):
            reader.tail.check_running()
        if take_over:
            self._transfer_options[member] = ["--transfer", take_over[1]]
        self._start_reader(member, int(gap[1]) if gap else reader.get_offset())
        return self._readers[member]

    def _start_reader(self, member: Receiver, offset: int) -> None:
        options = ["--mark-skipped-read", *self._transfer_options.get(member, [])]
        self._readers[member] = StreamReader(self.cluster, member, self._stream, offset, *options)

    def _stop_server(self, member: Receiver) -> None:
        self._readers.pop(member).tail.kill()
        member.kill()

    def _reload_keys(self, key_count: int) -> None:
        for member in self.list_running():
            member.process.send_signal(signal.SIGHUP)
            wait_until(lambda: f"reloaded {key_count} key" in member.process.read_log(), f"{member.name} has the keys")

    def _restart_sender(self, is_destroyed: bool) -> None:
        sender = self._producer.sender
        start_time = time.monotonic()
        sender.kill()
        if is_destroyed:
            remove_path(sender.state_directory)
            self.removed_names.clear()  # Only that state recorded them.
            offset = self._readers[self.untouched[0]].get_offset()
        else:
            offset = find_transfer(sender.read_stored_status(), self._stream.name)["spooled_offset"]
        options = ["--input-offset", str(offset), *(["--take-over"] if is_destroyed else [])]
        self._producer = StreamProducer(self.cluster, self._stream, *options, start_offset=offset)
        self._outages.append((start_time, time.monotonic()))
        self.wait_for_readers()

    def _measure_stall(self, member: Receiver) -> float:
        """Returns the longest time between two reads, less the part of it in which no sender ran."""
        times = [entry.time for entry in self._readers[member].read_timeline()]
        return max(
            end - begin - sum(max(0, min(end, up) - max(begin, down)) for down, up in self._outages)
            for begin, end in zip(times, times[1:])
        )
