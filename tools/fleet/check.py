"""Collects one host's digests, status, resource usage and warnings into a small record."""

import argparse
import contextlib
import json
import re
import subprocess
import time

from tools.fleet.copies import hash_copies
from tools.fleet.links import STATISTICS_FILE
from tools.fleet.processes import Daemon, list_daemons, stop_daemons
from tools.fleet.sampler import SAMPLER_DAEMON, get_parents_path
from tools.fleet.settings import Settings
from tools.fleet.streams import READERS_DAEMON, get_reader_path, list_read_receivers
from tools.fleet.values import FleetError, Record, read_record, write_record
from tools.testbed.polling import wait_until

_MAX_WARNING_COUNT = 8
_MAX_LINE_LENGTH = 220
_READER_TIMEOUT_S = 30
_STATUS_TIMEOUT_S = 10


def _drop_empty_fields(record: Record) -> Record:
    return {name: value for name, value in record.items() if value}


def _inspect_receiver(settings: Settings, run_name: str, dataset: str, name: str) -> Record:
    record: Record = {"usage": Daemon(settings, name).measure_usage()}
    record["reader"] = read_record(get_reader_path(settings, run_name, name))
    command = [str(settings.binary), "status", "--json", "--data-dir", str(settings.receivers_directory / name)]
    try:
        status = json.loads(subprocess.check_output(command, stderr=subprocess.DEVNULL, timeout=_STATUS_TIMEOUT_S))
    except subprocess.SubprocessError as error:
        return record | {"counters": {}, "transfer": {}, "error": str(error)[-_MAX_LINE_LENGTH:]}
    transfer: Record = next((entry for entry in status["transfers"] if entry["name"] == dataset), {})
    transfer["parents"] = read_record(get_parents_path(settings, run_name)).get(name)
    transfer["child_count"] = len(transfer.pop("children", []))
    return record | {"counters": _drop_empty_fields(status["counters"]), "transfer": _drop_empty_fields(transfer)}


def _inspect_fanout(settings: Settings) -> Record:
    if not (statistics := read_record(settings.run_directory / STATISTICS_FILE)):
        return {}
    site_link = statistics["links"]["site"].get(settings.local_host.site)
    return {
        "usage": Daemon(settings, "fanout").measure_usage(),
        "config_generation": statistics["config_generation"],
        "counters": _drop_empty_fields(statistics["counters"]),
        "site_group_bytes": site_link["down"]["group"]["offered_bytes"] if site_link else 0,
    }


def _collect_warnings(settings: Settings) -> Record:
    """Selects every log line above the info level, and lines without a level, such as a failed invariant's."""
    lines = [
        f"{daemon.name}: {line}"[:_MAX_LINE_LENGTH]
        for daemon in sorted(list_daemons(settings), key=lambda daemon: daemon.find_pid() is None)
        for line in daemon.read_log_lines()
        if not re.search(r"Z (info|debug): ", line)
    ]
    # The lines of processes that exited are last, so truncation keeps the cause of a crash.
    return {"warning_count": len(lines), "warnings": lines[-_MAX_WARNING_COUNT:]}


def check_host(settings: Settings, arguments: argparse.Namespace) -> None:
    """Hashes every copy and writes this host's record. Fails, after writing it, if a receiver has no complete copy."""
    deadline = time.monotonic() + arguments.timeout
    reader_timeout_s = min(_READER_TIMEOUT_S, arguments.timeout)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not Daemon(settings, READERS_DAEMON).find_pid(), "the readers exit", reader_timeout_s)
    stop_daemons([Daemon(settings, SAMPLER_DAEMON)], force=False)
    names = settings.local_host.list_receivers()
    receivers = {name: _inspect_receiver(settings, arguments.run, arguments.dataset, name) for name in names}
    record = {"roster_digest": settings.hash_roster(), "receivers": receivers, "fanout": _inspect_fanout(settings)}
    copy_holders = {}
    read_names = list_read_receivers(settings)
    for name, receiver in receivers.items():
        copy_directory = settings.receivers_directory / name / "datasets" / arguments.dataset / "current"
        if receiver["reader"].get("exit_code") == 0:
            receiver["digest"] = receiver["reader"].pop("digest")
        elif copy_directory.exists():
            copy_holders[copy_directory] = receiver
        elif name not in read_names and receiver["transfer"].get("kind") == "stream":
            receiver["is_unread"] = True
    for copy_directory, digest in hash_copies(list(copy_holders), deadline).items():
        field = "error" if isinstance(digest, OSError) else "digest"
        copy_holders[copy_directory][field] = str(digest)[-_MAX_LINE_LENGTH:]
    write_record(settings.get_output_path(arguments.run, "check.json"), record | _collect_warnings(settings))
    if missing_count := sum(not receiver.keys() & {"digest", "is_unread"} for receiver in receivers.values()):
        raise FleetError(f"no digest: {missing_count}/{len(names)}")
