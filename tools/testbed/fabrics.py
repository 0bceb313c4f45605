"""The networks that a cluster can run on."""

import contextlib
import json
import signal
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from tools.testbed.layout import SENDER_NAME, Placement
from tools.testbed.namespaces import HostSpec, Network
from tools.testbed.polling import wait_until
from tools.testbed.ports import reserve_port
from tools.testbed.processes import Argument, Process, get_binary_path
from tools.testbed.spec import ClusterSpec, DataPath, format_rate

MULTICAST_GROUP = "239.77.0.1:7500"

LinkTables = dict[str, dict[str, str | float | None]]


class Fabric:
    """Plain loopback, where each host is one 127.x address. Base class of the fabrics that inject faults."""

    def __init__(self, spec: ClusterSpec, placements: Sequence[Placement]) -> None:
        self._spec = spec
        self._host_sites = {SENDER_NAME: placements[0].site} | {entry.host: entry.site for entry in placements}
        self._host_indices = {host: index for index, host in enumerate(self._host_sites)}
        self.sender_options: list[str] = []
        self.receiver_options: list[str] = []

    def get_ip_address(self, host: str) -> str:
        high, low = divmod(self._host_indices[host], 250)
        return f"127.1.{high}.{low + 1}"

    def get_command_prefix(self, host: str) -> list[str]:
        """Returns the arguments that make a command run on `host`."""
        return []

    def set_rate(self, host: str, bits_per_s: int | None) -> None:
        raise ValueError(f"data path {self._spec.data_path} cannot limit the rate of a link")

    def set_inbound_loss(self, host: str, probability: float) -> None:
        raise ValueError(f"data path {self._spec.data_path} cannot drop packets")

    def block_inbound_traffic(self, hosts: Sequence[str]) -> None:
        for host in hosts:
            self.set_inbound_loss(host, 1.0)

    def count_injected_drops(self) -> int:
        """Returns the number of packets that the configured loss has dropped on the receivers' links."""
        return 0


class NamespaceFabric(Fabric):
    """One network namespace per host. Needs root."""

    def __init__(self, spec: ClusterSpec, placements: Sequence[Placement], resources: contextlib.ExitStack) -> None:
        super().__init__(spec, placements)
        host_specs = [
            HostSpec(
                host,
                rate=spec.link_rate,
                loss=0 if host == SENDER_NAME else spec.loss,
                mtu=spec.mtu,
                site=site,
                second_interface=spec.second_interface,
            )
            for host, site in self._host_sites.items()
        ]
        self.network = resources.enter_context(Network(host_specs, site_round_trip_seconds=spec.site_round_trip_s))
        if spec.data_path is DataPath.MULTICAST:
            self.sender_options = ["--multicast", MULTICAST_GROUP]

    def get_ip_address(self, host: str) -> str:
        return self.network[host].address

    def get_command_prefix(self, host: str) -> list[str]:
        return self.network[host].command_prefix

    def set_rate(self, host: str, bits_per_s: int | None) -> None:
        self.network[host].set_rate(bits_per_s)

    def set_inbound_loss(self, host: str, probability: float) -> None:
        self.network[host].set_loss(probability)

    def count_injected_drops(self) -> int:
        return sum(host.read_drop_count() for host in self.network.hosts)


