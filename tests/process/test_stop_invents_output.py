"""A stop adds nothing to a stream that an uninterrupted producer would not write at that offset."""

import gzip
import shlex
import sys

import pytest
from stream_support import run_tail, wait_for_offset
from test_pipeline_stop_output import end_and_read_stream
from test_stream_ends import start_producer

from tools.testbed.polling import wait_until

CLEAN_UP_TRAP = "trap 'echo cleaning up >&2' EXIT INT TERM"
# An uninterrupted run prints "ab".
FIRST_COMMAND = """sh -c 'printf a; echo "source is ready" >&2; sleep 60 && printf b'"""


def stop_script(cluster, script, offset=1):
    """Stops the sender once a member has stored `offset` bytes, and returns the error in its report."""
    sender = start_producer(cluster, f"exec bash -c {shlex.quote(script)}")
    wait_until(lambda: "source is ready" in sender.read_log(), "the source has written its output")
    wait_for_offset(cluster.receivers[0], offset)
    assert sender.terminate() == 1
    return sender.read_report()["error"]


@pytest.mark.parametrize("trap", [":", CLEAN_UP_TRAP], ids=["no_trap", "trap"])
def test_resume_continues_a_script_whose_first_command_was_stopped(cluster, trap):
    stop_script(cluster, f"{trap}; {FIRST_COMMAND}; env printf c")

    script = "printf abc | tail -c +$((TREECAST_INPUT_OFFSET + 1))"
    start_producer(cluster, script, "--input-offset", "spooled").wait_for_report(timeout_s=60)

    result = run_tail(cluster, cluster.receivers[0])[:2]
    assert result == (0, b"abc")


@pytest.mark.parametrize("trap", [":", CLEAN_UP_TRAP], ids=["no_trap", "trap"])
def test_end_appends_no_later_command_to_a_stopped_pipeline(cluster, trap):
    stop_script(cluster, f"{trap}; {FIRST_COMMAND} | cat; env printf c")

    result = end_and_read_stream(cluster)

    assert result == (0, b"a")


@pytest.mark.parametrize("command, offset", [("cat", 19), ("grep --line-buffered -v DEBUG", 11)])
def test_end_does_not_terminate_a_record_that_the_stop_truncated(cluster, command, offset):
    # A source that uses stdio writes blocks of 4096 bytes to a pipe, so its output ends inside a line.
    source = r"""sh -c 'printf "price=1000\nprice=12"; echo "source is ready" >&2; sleep 60 && echo 34'"""
    error = stop_script(cluster, f"{source} | {command}", offset)

    exit_code, output = end_and_read_stream(cluster)

    assert exit_code == 0
    assert b"price=1000\nprice=1234\n".startswith(output), error


@pytest.mark.parametrize(
    "command, text, is_kept",
    [
        ("grep --line-buffered -v DEBUG", r"a\nb", False),
        ("grep --line-buffered -v DEBUG", r"a\n", True),
        (f"{sys.executable} -uc 'for line in open(0): print(line.strip())'", r"a\nb", False),
    ],
    ids=["fragment", "whole_line", "script"],
)
def test_compressor_hides_no_completed_record(cluster, command, text, is_kept):
    source = f"""sh -c 'printf "{text}"; sleep 1; echo "source is ready" >&2; sleep 60 && echo c'"""

    error = stop_script(cluster, f"printf x; {source} | {command} | gzip")

    output = end_and_read_stream(cluster)[1]
    assert gzip.decompress(output[1:]) == (b"a\n" if is_kept else b"")
    assert ("inside a line" not in error) == is_kept


def test_end_includes_the_text_that_a_byte_filter_has_buffered(cluster):
    source = """sh -c 'echo a; sleep 1; echo "source is ready" >&2; sleep 60 && echo b'"""

    error = stop_script(cluster, f"printf x; {source} | tail -c +1 | dd obs=100 status=none")

    assert "not spooled" not in error
    assert end_and_read_stream(cluster) == (0, b"xa\n")
