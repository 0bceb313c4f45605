"""A stop invents and omits no bytes if the producer handles SIGTERM and has a child process that writes no output."""

import shlex
import sys

import pytest
from known_bugs import expect_bug, mark_open_bug
from test_stop_of_other_programs import stop_and_read_stream

FLUSH_BUG = mark_open_bug("helper-discards-producer-flush")
# An uninterrupted run prints "price=1234\n". The handler writes argv[2] and exits.
PROGRAM = """import os, signal, subprocess, sys, time
def handle_signal(*arguments):
    os.write(1, sys.argv[2].encode())
    os._exit(0)
signal.signal(signal.SIGTERM, handle_signal)
if sys.argv[1] == "True":
    subprocess.Popen(["tail", "-f", "/dev/null"], stdout=subprocess.DEVNULL)
os.write(1, b"price=12"); time.sleep(1); os.write(2, b"source is ready"); time.sleep(60); os.write(1, b"34\\n")
"""


def format_command(has_helper, flushed_text):
    return shlex.join([sys.executable, "-c", PROGRAM, str(has_helper), flushed_text])


@pytest.mark.parametrize("has_helper", [False, True])
def test_end_does_not_terminate_a_truncated_record_of_a_source_with_a_helper(cluster, has_helper):
    output = stop_and_read_stream(cluster, f"{format_command(has_helper, '')} | grep -v DEBUG")

    assert b"price=1234\n".startswith(output)


@pytest.mark.parametrize("has_helper", [False, pytest.param(True, marks=FLUSH_BUG)])
def test_end_includes_the_flush_of_a_producer_with_a_helper(cluster, has_helper):
    output = stop_and_read_stream(cluster, "exec " + format_command(has_helper, "34\n"))

    with expect_bug():
        assert output == b"price=1234\n"
