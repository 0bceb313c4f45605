"""Runs treecast through its documented command line only."""

import contextlib
import os
from collections.abc import Sequence
from pathlib import Path
from unittest import mock

from bench.drivers.base import Driver, Trial
from tools.testbed.cluster import Cluster
from tools.testbed.fabrics import MULTICAST_GROUP, Fabric
from tools.testbed.layout import Placement
from tools.testbed.namespaces import Network
from tools.testbed.processes import Process
from tools.testbed.spec import ClusterSpec, DataPath

DATASET_NAME = "benchmark"


class _SharedFabric(Fabric):
    def __init__(self, spec: ClusterSpec, placements: Sequence[Placement], network: Network) -> None:
        super().__init__(spec, placements)
        self._network = network
        if spec.data_path is DataPath.MULTICAST:
            self.sender_options = ["--multicast", MULTICAST_GROUP]

    def get_ip_address(self, host: str) -> str:
        return self._network[host].address

    def get_command_prefix(self, host: str) -> list[str]:
        return self._network[host].command_prefix


class SharedNetworkCluster(Cluster):
    """A cluster on an existing `network`, which outlives it. The fan-out data path runs on loopback instead."""

    def __init__(self, spec: ClusterSpec, network: Network, directory: Path, log_directory: Path | None) -> None:
        self._network = network
        super().__init__(spec, directory, log_directory)

    def _create_fabric(self, placements: Sequence[Placement], resources: contextlib.ExitStack) -> Fabric:
        if self.spec.data_path.uses_namespaces():
            return _SharedFabric(self.spec, placements, self._network)
        return super()._create_fabric(placements, resources)


class TreecastDriver(Driver):
    """Settings: `binary`; `kill-head-at`, a fraction of T1; a name in capitals, which is an environment variable of
    every node. Any other becomes --NAME=VALUE of `treecast send`."""

    has_verdict = True

    def __init__(self, data_path: DataPath, trial: Trial, settings: dict[str, str]) -> None:
        super().__init__(trial, settings)
        self.uses_network = data_path.uses_namespaces()
        options = {name: value for name, value in settings.items() if not name.isupper()}
        variables = {name: value for name, value in settings.items() if name.isupper()}
        if binary := options.pop("binary", None):
            variables["TREECAST_BINARY"] = binary
        trial.resources.enter_context(mock.patch.dict(os.environ, variables))
        self._kill_seconds = float(options.pop("kill-head-at", "inf")) * (self.case.t1_seconds or 1)
        self._killed_indices: set[int] = set()
        spec = ClusterSpec(
            receiver_count=self.case.receiver_count,
            data_path=data_path,
            site_count=self.case.site_count,
            mtu=self.case.mtu,
            loss=self.case.loss,
            link_rate=self.case.rate,
            site_round_trip_s=self.case.site_round_trip_seconds,
            sender_options=tuple(f"--{name}={value}" for name, value in options.items()),
        )
        cluster = SharedNetworkCluster(spec, trial.network, trial.directory, trial.log_directory)
        self.cluster = trial.resources.enter_context(cluster)
        if self.case.slow_receiver_rate and not data_path.uses_namespaces():
            cluster.fabric.set_rate(cluster.receivers[-1].name, self.case.slow_receiver_rate)

    def start_receivers(self) -> list[Process]:
        self.cluster.start_receivers()
        return [receiver.process for receiver in self.cluster.receivers]

    def install_previous_version(self) -> None:
        self.cluster.start_send(self.trial.source_directory, DATASET_NAME, "--version", "previous").wait_for_report()

    def start_sender(self) -> Process:
        self._sender = self.cluster.start_send(self.trial.source_directory, DATASET_NAME, "--version", "timed")
        return self._sender

    def is_copy_complete(self, index: int) -> bool:
        if self.case.changed_fraction:  # The link to the current version exists from the start.
            return not self._sender.is_running()
        return self.get_copy_directory(index).exists()

    def get_copy_directory(self, index: int) -> Path:
        return self.cluster.receivers[index].get_current_directory(DATASET_NAME)

    def inject_faults(self, elapsed_seconds: float) -> set[int]:
        if elapsed_seconds >= self._kill_seconds and not self._killed_indices:
            receivers = self.cluster.receivers
            child_counts = [len(receiver.get_transfer(DATASET_NAME).get("children", [])) for receiver in receivers]
            if not any(child_counts):
                raise RuntimeError(f"no receiver has children after {elapsed_seconds:.1f} s")
            busiest_index = child_counts.index(max(child_counts))
            receivers[busiest_index].kill()
            self._killed_indices.add(busiest_index)
        return self._killed_indices

    def count_ejections(self) -> int | None:
        return len(self._sender.read_report()["ejected"]) if self._sender.report_path.exists() else None
