"""Records each receiver's parents during a transfer, because the status of a finished transfer lists none.

Run as a program, it polls each receiver of this host until it has parents and data, and then exits.
"""

import argparse
import sys
import time
from pathlib import Path

from tools.fleet.processes import Daemon, build_module_command
from tools.fleet.settings import Settings, load_settings
from tools.fleet.values import Record, write_record
from tools.testbed.nodes import query_status

_POLL_INTERVAL_S = 1


def get_parents_path(settings: Settings, run_name: str) -> Path:
    return settings.run_directory / "parents" / f"{run_name}.json"


def start_tree_recorder(settings: Settings, arguments: argparse.Namespace) -> None:
    """Starts a detached process that records the receivers' parents once the run has begun."""
    Daemon(settings, "trees").start(build_module_command(settings, __name__, arguments.run, arguments.timeout))


def _record_parents(settings: Settings, run_name: str, timeout_s: float) -> None:
    parents: Record = {}
    deadline = time.monotonic() + timeout_s
    while (pending := settings.local_host.list_receivers() - parents.keys()) and time.monotonic() < deadline:
        time.sleep(_POLL_INTERVAL_S)
        for name in pending:
            for transfer in query_status(settings.receivers_directory / name).get("transfers", []):
                if transfer["name"] == run_name and transfer["durable_offset"] and transfer["parents"]:
                    parents[name] = transfer["parents"]
                    write_record(get_parents_path(settings, run_name), parents)


if __name__ == "__main__":
    _record_parents(load_settings(Path(sys.argv[1])), sys.argv[2], float(sys.argv[3]))
