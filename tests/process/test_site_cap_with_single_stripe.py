"""--max-site-rate holds with --stripes 1 if the site's entry has a narrow upload."""

import time

from support import start_slow_push

from tools.testbed.fabrics import sum_counter
from tools.testbed.spec import DataPath, format_rate

SITE_CAP_BITS_PER_S = 4_000_000
MAX_FAILOVER_FACTOR = 1.3
WINDOW_DURATION_S = 5
WINDOW_COUNT = 6


def read_site_ingress(cluster):
    """Returns the uptime of the fan-out layer in seconds, and the number of bits that have entered the second site."""
    statistics = cluster.get_fanout().read_statistics()
    return statistics["uptime_s"], 8 * sum_counter(statistics["links"]["site"]["site1"]["down"], "delivered_bytes")


def measure_site_rate(cluster):
    """Returns the rate into the second site during the next WINDOW_DURATION_S, in bit/s."""
    start_time_s, start_bit_count = read_site_ingress(cluster)
    time.sleep(WINDOW_DURATION_S)
    end_time_s, end_bit_count = read_site_ingress(cluster)
    return (end_bit_count - start_bit_count) / (end_time_s - start_time_s)


def test_site_cap_holds_if_the_entry_has_a_narrow_upload(start_cluster):
    cluster = start_cluster(16, data_path=DataPath.RELAY, site_count=2, rack_size=2)
    entry = cluster.receivers[1]  # The first member of the second site.
    start_slow_push(cluster, 30, "--stripes", 1, "--max-site-rate", format_rate(SITE_CAP_BITS_PER_S))

    cluster.get_fanout().update_links({f"receiver.{entry.name}.up": {"rate": "500kbit"}})

    for _ in range(WINDOW_COUNT):
        cap_factor = measure_site_rate(cluster) / SITE_CAP_BITS_PER_S
        assert cap_factor <= MAX_FAILOVER_FACTOR
