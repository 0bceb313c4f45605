"""A stop keeps the flush of a producer whose parent only forwards SIGTERM to it."""

import shlex
import sys

import pytest
from known_bugs import expect_bug, mark_open_bug
from test_stop_of_other_programs import stop_and_read_stream

LAUNCHER_BUG = mark_open_bug("launcher-discards-producer-flush")
LAUNCHER = """import signal, subprocess, sys
child = subprocess.Popen(sys.argv[1:])
signal.signal(signal.SIGTERM, lambda *arguments: child.terminate())
child.wait()
"""
PRODUCER = """import os, signal, time
def handle_signal(*arguments):
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    time.sleep(0.1)
    os.write(1, b"b")
    os._exit(0)
signal.signal(signal.SIGTERM, handle_signal)
os.write(1, b"a"); time.sleep(1); os.write(2, b"source is ready"); time.sleep(60)
"""


@pytest.mark.parametrize(
    "launcher",
    [["timeout", "100"], pytest.param([sys.executable, "-c", LAUNCHER], marks=LAUNCHER_BUG)],
    ids=["timeout", "same_program"],
)
def test_end_includes_the_flush_of_a_producer_under_a_launcher(cluster, launcher):
    output = stop_and_read_stream(cluster, "exec " + shlex.join([*launcher, sys.executable, "-c", PRODUCER]))

    with expect_bug():
        assert output == b"ab"
