"""--min-rate keeps a member whose own link has recovered, while the link of its rack stays narrow."""

import time

import pytest
from simulator_support import simulate_transfer
from support import start_slow_push
from test_small_rack_link import get_ejection_reasons

from tools.testbed.spec import DataPath

FAULT_DURATION_S = 6  # Shorter than the default --rate-window.
OBSERVATION_DURATION_S = 18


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
    assert ejection_reasons == {}


@pytest.mark.parametrize("is_link_restored", [True, False], ids=["restored_link", "narrow_link"])
@pytest.mark.parametrize("unicast_rack_count", [0, 3], ids=["multicast", "silent_group"])
def test_group_retry_behind_a_narrow_rack_link_ejects_only_for_the_own_link(unicast_rack_count, is_link_restored):
    options = (
        f"--racks 6,6,6 --unicast-racks {unicast_rack_count} --size 60MB --max-rate 8mbit --min-rate 5mbit "
        "--time-limit 32s --fault 2s:queue:rack=0:64kB --fault 2s:link-rate:rack=0:3200kbit "
        "--fault 2s:queue:node=2:16kB --fault 2s:link-rate:node=2:400kbit --seed 3"
    )
    if is_link_restored:
        options += " --fault 8s:link-rate:node=2:1gbit --fault 8s:queue:node=2:1MB"
    assert simulate_transfer(options)["ejections"]["count"] == (0 if is_link_restored else 1)
