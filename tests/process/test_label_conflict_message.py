"""The error for a copy that differs from its label's contents only in modification times."""

import subprocess

import pytest

from support import generate_source, push_dataset, start_operation

from tools.testbed.spec import DataPath


@pytest.mark.parametrize(
    "state_name", ["empty-state", "state"]
)
def test_error_says_that_only_modification_times_differ(start_cluster, state_name):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    source, copy = generate_source(cluster), cluster.directory / "copy"
    push_dataset(cluster, source, "--version", "v1")
    subprocess.run(["cp", "-r", source, copy], check=True)

    sender = start_operation(cluster, "send", copy, "--version", "v1", state_name=state_name)

    assert sender.wait_for_exit(60) in (1, 2)
    assert "only modification times differ" in sender.read_log()
