"""The steps of an upgrade. Each raises RuntimeError or TimeoutError if a promise is violated."""

import json
import os
import shutil
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import IO

from tools.testbed.cluster import Cluster
from tools.testbed.datasets import generate_dataset, invert_bytes, list_files_by_size
from tools.testbed.layout import SENDER_NAME
from tools.testbed.nodes import Receiver, Sender, find_transfer
from tools.testbed.polling import wait_until
from tools.testbed.processes import Argument
from tools.testbed.removal import remove_path
from tools.testbed.seeded_bytes import SeededBytes

DATASET = "reference"
STREAM = "updates"
DATASET_BYTES = 8_000_000
STREAM_STEP_BYTES = 200_000
TIMEOUT_S = 120


class RollingUpgrade:
    """One stream runs through all steps, and every member must store all of it."""

    _stream_sender: Sender
    _stream_input: IO[bytes]

    def __init__(self, cluster: Cluster, earlier_binary: Path, current_binary: Path) -> None:
        self._cluster = cluster
        self._earlier_binary = earlier_binary
        self._current_binary = current_binary
        self._sources: list[Path] = []  # Of the versions v1, v2, ...
        self._generator = SeededBytes(1)
        self._stream_content = b""

    def run_steps(self) -> None:
        cluster = self._cluster
        first_half, second_half = cluster.receivers[::2], cluster.receivers[1::2]
        print("starting the earlier release", flush=True)
        for receiver in cluster.receivers:
            receiver.set_binary(self._earlier_binary)
        cluster.start_receivers()
        self._push_version(self._earlier_binary)
        self._start_stream(self._earlier_binary)

        print("upgrading half of the receivers", flush=True)
        self._upgrade_receivers(first_half)
        for release, binary in ("earlier", self._earlier_binary), ("current", self._current_binary):
            print(f"running the {release} release's commands on the mixed fleet", flush=True)
            self._run_commands(binary)
        print("restoring a lost dataset on a member of each release, without a sender", flush=True)
        for receiver in first_half[-1], second_half[-1]:
            self._check_catch_up(receiver)

        print("upgrading the stream's sender", flush=True)
        self._stream_sender.terminate()
        self._start_stream(self._current_binary, "--input-offset", len(self._stream_content))
        print("upgrading the other receivers", flush=True)
        self._upgrade_receivers(second_half)
        self._push_version(self._current_binary)
        self._finish_stream()

    def _upgrade_receivers(self, receivers: Sequence[Receiver]) -> None:
        for receiver in receivers:
            receiver.process.terminate()
            self._write_stream()
            receiver.set_binary(self._current_binary)
            self._cluster.start_receivers([receiver])
            self._wait_for_stream()
        self._check_copies(self._sources[-1])

    def _run_commands(self, binary: Path) -> None:
        previous_number = len(self._sources)
        self._push_version(binary)
        self._run_sender(binary, "rollback", "--version", f"v{previous_number}")
        self._check_copies(self._sources[previous_number - 1])
        revoked_label = f"v{previous_number + 1}"
        self._run_sender(binary, "revoke", "--version", revoked_label)
        for receiver in self._cluster.receivers:
            if receiver.run_command("wait", DATASET, "--version", revoked_label, "--timeout", "0s").returncode == 0:
                raise RuntimeError(f"{receiver.name} still opens the gate of the revoked version {revoked_label}")
        self._run_sender(binary, "retire")
        for receiver in self._cluster.receivers:
            if receiver.get_current_directory(DATASET).exists():
                raise RuntimeError(f"{receiver.name} still has the retired dataset")
        self._push_version(binary)
        self._check_inventory(binary)
        self._write_stream()
        self._wait_for_stream()

    def _push_version(self, binary: Path) -> None:
        """Sends a small change of the previous version."""
        number = len(self._sources) + 1
        source = self._cluster.directory / f"source{number}"
        if self._sources:
            shutil.copytree(self._sources[-1], source)
            invert_bytes(list_files_by_size(source)[0], offset=number)
        else:
            generate_dataset(source, DATASET_BYTES, seed=1)
        self._sources.append(source)
        self._run_sender(binary, "send", source, "--version", f"v{number}")
        self._check_copies(source)

    def _run_sender(self, binary: Path, *arguments: Argument) -> None:
        sender = self._cluster.start_sender(DATASET, [*arguments, "--dataset", DATASET], binary_path=binary)
        sender.wait_for_report(timeout_s=TIMEOUT_S)

    def _check_copies(self, source: Path) -> None:
        if wrong_copies := self._cluster.find_wrong_copies(source, DATASET):
            raise RuntimeError(f"these copies differ from {source.name}: {wrong_copies}")

    def _check_inventory(self, binary: Path) -> None:
        cluster = self._cluster
        command: list[Argument] = [*cluster.fabric.get_command_prefix(SENDER_NAME), binary, "inventory", DATASET]
        command += ["--roster", cluster.roster_path, "--key", cluster.key_directory / "receiver.key"]
        command += ["--expect", f"v{len(self._sources)}", "--json"]
        result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=TIMEOUT_S)
        if result.returncode != 0:
            raise RuntimeError(f"inventory exited with {result.returncode}: {result.stdout}{result.stderr}")
        releases = {member["software_version"] for member in json.loads(result.stdout)["members"]}
        print(f"  the members run {', '.join(sorted(releases))}", flush=True)

    def _check_catch_up(self, receiver: Receiver) -> None:
        receiver.process.terminate()
        remove_path(receiver.data_directory / "datasets")
        self._cluster.start_receivers([receiver])
        label = f"v{len(self._sources)}"
        result = receiver.run_command("wait", DATASET, "--version", label, "--timeout", f"{TIMEOUT_S}s")
        if result.returncode != 0:
            raise RuntimeError(f"{receiver.name} has not restored the dataset: {result.stderr}")
        self._check_copies(self._sources[-1])

    def _start_stream(self, binary: Path, *options: Argument) -> None:
        read_descriptor, write_descriptor = os.pipe()
        self._stream_input = self._cluster.resources.enter_context(open(write_descriptor, "wb", buffering=0))
        arguments = ["stream", STREAM, *options]
        stdin = open(read_descriptor, "rb")
        self._stream_sender = self._cluster.start_sender(STREAM, arguments, stdin, binary_path=binary)
        self._write_stream()
        self._wait_for_stream()

    def _write_stream(self) -> None:
        content = self._generator.read(STREAM_STEP_BYTES)
        self._stream_input.write(content)
        self._stream_content += content

    def _wait_for_stream(self) -> None:
        offset = len(self._stream_content)
        for receiver in self._cluster.receivers:

            def has_offset() -> bool:
                self._stream_sender.check_running()
                status = receiver.get_status()
                if mismatches := [text for text in status.get("warnings", []) if "version mismatch" in text]:
                    raise RuntimeError(f"{receiver.name} reports: {mismatches[0]}")
                return find_transfer(status, STREAM).get("durable_offset") == offset

            wait_until(has_offset, f"{receiver.name} has stored the stream up to offset {offset}", TIMEOUT_S)

    def _finish_stream(self) -> None:
        self._stream_input.close()
        self._stream_sender.wait_for_report(timeout_s=TIMEOUT_S)
        for receiver in self._cluster.receivers:
            tail = self._cluster.start_tail(receiver, STREAM, "--from-offset", 0)
            assert tail.stdout_pipe
            if tail.stdout_pipe.read() != self._stream_content or tail.wait_for_exit(TIMEOUT_S) != 0:
                raise RuntimeError(f"the stream at {receiver.name} differs from the input: {tail.describe_log()}")
