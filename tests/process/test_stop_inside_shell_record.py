"""A stop completes no record that a shell has begun before the command that the stop terminates."""

import shlex

import pytest
from known_bugs import expect_bug, mark_open_bug
from test_stop_of_other_programs import stop_and_read_stream

TRAP_BUG = mark_open_bug("trap-hides-truncated-record")


@pytest.mark.parametrize("trap", [":", pytest.param("trap 'echo done >&2' EXIT", marks=TRAP_BUG)], ids=["none", "trap"])
def test_end_does_not_terminate_a_record_that_a_shell_has_begun(cluster, trap):
    command = """sh -c 'sleep 1; echo "source is ready" >&2; sleep 60; true' >/dev/null"""
    script = f"({trap}; printf 'host1 '; {command} && echo up) | grep -v DEBUG"

    output = stop_and_read_stream(cluster, f"exec bash -c {shlex.quote(script)}")

    with expect_bug():
        assert b"host1 up\n".startswith(output)
