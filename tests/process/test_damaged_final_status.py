"""One transfer's damaged final status hides no other transfer of its state directory."""

import pytest
from monitor_support import start_monitor_with_inventory, start_version
from operations_support import open_url
from stream_support import STREAM_NAME, send_stream
from support import DATASET

from tools.testbed.nodes import run_treecast


@pytest.mark.parametrize(
    "is_damaged", [False, True]
)
def test_dataset_is_shown_beside_an_ended_stream(cluster, is_damaged):
    sender = start_version(cluster, 1)
    sender.wait_for_report(timeout_s=60)
    send_stream(cluster, b"abc")
    path = sender.state_directory / "streams" / STREAM_NAME / "status.json"
    if is_damaged:
        path.write_bytes(bytes(path.stat().st_size))

    status = run_treecast("status", "--state-dir", sender.state_directory)
    metrics = open_url(start_monitor_with_inventory(cluster), "/metrics").read().decode()

    assert DATASET in status.stdout, status.stderr
    assert any(line.startswith("treecast_send_state") and DATASET in line for line in metrics.splitlines())
