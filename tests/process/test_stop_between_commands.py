"""A stop leaves no gap if the producer starts a command while the sender lists its processes."""

import subprocess
import sys

import pytest

from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path

STOP_COUNT = 8
# Prints "ab" repeatedly. The handler requests an exit after the current iteration.
PROGRAM = """import os, signal, subprocess, sys, time
signal_numbers = []
if sys.argv[1] == "True":
    signal.signal(signal.SIGTERM, lambda number, frame: signal_numbers.append(number))
os.write(2, b"source is ready")
while not signal_numbers:
    time.sleep(0.003)
    subprocess.run(["printf", "a"])
    os.write(1, b"b")
"""


def stop_and_read_stream(cluster, name, has_handler):
    sender, _ = cluster.start_stream(name, "--", sys.executable, "-c", PROGRAM, has_handler)
    wait_until(lambda: "source is ready" in sender.read_log(), "the producer has started")
    assert sender.terminate() == 1
    cluster.start_stream(name, "--end")[0].wait_for_report(timeout_s=60)
    command = [get_binary_path(), "tail", name, "--data-dir", cluster.receivers[0].data_directory]
    return subprocess.run(command, capture_output=True, check=True, timeout=60).stdout


@pytest.mark.parametrize("has_handler", [False, True])
def test_stop_leaves_no_gap_in_the_output_of_short_commands(start_cluster, has_handler):
    cluster = start_cluster(1)

    outputs = [stop_and_read_stream(cluster, f"updates{index}", has_handler) for index in range(STOP_COUNT)]

    assert [output for output in outputs if not (b"ab" * len(output)).startswith(output)] == []