class FanoutFabric(Fabric):
    """Loopback hosts whose group and unicast traffic crosses the links of one `treecast fanout` daemon."""

    def __init__(
        self, spec: ClusterSpec, placements: Sequence[Placement], resources: contextlib.ExitStack, directory: Path
    ) -> None:
        super().__init__(spec, placements)
        self._address = f"127.0.0.1:{resources.enter_context(reserve_port())}"
        self._links_path = directory / "links.toml"
        self._statistics_path = directory / "fanout-statistics.json"
        self._tables: LinkTables = {
            "defaults.receiver.down": {"loss": spec.loss},
            "defaults.site": {"delay": f"{spec.site_round_trip_s * 1000 / 4:g}ms"},
        }
        for table in ("sender", "defaults.receiver"):
            self._tables[table] = {"group": spec.data_path is DataPath.FANOUT, **describe_shaper(spec.link_rate)}
        self._write_links()
        self.sender_options = self.receiver_options = ["--fanout", self._address]

    def start_daemon(self, roster_path: Path, log_path: Path) -> Process:
        """Starts the daemon and waits until it is ready. The caller stops it."""
        command: list[Argument] = [get_binary_path(), "fanout", "--roster", roster_path, "--listen", self._address]
        command += ["--carry-unicast", "--links", self._links_path, "--stats", self._statistics_path]
        self._daemon = Process(command, log_path)
        wait_until(lambda: self._statistics_path.exists() or not self._daemon.is_running(), "fanout is ready")
        self._daemon.check_running()
        return self._daemon

    def update_links(self, tables: LinkTables) -> None:
        """Merges `tables` (TOML table name to keys; None removes a key) and waits until the daemon applies them."""
        for name, values in tables.items():
            self._tables.setdefault(name, {}).update(values)
        self._write_links()
        self.read_statistics()

    def read_statistics(self) -> Any:
        """Returns the daemon's current statistics, after making it reload its links."""
        generation = self._load_generation()
        self._daemon.send_signal(signal.SIGHUP)
        wait_until(lambda: self._load_generation() > generation, "fanout has reloaded")
        return self._load_statistics()

    def set_rate(self, host: str, bits_per_s: int | None) -> None:
        self.update_links({_get_table_name(host): describe_shaper(bits_per_s)})

    def set_inbound_loss(self, host: str, probability: float) -> None:
        self.update_links({f"{_get_table_name(host)}.down": {"loss": probability}})

    def set_outbound_loss(self, host: str, probability: float) -> None:
        self.update_links({f"{_get_table_name(host)}.up": {"loss": probability}})

    def block_inbound_traffic(self, hosts: Sequence[str]) -> None:
        """Uses one reload for all `hosts`, because a busy daemon needs 0.3 s for each."""
        self.update_links({f"{_get_table_name(host)}.down": {"loss": 1.0} for host in hosts})

    def block_outbound_traffic(self, hosts: Sequence[str]) -> None:
        self.update_links({f"{_get_table_name(host)}.up": {"loss": 1.0} for host in hosts})

    def count_injected_drops(self) -> int:
        directions = [link["down"] for link in self.read_statistics()["links"]["receiver"].values()]
        return sum(sum_counter(down, "dropped_packets") - sum_counter(down, "overflow_packets") for down in directions)

    def count_overload_drops(self) -> int:
        """Returns the number of batches that the daemon lost because this machine was too slow."""
        counters = self._load_statistics()["counters"]
        return int(counters["kernel_drops"] + counters["overload_drops"])

    def _load_statistics(self) -> Any:
        return json.loads(self._statistics_path.read_text())

    def _load_generation(self) -> int:
        return int(self._load_statistics()["config_generation"])

    def _write_links(self) -> None:
        lines = [
            f"{name}.{key} = {json.dumps(value)}\n"
            for name, values in self._tables.items()
            for key, value in values.items()
            if value is not None
        ]
        temporary_path = self._links_path.with_suffix(".tmp")
        temporary_path.write_text("".join(sorted(lines)))
        temporary_path.replace(self._links_path)


def describe_shaper(bits_per_s: int | None) -> dict[str, str | float | None]:
    """Returns the link keys for a rate limit behind a queue of 20 ms, and of at least two offload batches."""
    if bits_per_s is None:
        return {"rate": None, "queue": None}
    return {"rate": format_rate(bits_per_s), "queue": f"{max(round(bits_per_s / 8 * 0.02 / 1024), 128)}KiB"}


def sum_counter(link_direction: Any, counter_name: str) -> int:
    """Adds the group and unicast values of a counter in one direction of a link in the fan-out statistics."""
    return int(link_direction["group"][counter_name] + link_direction["unicast"][counter_name])


def _get_table_name(host: str) -> str:
    return "sender" if host == SENDER_NAME else f"receiver.{host}"
