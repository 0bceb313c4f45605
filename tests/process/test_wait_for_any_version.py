"""`wait --any-version` on a wiped member waits for the fleet's version, whatever became of a later push."""

import pytest
from decision_support import wipe_receivers
from support import DATASET, MB, generate_source

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

# The catch-up takes 10 s, which exceeds the 2 s for which `wait` outlasts a failed transfer.
FLEET_VERSION_SIZE = MB
CATCH_UP_RATE = "800kbit"


@pytest.mark.parametrize("has_cancelled_push", [False, True])
def test_wiped_member_waits_for_the_fleet_version(start_cluster, has_cancelled_push):
    cluster = start_cluster(3, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[-1]
    source = generate_source(cluster, FLEET_VERSION_SIZE, 1)
    cluster.start_send(source, DATASET, "--version", "v1", "--catch-up-rate", CATCH_UP_RATE).wait_for_report()
    if has_cancelled_push:
        source = generate_source(cluster, 4 * MB, 2)
        sender = cluster.start_send(source, DATASET, "--version", "v2", "--max-rate", "1mbit")
        wait_until(lambda: receiver.get_transfer(DATASET).get("version") == "v2", "the member receives v2")
        run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).check_returncode()
        sender.wait_for_report(1, 60)

    wipe_receivers(cluster, [receiver])
    result = run_treecast("wait", DATASET, "--data-dir", receiver.data_directory, "--any-version", "--timeout", "50s")

    assert (result.returncode, result.stdout.endswith("/v1\n")) == (0, True), result.stderr
