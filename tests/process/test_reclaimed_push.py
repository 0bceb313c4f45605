"""A receiver survives storage errors while it holds a cancelled push, whose space the failed pushes reclaim."""

import time

import pytest
from decision_support import generate_small_source
from support import DATASET, MB, build_preload_wrapper

from tools.testbed.datasets import generate_dataset
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

FAILING_DATASETS = [f"other{index}" for index in range(24)]
FAULT_DURATION_S = 10


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_receiver_survives_failing_syncs_beside_a_cancelled_push(create_cluster, system_call_faults, is_cancelled):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    receiver, error_directory = cluster.receivers[0], cluster.directory / "pending-errors"
    error_directory.mkdir()
    faults = {"FAULT_PENDING_ERRORS": error_directory, "FAULT_SYNC_DELAY_MS": 5}
    receiver.start(wrapper=build_preload_wrapper(system_call_faults, **faults))
    receiver.wait_until_ready()
    source = generate_dataset(cluster.directory / "large-source", 10 * MB, 1, file_count=2000)
    sender = cluster.start_send(source, DATASET, "--max-rate", "8mbit")
    wait_until(lambda: receiver.get_transfer(DATASET).get("durable_offset", 0) > MB, "a part is stored")
    if is_cancelled:
        run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).check_returncode()
    sender.kill()

    # The failing syncs of `versions` keep the cancelled push's files from being deleted.
    failing_file_names = ["versions", *(f".dataset-{name}.tmp" for name in FAILING_DATASETS)]
    source, unsent_datasets = generate_small_source(cluster, 2), list(FAILING_DATASETS)
    deadline = time.monotonic() + FAULT_DURATION_S
    while receiver.is_running() and time.monotonic() < deadline:
        for file_name in failing_file_names:
            (error_directory / file_name).touch()
        if unsent_datasets:
            cluster.start_send(source, unsent_datasets.pop())
        time.sleep(0.001)

    assert not receiver.process.has_crashed()
    receiver.kill()
