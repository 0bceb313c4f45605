"""Members continue if their heads lose the path to the sender or its site, but still answer."""

import itertools
import time

import pytest

from support import DATASET, check_delivery, start_slow_push

from tools.testbed.layout import SENDER_NAME
from tools.testbed.spec import DataPath

MAX_STALL_S = 10
POLL_INTERVAL_S = 0.2


def get_durable_offset(receiver):
    return receiver.get_transfer(DATASET)["durable_offset"]


def measure_longest_stall(receiver, duration_s):
    """Returns the longest time without a new durable offset at `receiver`, as soon as it exceeds MAX_STALL_S."""
    offset, start_time = get_durable_offset(receiver), time.monotonic()
    change_time, longest_stall_s = start_time, 0.0
    while time.monotonic() < start_time + duration_s and longest_stall_s <= MAX_STALL_S:
        time.sleep(POLL_INTERVAL_S)
        now = time.monotonic()
        previous_offset, offset = offset, get_durable_offset(receiver)
        if offset != previous_offset:
            change_time = now
        longest_stall_s = max(longest_stall_s, now - change_time)
    return longest_stall_s


def partition_hosts(cluster, first_names, second_names):
    network = cluster.get_network()
    for names, source_names in ((first_names, second_names), (second_names, first_names)):
        for name in names:
            network[name].block_from(*(network[source_name] for source_name in source_names))


def test_capped_site_continues_after_an_entry_loses_its_path_to_the_other_site(start_cluster):
    cluster = start_cluster(8, data_path=DataPath.NAMESPACE_RELAY, site_count=2, rack_size=2)
    local_names = [SENDER_NAME, *(receiver.name for receiver in cluster.receivers[::2])]
    entry, *_, healthy_receiver = cluster.receivers[1::2]
    start_slow_push(cluster, 40, "--max-site-rate", "20mbit")
    assert set(entry.get_transfer(DATASET)["parents"]) & set(local_names)
    partition_hosts(cluster, [entry.name], local_names)
    stall_s = measure_longest_stall(healthy_receiver, 2 * MAX_STALL_S)
    assert stall_s <= MAX_STALL_S


def test_fleet_continues_through_the_only_rack_that_reaches_the_sender(start_cluster):
    cluster = start_cluster(32, data_path=DataPath.NAMESPACE_RELAY, rack_size=1)
    start_slow_push(cluster, 80, "--max-rate", "4mbit")
    *partitioned_receivers, connected_receiver = cluster.receivers
    network = cluster.get_network()
    network[SENDER_NAME].block_from(*(network[receiver.name] for receiver in partitioned_receivers))
    stall_s = measure_longest_stall(connected_receiver, 2 * MAX_STALL_S)
    assert stall_s <= MAX_STALL_S


@pytest.mark.parametrize("site_size", [2, 4])
def test_push_completes_if_only_the_last_member_of_each_isolated_site_reaches_the_sender(start_cluster, site_size):
    site_count = 3
    member_count = site_count * site_size
    cluster = start_cluster(member_count, data_path=DataPath.NAMESPACE_RELAY, site_count=site_count, rack_size=1)
    sender, source = start_slow_push(cluster, 8)
    sites = [[receiver.name for receiver in cluster.receivers[index::site_count]] for index in range(site_count)]
    for first_names, second_names in itertools.combinations(sites, 2):
        partition_hosts(cluster, first_names, second_names)
    partition_hosts(cluster, [SENDER_NAME], [name for names in sites for name in names[:-1]])
    assert sender.wait_for_exit(60) == 0
    check_delivery(cluster, sender, source)
