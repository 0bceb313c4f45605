"""--min-rate ejects no member for the outages of a link that its whole rack shares."""

import time

from support import start_slow_push

OUTAGE_COUNT = 8
DOWNTIME_S = 2
UPTIME_S = 0.4
RACK_LINK = 'rack."site0/site0-rack2"'


def test_push_ejects_no_member_behind_a_flapping_rack_link(start_cluster):
    cluster = start_cluster(12, rack_size=3)
    sender, _ = start_slow_push(cluster, 60, "--min-rate", "6mbit", "--rate-window", "5s")
    for _ in range(OUTAGE_COUNT):
        cluster.get_fanout().update_links({RACK_LINK: {"loss": 1}})
        time.sleep(DOWNTIME_S)
        cluster.get_fanout().update_links({RACK_LINK: {"loss": None}})
        time.sleep(UPTIME_S)
        members = sender.get_status()["members"]
        reasons = {member["name"]: member["ejection_reason"] for member in members if member["ejection_reason"]}
        if reasons:
            break
    assert reasons == {}
