"""Steps that many tests share."""

import contextlib
import fcntl
import os
import signal
import subprocess
from pathlib import Path

import pytest

from tools.testbed.datasets import generate_dataset
from tools.testbed.namespaces import get_unavailable_reason
from tools.testbed.polling import wait_until

DATASET = "reference"
MB = 1_000_000
ONE_MB_PER_S = ("--max-rate", "8mbit")


def skip_if_unavailable(data_path):
    if data_path.uses_namespaces() and (reason := get_unavailable_reason()):
        pytest.skip(reason)


def skip_unless_mounting_is_allowed():
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0:
        pytest.skip("mounting a file system requires root")


def fill_file_system(directory):
    """Extends a file over all free space, and returns its path."""
    path = directory / "filler"
    with pytest.raises(OSError, match="No space"), path.open("ab", buffering=0) as file:
        while True:
            file.write(bytes(MB))
    return path


@contextlib.contextmanager
def block_opening(path):
    """Blocks other processes that open `path`. Yields a predicate that is true once one has tried."""
    with path.open() as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK


def generate_source(cluster, total_bytes=MB, seed=1):
    return generate_dataset(cluster.directory / f"source{seed}", total_bytes, seed, file_count=16)


def check_delivery(cluster, sender, source):
    """Asserts that `sender` delivers `source` to the whole roster, and returns its report."""
    report = sender.wait_for_report(timeout_s=120)
    assert sorted(report["delivered"]) == [receiver.name for receiver in cluster.receivers]
    assert cluster.find_wrong_copies(source, sender.transfer_name) == {}
    return report


def push_dataset(cluster, source, *options):
    return check_delivery(cluster, cluster.start_send(source, DATASET, *options), source)


def start_slow_push(cluster, duration_s, *options, seed=1):
    """Returns the sender and the source of a push of `duration_s`, once every running receiver has stored a part."""
    source = generate_source(cluster, duration_s * MB, seed)
    sender = cluster.start_send(source, DATASET, *ONE_MB_PER_S, *options)
    version = wait_until(sender.get_status, "the sender is running")["version"]
    for receiver in cluster.receivers:
        if receiver.is_running():
            wait_until(lambda: receiver.get_transfer(DATASET, version).get("durable_offset"), "a part is stored")
    return sender, source


def start_operation(cluster, command, *options, state_name="state"):
    arguments = [command, "--dataset", DATASET, *options]
    return cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / state_name)


def get_dataset_directory(receiver):
    return receiver.data_directory / "datasets" / DATASET


def write_roster(cluster, receivers):
    """Returns the path of a new roster file that lists only `receivers`."""
    names = [receiver.name for receiver in receivers]
    header, *rows = cluster.roster_path.read_text().splitlines(keepends=True)
    path = cluster.directory / f"roster-{'-'.join(names)}.csv"
    path.write_text(header + "".join(row for row in rows if row.split(",")[0] in names))
    return path


def probe_gate(receiver, version):
    return receiver.run_command("wait", DATASET, "--version", version, "--timeout", "0s").returncode


def wait_for_version(receiver, version):
    wait_until(lambda: probe_gate(receiver, version) == 0, f"{receiver.name} holds {version}")


def get_ejections(report):
    return {entry["name"]: entry["reason"] for entry in report["ejected"]}


def build_fast_clock_wrapper(*libraries, **variables):
    return build_clock_wrapper("+120", *libraries, **variables)


def build_clock_wrapper(offset, *libraries, **variables):
    """Like build_preload_wrapper(), with libfaketime's clock `offset`. `libraries` include system_call_faults."""
    faketime = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    variables |= {"FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
    return build_preload_wrapper(":".join(map(str, [*libraries, faketime])), **variables)


def build_preload_wrapper(libraries, **variables):
    """Returns a command prefix that preloads `libraries`, into an AddressSanitizer build too."""
    sanitizer_options = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    variables |= {"LD_PRELOAD": libraries, "ASAN_OPTIONS": sanitizer_options}
    return ["env", *(f"{name}={value}" for name, value in variables.items())]
