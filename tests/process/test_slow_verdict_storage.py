"""Members with slow disks confirm a verdict, also if they reach the sender only through a head."""

import itertools
import threading

import pytest

from support import DATASET, MB, build_preload_wrapper, start_slow_push
from test_partial_partitions import partition_hosts
from tools.testbed.layout import SENDER_NAME
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

SITE_COUNT = 3
FAULT_DURATION_S = 2  # Shorter than the delay, so that only one sync of each thread is delayed.


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_cancel_is_confirmed_by_members_with_slow_disks(create_cluster, system_call_faults, is_partitioned):
    cluster = create_cluster(2 * SITE_COUNT, data_path=DataPath.NAMESPACE_RELAY, site_count=SITE_COUNT, rack_size=1)
    slow_receivers = cluster.receivers[:SITE_COUNT]
    delay_path = cluster.directory / "delay-syncs"
    wrapper = build_preload_wrapper(system_call_faults, FAULT_SYNC_DELAY_MS=2500, FAULT_SYNC_DELAY_FILE=delay_path)
    for receiver in slow_receivers:
        receiver.start(wrapper=wrapper)
        receiver.wait_until_ready()
    cluster.start_receivers(cluster.receivers[SITE_COUNT:])
    sender, _ = start_slow_push(cluster, 60, "--version", "v1")

    def list_values(key):
        return [receiver.get_transfer(DATASET)[key] for receiver in cluster.receivers]

    if is_partitioned:
        sites = [[receiver.name for receiver in cluster.receivers[index::SITE_COUNT]] for index in range(SITE_COUNT)]
        for first_names, second_names in itertools.combinations(sites, 2):
            partition_hosts(cluster, first_names, second_names)
        partition_hosts(cluster, [SENDER_NAME], [receiver.name for receiver in slow_receivers])
        expected_offset = max(list_values("durable_offset")) + 8 * MB
        wait_until(lambda: min(list_values("durable_offset")) >= expected_offset, "every member has a new parent")
    delay_path.touch()
    threading.Timer(FAULT_DURATION_S, delay_path.unlink, [True]).start()

    result = run_treecast("cancel", DATASET, "--state-dir", sender.state_directory)

    wait_until(lambda: set(list_values("state")) == {"failed"}, "every member has the cancellation")
    assert result.returncode == 0, result.stderr
