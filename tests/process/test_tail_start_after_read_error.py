"""A read error does not move the start of `tail --from-offset latest`."""

import pytest
from stream_support import STREAM_NAME, send_stream

from tools.testbed.processes import get_binary_path


def run_traced_tail(cluster, has_error, *options):
    """Returns the exit code and output of a `tail` whose first read of a transfer record may fail."""
    receiver = cluster.receivers[0]
    tracer = ["strace", "-o", "/dev/null", *(["-e", "inject=pread64:error=EIO:when=1"] if has_error else [])]
    for path in (receiver.data_directory / "transfers").iterdir():
        tracer += ["-P", path]
    command = [get_binary_path(), "tail", STREAM_NAME, "--data-dir", receiver.data_directory, *options]
    tail = cluster.start_process("tail", [*tracer, *command])
    return tail.wait_for_exit(60), tail.read_output()


@pytest.mark.parametrize("has_error", [False, True])
def test_latest_prints_no_held_byte(cluster, has_error):
    send_stream(cluster, b"abc")

    assert run_traced_tail(cluster, has_error, "--from-offset", "latest") == (0, "")


def test_list_shows_the_current_stream_after_a_read_error(cluster):
    send_stream(cluster, b"abc")
    send_stream(cluster, b"de")

    exit_code, output = run_traced_tail(cluster, True, "--list")

    assert exit_code == 0
    assert sorted(line.split()[2:] for line in output.splitlines()) == [["2", "current"], ["3", "replaced"]]
