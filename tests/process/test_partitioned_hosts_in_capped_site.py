"""A site with --max-site-rate continues if many hosts of one rack lose their path to the sender's site."""

from concurrent.futures import ThreadPoolExecutor

from support import start_slow_push
from test_partial_partitions import MAX_STALL_S, measure_longest_stall, partition_hosts

from tools.testbed.layout import SENDER_NAME
from tools.testbed.spec import DataPath


def test_capped_site_continues_after_most_hosts_of_its_rack_lose_their_path_to_the_other_site(start_cluster):
    cluster = start_cluster(32, data_path=DataPath.NAMESPACE_RELAY, site_count=2, rack_size=16)
    local_names = [SENDER_NAME, *(receiver.name for receiver in cluster.receivers[::2])]
    remote_receivers = cluster.receivers[1::2]
    start_slow_push(cluster, 40, "--max-rate", "4mbit", "--max-site-rate", "8mbit")

    partition_hosts(cluster, [receiver.name for receiver in remote_receivers[:14]], local_names)

    with ThreadPoolExecutor(2) as pool:
        stalls_s = list(pool.map(lambda receiver: measure_longest_stall(receiver, 30), remote_receivers[14:]))
    assert max(stalls_s) <= MAX_STALL_S
