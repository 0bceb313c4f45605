"""A stop of a filter that has several inputs, or that redirects its stdin, neither omits nor loses bytes."""

import os
import shlex
import sys

import pytest
from known_bugs import expect_bug, mark_open_bug
from stream_support import wait_for_offset
from test_pipeline_stop_output import end_and_read_stream, stop_producer
from test_stream_ends import start_producer

# An uninterrupted run prints "ab".
SOURCE = """sh -c 'printf a; echo "filter is ready" >&2; sleep 60; printf b'"""
GAP_BUG = mark_open_bug("stop-omits-rest-of-first-input")
BUFFER_BUG = mark_open_bug("stop-discards-buffer-of-unrecognized-filter")


def stop_and_end_stream(cluster, shell, script):
    stop_producer(cluster, f"exec {shell} -c {shlex.quote(script)}")
    return end_and_read_stream(cluster)


@pytest.mark.parametrize(
    "script",
    [
        pytest.param(f"{SOURCE} | cat; cat FILE", id="two_commands"),
        pytest.param(f"cat <({SOURCE}) FILE", id="named_pipe", marks=GAP_BUG),
        pytest.param(f"{SOURCE} | cat - FILE", id="stdin", marks=GAP_BUG),
        pytest.param(f"while read -n 1 x; do printf $x; done < <({SOURCE}); cat FILE", id="shell_loop", marks=GAP_BUG),
    ],
)
def test_end_appends_no_later_input_to_a_truncated_one(cluster, script):
    file_path = cluster.directory / "second-input"
    file_path.write_text("c")

    result = stop_and_end_stream(cluster, "bash", script.replace("FILE", str(file_path)))

    with expect_bug():
        assert result == (0, b"a")


@pytest.mark.parametrize(
    "shell", ["bash", pytest.param("dash", marks=mark_open_bug("stop-kills-filter-with-redirected-stdin"))]
)
def test_end_includes_the_output_of_a_loop_that_redirects_stdin(cluster, shell):
    marker_path = cluster.directory / "stopped"
    source = f"(trap 'touch {marker_path}; exit' TERM; sleep 60 & seq 3; wait)"
    command = f"printf '<'; echo filter is ready >&2; until [ -e {marker_path} ]; do sleep 0.1; done; sleep 1"
    loop = f"""while read number; do sh -c "{command}; printf '$number>'" < /dev/null; done"""

    result = stop_and_end_stream(cluster, shell, f"{source} | {loop}")

    with expect_bug():
        assert result == (0, b"<1><2><3>")


@pytest.mark.parametrize(
    "expression, arguments",
    [
        pytest.param("open(sys.argv[1])", "<(SOURCE)", id="one_pipe"),
        pytest.param("open(sys.argv[1])", "<(SOURCE) <(SOURCE)", id="several_pipes", marks=BUFFER_BUG),
        pytest.param("os.popen(sys.argv[1])", '"SOURCE"', id="own_child", marks=BUFFER_BUG),
        pytest.param("open(sys.argv[1])", "FIFO", id="foreign_fifo", marks=BUFFER_BUG),
    ],
)
def test_buffer_of_a_pipe_reader_is_kept_or_reported(cluster, expression, arguments):
    fifo_path = cluster.directory / "fifo"
    os.mkfifo(fifo_path)
    program = f"import os, sys; f = {expression}; print(f.read(1), end='', flush=True); print(f.read(), end='')"
    arguments = arguments.replace("SOURCE", "printf abc; exec sleep 60").replace("FIFO", str(fifo_path))
    script = f"exec {sys.executable} -c {shlex.quote(program)} {arguments}"
    with fifo_path.open("r+b", buffering=0) as fifo:
        fifo.write(b"abc")
        sender = start_producer(cluster, f"exec bash -c {shlex.quote(script)}")
        wait_for_offset(cluster.receivers[0], 1)
        assert sender.terminate() == 1
    error = sender.read_report()["error"]

    result = end_and_read_stream(cluster)

    with expect_bug():
        assert result == (0, b"abc") or "not spooled" in error
