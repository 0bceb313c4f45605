"""A rack behind a narrow link does not stall the other racks of a site with --max-site-rate."""

from support import start_slow_push
from test_partial_partitions import MAX_STALL_S, measure_longest_stall

from tools.testbed.spec import DataPath

RACK_DOWNLINK = 'rack."site1/site1-rack2".down'


def test_slow_rack_stalls_no_other_rack_of_a_capped_site(start_cluster):
    cluster = start_cluster(16, data_path=DataPath.RELAY, site_count=2, rack_size=2)
    start_slow_push(cluster, 40, "--max-rate", "5mbit", "--max-site-rate", "20mbit")
    cluster.get_fanout().update_links({RACK_DOWNLINK: {"rate": "900kbit"}})
    stall_s = measure_longest_stall(cluster.receivers[1], 4 * MAX_STALL_S)
    assert stall_s <= MAX_STALL_S
