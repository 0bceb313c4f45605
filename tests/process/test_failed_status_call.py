"""A receiver survives an I/O error while it opens a push's directory."""

import pytest
from decision_support import generate_small_source
from support import DATASET, build_preload_wrapper

from tools.testbed.spec import DataPath


# A string of up to 15 characters has no heap allocation.
@pytest.mark.parametrize("label", ["v1", "20270110T020000.000Z"])
def test_receiver_survives_an_error_of_lstat(create_cluster, system_call_faults, label):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    receiver.start(wrapper=build_preload_wrapper(system_call_faults, FAULT_STALE_NAME="damage-count"))
    receiver.wait_until_ready()

    sender = cluster.start_send(generate_small_source(cluster, 1), DATASET, "--version", label, "--eject-after", "5s")
    sender.wait_for_report(1)
    has_crashed, log = receiver.process.has_crashed(), receiver.process.describe_log()
    receiver.kill()
    receiver.processes.clear()  # The cluster's own check for crashes would fail outside expect_bug().

    assert not has_crashed and "storage_error" in log, log
