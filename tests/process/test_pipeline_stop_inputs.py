"""A stop of a filter that has several inputs, or that redirects its stdin, neither omits nor loses bytes."""

import contextlib
import os
import shlex
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from stream_support import STREAM_NAME, run_tail, wait_for_offset
from test_pipeline_stop_output import end_and_read_stream, stop_producer
from test_stream_ends import start_producer

from tools.testbed.polling import wait_until

# An uninterrupted run prints "ab".
SOURCE = """sh -c 'printf a; echo "filter is ready" >&2; sleep 60; printf b'"""
SPLICE = f"""{sys.executable} -c 'import os, sys
for descriptor in 0, os.open(sys.argv[2], os.O_RDONLY):
    while os.splice(descriptor, 1, 9):
        pass'"""
END_WARNING = "ends without the last output of its stopped producer"


def stop_and_end_stream(cluster, shell, script):
    stop_producer(cluster, f"exec {shell} -c {shlex.quote(script)}")
    return end_and_read_stream(cluster)


@pytest.mark.parametrize(
    "script, is_omitted",
    [
        pytest.param(f"{SOURCE} | cat; cat FILE", False, id="two_commands"),
        pytest.param(f"cat <({SOURCE}) FILE", True, id="named_pipe"),
        pytest.param(f"{SOURCE} | cat - FILE", True, id="stdin"),
        pytest.param(f"while read -n 1 x; do printf $x; done < <({SOURCE}); cat FILE", True, id="shell_loop"),
        pytest.param(f"{SOURCE} | (cat; exec cat FILE) | cat", True, id="first_stage"),
        pytest.param(f"{SOURCE} | cat | (cat; read x < FILE; printf $x)", True, id="last_stage"),
        pytest.param(f"{SOURCE} | (cat | (cat; cat FILE); true)", True, id="nested_stage"),
        pytest.param(f"{SOURCE} > >(cat; cat FILE)", True, id="orphan"),
        pytest.param(f"mkfifo FILE.1; {SOURCE} > FILE.1 & (cat FILE; sleep 60) | (cat FILE.1; cat)", True, id="fifo"),
        pytest.param(
            f"{SOURCE} | {SPLICE} - FILE",
            True,
            id="splice",
            marks=pytest.mark.skipif(not hasattr(os, "splice"), reason="needs Python 3.10"),
        ),
    ],
)
def test_end_appends_no_later_input_to_a_truncated_one(cluster, script, is_omitted):
    file_path = cluster.directory / "second-input"
    file_path.write_text("c")
    sender = stop_producer(cluster, "exec bash -c " + shlex.quote(script.replace("FILE", str(file_path))))

    ending_sender, _ = cluster.start_stream(STREAM_NAME, "--end")
    ending_sender.wait_for_report(timeout_s=60)

    assert run_tail(cluster, cluster.receivers[0])[:2] == (0, b"a")
    assert ("--end omits them" in sender.read_report()["error"]) == is_omitted
    assert (END_WARNING in ending_sender.read_log()) == is_omitted


@pytest.mark.parametrize("compressor", ["gzip", "xz -T2", "zstd -T2"])
def test_stop_of_a_compressor_keeps_its_flush_and_is_no_failure(cluster, compressor):
    if not shutil.which(compressor.split()[0]):
        pytest.skip(f"needs {compressor}")
    script = f"(seq 200000; echo source is ready >&2; exec sleep 60) | {compressor}"
    sender = start_producer(cluster, script, "--stop-exit-code", 4)
    wait_until(lambda: "source is ready" in sender.read_log(), "the source has written its output")

    assert sender.terminate() == 4, sender.read_log()

    output = subprocess.check_output([*compressor.split(), "-d"], input=end_and_read_stream(cluster)[1])
    assert output.split() == [b"%d" % number for number in range(1, 200001)]


def test_killed_sender_leaves_no_suspended_wrapper(cluster):
    pipeline = "(trap 'echo source is stopped >&2; sleep 20' TERM; sleep 20 & printf a; wait) | cat"
    id_path = cluster.directory / "shell-id"
    sender = start_producer(cluster, f"echo $$ > {id_path}; {pipeline}; sleep 20")
    wait_for_offset(cluster.receivers[0], 1)
    status_path = Path("/proc", id_path.read_text().strip(), "status")
    sender.send_signal(signal.SIGTERM)
    wait_until(lambda: "source is stopped" in sender.read_log(), "the stop has suspended the shell")

    sender.kill()

    def has_exited():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return "State:\tZ" in status_path.read_text()
        return True

    wait_until(has_exited, "the shell has exited", timeout_s=10)


@pytest.mark.parametrize(
    "shell, redirection", [("bash", "< /dev/null"), ("dash", "< /dev/null"), ("dash", "<<END\nquery\nEND\n:")]
)
def test_end_includes_the_output_of_a_loop_that_redirects_stdin(cluster, shell, redirection):
    marker_path = cluster.directory / "stopped"
    source = f"(trap 'touch {marker_path}; exit' TERM; sleep 60 & seq 3; wait)"
    command = f"printf '<'; echo filter is ready >&2; until [ -e {marker_path} ]; do sleep 0.1; done; sleep 1"
    loop = f"""while read number; do sh -c "{command}; printf '$number>'" {redirection}; done"""

    result = stop_and_end_stream(cluster, shell, f"{source} | {loop}")

    assert result == (0, b"<1><2><3>")


@pytest.mark.parametrize(
    "expression, arguments",
    [
        pytest.param("open(sys.argv[1])", "<(SOURCE)", id="one_pipe"),
        pytest.param("open(sys.argv[1])", "<(SOURCE) <(SOURCE)", id="several_pipes"),
        pytest.param("os.popen(sys.argv[1])", '"SOURCE"', id="own_child"),
        pytest.param("open(sys.argv[1])", "FIFO", id="foreign_fifo"),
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

    assert result == (0, b"abc") or "not spooled" in error
