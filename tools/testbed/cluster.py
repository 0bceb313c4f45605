"""A cluster of real treecast processes on one machine.

    with Cluster(ClusterSpec(receiver_count=8, loss=0.01)) as cluster:
        source = generate_dataset(cluster.directory / "source", 100_000_000, seed=1)
        cluster.start_receivers()
        report = cluster.start_send(source, "reference", "--version", "v1").wait_for_report()
        assert cluster.find_wrong_copies(source, "reference") == {}
"""

import contextlib
import csv
import dataclasses
import os
import shutil
import tempfile
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO

from tools.testbed.datasets import find_differing_files
from tools.testbed.hashing import hash_files
from tools.testbed.fabrics import Fabric, FanoutFabric, NamespaceFabric
from tools.testbed.layout import SENDER_NAME, Placement, place_receivers
from tools.testbed.namespaces import Network
from tools.testbed.nodes import Receiver, Sender, run_treecast
from tools.testbed.ports import reserve_port
from tools.testbed.processes import Argument, Process, get_binary_path, kill_processes
from tools.testbed.spec import ClusterSpec, DataPath
from tools.testbed.tmpfs import mount_tmpfs


class Cluster:
    """Keys, roster, network and receivers under one temporary directory in `parent_directory`.

    The receivers exist but are not started. Leaving the context kills every process, copies the logs to
    `saved_log_directory` if one is given, deletes everything else, and raises RuntimeError if a process crashed.
    """

    def __init__(
        self, spec: ClusterSpec, parent_directory: Path | None = None, saved_log_directory: Path | None = None
    ) -> None:
        self.spec = spec
        self.receivers: list[Receiver] = []  # In roster order.
        self._all_receivers: list[Receiver] = []
        self._processes: list[Process] = []
        with contextlib.ExitStack() as resources:
            temporary_directory = tempfile.TemporaryDirectory(prefix="treecast-", dir=parent_directory)
            self.directory = Path(resources.enter_context(temporary_directory)).resolve()
            self.directory.chmod(0o755)  # A private parent would restrict the copies of every source in it.
            self.roster_path = self.directory / "roster.csv"
            self.key_directory = self.directory / "keys"
            self.log_directory = self.directory / "logs"
            self.log_directory.mkdir()
            if saved_log_directory:
                resources.callback(shutil.copytree, self.log_directory, saved_log_directory, dirs_exist_ok=True)
            if spec.tmpfs_bytes:
                resources.enter_context(mount_tmpfs(self.directory / "data", spec.tmpfs_bytes))
            run_treecast("keygen", "--output-dir", self.key_directory).check_returncode()
            self._create_nodes(resources)
            self.resources = resources.pop_all()

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *exception_info: object) -> None:
        with self.resources:
            crashed = [process for process in self._list_processes() if process.has_crashed()]
            if crashed:
                raise RuntimeError(f"{len(crashed)} processes crashed; {crashed[0].describe_log()}")

    def start_receivers(self, receivers: Sequence[Receiver] | None = None) -> None:
        """Starts `receivers` (default: all) and waits until each answers a status query."""
        receivers = self.receivers if receivers is None else receivers
        for receiver in receivers:
            receiver.start()
        for receiver in receivers:
            receiver.wait_until_ready()

    def start_send(self, source: Path, dataset: str, *options: Argument) -> Sender:
        return self.start_sender(dataset, ["send", source, "--dataset", dataset, *options])

    def start_stream(self, name: str, *options: Argument) -> tuple[Sender, IO[bytes]]:
        """Returns a new `treecast stream` process and the unbuffered pipe to its stdin."""
        read_descriptor, write_descriptor = os.pipe()
        sender_input = self.resources.enter_context(open(write_descriptor, "wb", buffering=0))
        return self.start_sender(name, ["stream", name, *options], open(read_descriptor, "rb")), sender_input

    def start_tail(self, receiver: Receiver, name: str, *options: Argument) -> Process:
        """Returns a new `treecast tail` process whose stdout is a pipe."""
        command: list[Argument] = [get_binary_path(), "tail", name, "--data-dir", receiver.data_directory, *options]
        return self.start_process(f"tail-{receiver.name}", command, pipe_stdout=True)

    def start_sender(
        self,
        transfer_name: str,
        arguments: Sequence[Argument],
        stdin: IO[bytes] | None = None,
        state_directory: Path | None = None,
        wrapper: Sequence[Argument] = (),
        binary_path: Path | None = None,
    ) -> Sender:
        """Starts `treecast ARGUMENTS` with the cluster's sender options, which those in `arguments` override."""
        subcommand, *own_arguments = arguments
        command = [*wrapper, *self.fabric.get_command_prefix(SENDER_NAME), binary_path or get_binary_path(), subcommand]
        command += ["--roster", self.roster_path, "--key", self.key_directory / "sender.key", "--mtu", self.spec.mtu]
        command += ["--site", self.receivers[0].placement.site]
        command += [*self.fabric.sender_options, *self.spec.sender_options, *own_arguments]
        state_directory = state_directory or self.directory / "state"
        sender = Sender(transfer_name, command, self._get_log_path("sender"), state_directory, stdin)
        self._processes.append(sender)
        return sender

    def start_process(
        self, log_name: str, command: Sequence[Argument], stdin: IO[bytes] | None = None, pipe_stdout: bool = False
    ) -> Process:
        """Starts any `command` as a process that ends with the cluster."""
        process = Process(command, self._get_log_path(log_name), stdin, pipe_stdout)
        self._processes.append(process)
        return process

    def create_impostor(self, receiver: Receiver, name: str, key_path: Path | None = None) -> Receiver:
        """Returns a receiver, not started, that uses the address of `receiver` with another `name` or key."""
        return self._create_receiver(dataclasses.replace(receiver.placement, name=name), receiver.address, key_path)

    def write_roster(self, receivers: Sequence[Receiver], archives: Sequence[Receiver] = ()) -> None:
        with self.roster_path.open("w") as roster:
            writer = csv.writer(roster, lineterminator="\n")
            writer.writerow(["name", "address", "site", "rack", *(["role"] if archives else [])])
            for receiver in receivers:
                row = [receiver.name, receiver.address, receiver.placement.site, receiver.placement.rack]
                writer.writerow([*row, "archive"] if receiver in archives else row)

    def get_receiver(self, name: str) -> Receiver:
        return next(receiver for receiver in self.receivers if receiver.name == name)

    def sum_counter(self, counter_name: str) -> int:
        return sum(receiver.get_counter(counter_name) for receiver in self.receivers)

    def get_fanout(self) -> FanoutFabric:
        if not isinstance(self.fabric, FanoutFabric):
            raise ValueError(f"data path {self.spec.data_path} has no fan-out layer")
        return self.fabric

    def get_network(self) -> Network:
        if not isinstance(self.fabric, NamespaceFabric):
            raise ValueError(f"data path {self.spec.data_path} has no network namespaces")
        return self.fabric.network

    def find_wrong_copies(
        self, source: Path, dataset: str, receivers: Sequence[Receiver] | None = None
    ) -> dict[str, list[str]]:
        """Maps each of `receivers` (default: all) whose published copy differs from `source` to the wrong files."""
        expected_digests = hash_files(source)
        receivers = self.receivers if receivers is None else receivers
        directories = [receiver.get_current_directory(dataset) for receiver in receivers]
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            differences = pool.map(lambda directory: find_differing_files(expected_digests, directory), directories)
            return {receiver.name: files for receiver, files in zip(receivers, differences) if files}

    def _create_nodes(self, resources: contextlib.ExitStack) -> None:
        spec = self.spec
        placements = place_receivers(spec.receiver_count, spec.site_count, spec.rack_size, spec.receivers_per_host)
        self.fabric = self._create_fabric(placements, resources)
        ports = [resources.enter_context(reserve_port()) for _ in range(spec.receivers_per_host)]
        resources.callback(lambda: kill_processes(self._list_processes()))
        for index, placement in enumerate(placements):
            address = f"{self.fabric.get_ip_address(placement.host)}:{ports[index % len(ports)]}"
            self.receivers.append(self._create_receiver(placement, address))
        self.write_roster(self.receivers)
        if isinstance(self.fabric, FanoutFabric):
            self._processes.append(self.fabric.start_daemon(self.roster_path, self._get_log_path("fanout")))

    def _create_fabric(self, placements: Sequence[Placement], resources: contextlib.ExitStack) -> Fabric:
        if self.spec.data_path.uses_namespaces():
            return NamespaceFabric(self.spec, placements, resources)
        if self.spec.data_path is DataPath.LOOPBACK:
            return Fabric(self.spec, placements)
        return FanoutFabric(self.spec, placements, resources, self.log_directory)

    def _create_receiver(self, placement: Placement, address: str, key_path: Path | None = None) -> Receiver:
        is_name_in_use = any(receiver.name == placement.name for receiver in self._all_receivers)
        file_name = f"{placement.name}-{len(self._all_receivers)}" if is_name_in_use else placement.name
        command: list[Argument] = [*self.fabric.get_command_prefix(placement.host), get_binary_path(), "receive"]
        command += ["--key", key_path or self.key_directory / "receiver.key"]
        command += [*self.fabric.receiver_options, *self.spec.receiver_options]
        log_path = self.log_directory / f"{file_name}.log"
        receiver = Receiver(placement, address, self.directory / "data" / file_name, log_path, command)
        self._all_receivers.append(receiver)
        return receiver

    def _get_log_path(self, log_name: str) -> Path:
        return self.log_directory / f"{log_name}-{len(self._processes)}.log"

    def _list_processes(self) -> list[Process]:
        return self._processes + [process for receiver in self._all_receivers for process in receiver.processes]
