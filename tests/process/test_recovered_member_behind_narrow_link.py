"""--min-rate keeps a member whose own link has recovered, while the link of its rack stays narrow."""

import time

from known_bugs import expect_bug, mark_open_bug
from support import start_slow_push
from test_small_rack_link import get_ejection_reasons

from tools.testbed.spec import DataPath

FAULT_DURATION_S = 6  # Shorter than the default --rate-window.
OBSERVATION_DURATION_S = 18


@mark_open_bug("recovered-member-ejected-behind-shared-link", strict=False)
def test_push_keeps_a_member_whose_own_link_was_briefly_narrow_behind_a_narrow_rack_link(start_cluster):
    cluster = start_cluster(18, data_path=DataPath.RELAY, rack_size=6)
    member_link = f"receiver.{cluster.receivers[14].name}"
    sender, _ = start_slow_push(cluster, 40, "--min-rate", "5mbit")

    cluster.get_fanout().update_links({'rack."site0/site0-rack2"': {"rate": "3200kbit", "queue": "64KiB"}})
    cluster.get_fanout().update_links({member_link: {"rate": "400kbit", "queue": "16KiB"}})
    time.sleep(FAULT_DURATION_S)
    cluster.get_fanout().update_links({member_link: {"rate": None, "queue": None}})
    time.sleep(OBSERVATION_DURATION_S)

    ejection_reasons = get_ejection_reasons(sender)
    with expect_bug():
        assert ejection_reasons == {}
