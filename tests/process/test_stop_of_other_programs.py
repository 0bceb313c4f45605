"""A stop invents no bytes if the producer's parent is no shell, or if a compressor follows an unknown line filter."""

import shlex
import sys
import zlib

import pytest
from test_pipeline_stop_output import end_and_read_stream
from test_stream_ends import start_producer

from tools.testbed.polling import wait_until

# The handler requests an exit after the current batch, whose output is "abc".
BATCH_PROGRAM = """import signal, subprocess, sys, threading
stop_event = threading.Event()
if sys.argv[1] == "True":
    signal.signal(signal.SIGTERM, lambda *arguments: stop_event.set())
while not stop_event.is_set():
    subprocess.run(["sh", "-c", "printf a; echo source is ready >&2; sleep 60 && printf b"])
    subprocess.run(["printf", "c"])
"""


def stop_and_read_stream(cluster, script):
    sender = start_producer(cluster, script)
    wait_until(lambda: "source is ready" in sender.read_log(), "the source has written its output")
    assert sender.terminate() == 1
    exit_code, output = end_and_read_stream(cluster)
    assert exit_code == 0
    return output


@pytest.mark.parametrize("has_handler", [False, True])
def test_stop_spools_no_later_command_of_a_program_whose_child_it_terminated(cluster, has_handler):
    command = shlex.join([sys.executable, "-c", BATCH_PROGRAM, str(has_handler)])

    output = stop_and_read_stream(cluster, f"exec {command}")

    assert b"abc".startswith(output)


@pytest.mark.parametrize("command", ["grep -v DEBUG", "perl -lpe 1"])
def test_end_does_not_terminate_a_truncated_record_before_a_compressor(cluster, command):
    source = r"""sh -c 'printf "price=1000\nprice=12"; sleep 1; echo "source is ready" >&2; sleep 60 && echo 34'"""

    output = stop_and_read_stream(cluster, f"{source} | {command} | gzip")

    assert b"price=1000\nprice=1234\n".startswith(zlib.decompressobj(wbits=31).decompress(output))


def test_stop_spools_no_truncated_output_that_a_program_has_captured(cluster):
    program = BATCH_PROGRAM.replace('subprocess.run(["sh"', 'batch = subprocess.run(["sh"')
    program = program.replace('printf b"])', 'printf b"], stdout=-1).stdout; sys.stdout.buffer.write(batch)')

    output = stop_and_read_stream(cluster, "exec " + shlex.join([sys.executable, "-uc", program, "True"]))

    assert b"abc".startswith(output)


def test_end_completes_no_record_without_a_newline_after_a_source_with_a_handler(cluster):
    program = """import os, signal, time
signal.signal(signal.SIGTERM, lambda *arguments: os._exit(1))
os.write(1, b"12"); time.sleep(1); os.write(2, b"source is ready"); time.sleep(60); os.write(1, b"34")"""
    source = shlex.join([sys.executable, "-c", program])

    output = stop_and_read_stream(cluster, f"""{source} | awk '{{printf "<%s>", $0}}'""")

    assert b"<1234>".startswith(output)
