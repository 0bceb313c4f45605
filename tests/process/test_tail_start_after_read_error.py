"""A read error does not move the start of `tail --from-offset latest`."""

import pytest
from known_bugs import expect_bug, mark_open_bug
from stream_support import STREAM_NAME, send_stream

from tools.testbed.processes import get_binary_path


@pytest.mark.parametrize(
    "has_error", [False, pytest.param(True, marks=mark_open_bug("read-error-turns-latest-into-earliest"))]
)
def test_latest_prints_no_held_byte(cluster, has_error):
    receiver = cluster.receivers[0]
    send_stream(cluster, b"abc")
    tracer = ["strace", "-o", "/dev/null", *(["-e", "inject=pread64:error=EIO:when=1"] if has_error else [])]
    for path in (receiver.data_directory / "transfers").iterdir():
        tracer += ["-P", path]
    command = [get_binary_path(), "tail", STREAM_NAME, "--data-dir", receiver.data_directory, "--from-offset", "latest"]

    tail = cluster.start_process("tail", [*tracer, *command])
    tail.wait_for_exit(60)

    with expect_bug():
        assert tail.read_output() == ""
