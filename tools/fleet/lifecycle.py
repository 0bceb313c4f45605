"""Starts and stops a host's receivers and fan-out daemon, and deletes their data."""

import argparse
import functools
import time
from collections.abc import Callable

from tools.fleet.datasets import SOURCE_DIGESTS_FILE, SOURCE_DIRECTORY
from tools.fleet.links import LINKS_FILE, STATISTICS_FILE, update_link_plan
from tools.fleet.processes import Daemon, list_daemons, stop_daemons
from tools.fleet.settings import FANOUT_PORT_OFFSET, FIRST_RECEIVER_PORT_OFFSET, Settings
from tools.fleet.streams import list_read_receivers, save_reader_count
from tools.fleet.values import FleetError
from tools.testbed.nodes import query_status
from tools.testbed.polling import wait_until
from tools.testbed.processes import Argument
from tools.testbed.removal import remove_path

_LOSS_OPTIONS = ("loss_percent", "lossy_links", "lossy_link_percent", "seed")


def _wait_until_ready(daemon: Daemon, is_ready: Callable[[], object], deadline: float) -> None:
    timeout_s = round(deadline - time.monotonic(), 1)
    wait_until(lambda: not daemon.find_pid() or is_ready(), f"{daemon.name} is ready", timeout_s)
    if not daemon.find_pid():
        raise FleetError(f"{daemon.name} exited: {daemon.read_last_log_line()}")


def _start_fanout(settings: Settings, arguments: argparse.Namespace, deadline: float) -> None:
    update_link_plan(settings, {option: getattr(arguments, option) for option in _LOSS_OPTIONS})
    daemon = Daemon(settings, "fanout")
    statistics_path = settings.run_directory / STATISTICS_FILE
    if not daemon.find_pid():
        statistics_path.unlink(missing_ok=True)
    command: list[Argument] = [settings.binary, "fanout", "--forest", "--roster", settings.roster_path]
    command += ["--listen", settings.format_local_address(FANOUT_PORT_OFFSET), "--sender-site", settings.hosts[0].site]
    command += ["--links", settings.run_directory / LINKS_FILE, "--stats", statistics_path, "--seed", arguments.seed]
    daemon.start(command + arguments.fanout_options)
    _wait_until_ready(daemon, statistics_path.exists, deadline)


def start_host(settings: Settings, arguments: argparse.Namespace) -> None:
    """Starts the processes that are not running, and waits until they are ready."""
    deadline = time.monotonic() + arguments.timeout
    command = [settings.binary, "receive", "--key", settings.key_directory / "receiver.key", *arguments.pass_through]
    if arguments.fanout:
        _start_fanout(settings, arguments, deadline)
        command += ["--fanout", settings.format_local_address(FANOUT_PORT_OFFSET)]
    save_reader_count(settings, arguments.readers)
    read_names = list_read_receivers(settings)
    directories = [settings.receivers_directory / name for name in settings.local_host.list_receivers()]
    for port_offset, directory in enumerate(directories, FIRST_RECEIVER_PORT_OFFSET):
        directory.mkdir(parents=True, exist_ok=True)
        identity = ["--name", directory.name, "--listen", settings.format_local_address(port_offset)]
        retention = [] if directory.name in read_names else ["--stream-retention", arguments.retention]
        Daemon(settings, directory.name).start([*command, *identity, *retention, "--data-dir", directory])
    for directory in directories:
        _wait_until_ready(Daemon(settings, directory.name), functools.partial(query_status, directory), deadline)


def stop_host(settings: Settings, arguments: argparse.Namespace) -> None:
    """Stops every process that the subcommands started on this host."""
    stop_daemons(list_daemons(settings), arguments.kill)


def remove_run_data(settings: Settings, keep_source: bool) -> None:
    stop_daemons(list_daemons(settings), force=True)
    kept_names = (SOURCE_DIRECTORY, SOURCE_DIGESTS_FILE)
    run_paths = [path for path in settings.run_directory.glob("*") if path.name not in kept_names]
    for path in [settings.receivers_directory, *(run_paths if keep_source else [settings.run_directory])]:
        if path.exists():
            remove_path(path)


def clean_host(settings: Settings, _: argparse.Namespace) -> None:
    """Kills the processes and deletes the copies, source, state and logs. Keeps the settings and the output."""
    remove_run_data(settings, keep_source=False)
