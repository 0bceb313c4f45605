"""A member that has published does not make its rack's flapping link look like its neighbours' fault."""

import time

from support import DATASET, start_slow_push
from test_flapping_rack_link import DOWNTIME_S, RACK_LINK, UPTIME_S

from tools.testbed.polling import wait_until

OUTAGE_COUNT = 4


def test_push_ejects_no_neighbour_of_a_published_member_behind_a_flapping_rack_link(start_cluster):
    cluster = start_cluster(12, rack_size=3)
    published_receiver, *late_receivers = cluster.receivers[6:9]
    sender, _ = start_slow_push(cluster, 24, "--min-rate", "6mbit", "--rate-window", "5s", "--eject-after", "120s")
    for receiver in late_receivers:
        receiver.process.pause()
    wait_until(lambda: sender.get_status()["members"][6]["state"] == "complete", "a member is complete", timeout_s=100)
    assert published_receiver.get_current_directory(DATASET).exists()
    for receiver in late_receivers:
        receiver.process.resume()
    for _ in range(OUTAGE_COUNT):
        time.sleep(UPTIME_S)
        cluster.get_fanout().update_links({RACK_LINK: {"loss": 1}})
        time.sleep(DOWNTIME_S)
        cluster.get_fanout().update_links({RACK_LINK: {"loss": None}})
    assert sender.wait_for_report()["ejected"] == []
