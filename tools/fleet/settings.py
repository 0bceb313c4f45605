"""The host list, and the settings that `configure` stores for the other subcommands."""

import argparse
import dataclasses
import hashlib
import socket
from pathlib import Path

from tools.fleet.values import FleetError, parse_count, parse_name, read_record, replace_file, write_record

# Offsets from --base-port.
FANOUT_PORT_OFFSET = 0
SENDER_PORT_OFFSET = 1
MEASUREMENT_PORT_OFFSET = 2
FIRST_RECEIVER_PORT_OFFSET = 3

_PATH_OPTIONS = ("binary", "key_directory", "data_directory", "output_directory")


@dataclasses.dataclass(frozen=True)
class Host:
    name: str
    site: str
    rack: str
    receiver_count: int
    ip_address: str

    def list_receivers(self) -> list[str]:
        return [f"{self.name}-{index}" for index in range(self.receiver_count)]

    def list_selectors(self) -> list[str]:
        return [self.name, self.site, f"{self.site}/{self.rack}"]


@dataclasses.dataclass(frozen=True)
class Settings:
    work_directory: Path
    hosts: list[Host]  # The first is the sender's host.
    local_host: Host
    base_port: int
    binary: Path
    key_directory: Path
    data_directory: Path
    output_directory: Path

    @property
    def roster_path(self) -> Path:
        return self.work_directory / "roster.csv"

    @property
    def run_directory(self) -> Path:
        """Holds the source, the sender's state, logs and process identifiers. `clean` deletes it."""
        return self.work_directory / "fleet-run"

    @property
    def receivers_directory(self) -> Path:
        """Holds one data directory per receiver. `clean` deletes it."""
        return self.data_directory / "fleet-receivers"

    def format_local_address(self, port_offset: int) -> str:
        return f"{self.local_host.ip_address}:{self.base_port + port_offset}"

    def get_output_path(self, run_name: str, suffix: str) -> Path:
        return self.output_directory / run_name / f"{self.local_host.name}.{suffix}"

    def hash_roster(self) -> str:
        return hashlib.sha256(self.roster_path.read_bytes()).hexdigest()


def read_host_list(path: Path, default_receiver_count: int) -> list[Host]:
    hosts: dict[str, Host] = {}
    for line_number, line in enumerate(path.read_text().splitlines(), 1):
        if not (fields := line.partition("#")[0].replace(",", " ").split()):
            continue
        try:
            if len(fields) not in (3, 4) or fields[0] in hosts:
                raise ValueError("expected HOST SITE RACK [RECEIVER_COUNT] with a unique HOST")
            name, site, rack = map(parse_name, fields[:3])
            receiver_count = parse_count(fields[3]) if fields[3:] else default_receiver_count
            hosts[name] = Host(name, site, rack, receiver_count, socket.gethostbyname(name))
        except (ValueError, OSError) as error:
            raise FleetError(f"{path}:{line_number}: {error}") from error
    return list(hosts.values())


def load_settings(work_directory: Path) -> Settings:
    if not (stored := read_record(work_directory / "settings.json")):
        raise FleetError(f"no settings in {work_directory}: run configure")
    hosts = [Host(**fields) for fields in stored["hosts"]]
    paths = {option: Path(stored[option]) for option in _PATH_OPTIONS}
    return Settings(work_directory, hosts, hosts[stored["host_index"]], stored["base_port"], **paths)


def configure_host(work_directory: Path, arguments: argparse.Namespace) -> None:
    """Stores the settings and writes the roster."""
    hosts = read_host_list(arguments.hosts, arguments.receivers)
    indexes = [index for index, host in enumerate(hosts) if arguments.host in (host.name, str(index))]
    if not indexes:
        raise FleetError(f"--host {arguments.host} is neither a name nor an index in {arguments.hosts}")
    stored = {"hosts": [vars(host) for host in hosts], "host_index": indexes[0], "base_port": arguments.base_port}
    paths = {option: str(getattr(arguments, option).absolute()) for option in _PATH_OPTIONS}
    write_record(work_directory / "settings.json", stored | paths)
    rows = [
        f"{name},{host.ip_address}:{port},{host.site},{host.rack}\n"
        for host in hosts
        for port, name in enumerate(host.list_receivers(), arguments.base_port + FIRST_RECEIVER_PORT_OFFSET)
    ]
    replace_file(load_settings(work_directory).roster_path, "name,address,site,rack\n" + "".join(rows))
