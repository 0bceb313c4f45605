"""A stop completes no record that a shell has begun before the command that the stop terminates."""

import shlex

import pytest
from test_stop_of_other_programs import stop_and_read_stream


@pytest.mark.parametrize("trap", [":", "trap 'echo done >&2' EXIT"], ids=["none", "trap"])
def test_end_does_not_terminate_a_record_that_a_shell_has_begun(cluster, trap):
    command = """sh -c 'sleep 1; echo "source is ready" >&2; sleep 60; true' >/dev/null"""
    script = f"({trap}; printf 'host1 '; {command} && echo up) | grep -v DEBUG"

    output = stop_and_read_stream(cluster, f"exec bash -c {shlex.quote(script)}")

    assert b"host1 up\n".startswith(output)
