"""Deterministic runs of treecast-sim."""

import json
import subprocess

import pytest

from tools.testbed.processes import get_binary_path


def get_simulator_path():
    simulator_path = get_binary_path().with_name("treecast-sim")
    if not simulator_path.exists():
        pytest.skip(f"{simulator_path} is not built")
    return simulator_path


def simulate_transfer(options):
    """Returns the result of `treecast-sim run OPTIONS`, whether or not the transfer was delivered."""
    command = [get_simulator_path(), "run", "--batch-interval", "1ms", *options.split()]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
