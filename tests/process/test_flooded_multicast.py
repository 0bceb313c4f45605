"""--min-rate on a switch that floods multicast to members that have left the group."""

import pytest
from simulator_support import simulate_transfer
from support import DATASET, MB, generate_source, get_ejections

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

LINK_RATE = 20_000_000


@pytest.mark.exclusive  # Saturated CPUs would keep every member below the floor.
@pytest.mark.parametrize("is_link_restored", [True, False], ids=["restored_link", "narrow_link"])
def test_rate_floor_ejects_a_lagging_member_only_if_its_link_stays_narrow(start_cluster, is_link_restored):
    cluster = start_cluster(8, data_path=DataPath.MULTICAST, rack_size=8, link_rate=LINK_RATE)
    member = cluster.receivers[3]
    host = cluster.get_network()[member.placement.host]
    source = generate_source(cluster, 55 * MB)
    sender = cluster.start_send(source, DATASET, "--version", "v1", "--min-rate", "12mbit")
    wait_until(lambda: member.get_transfer(DATASET, "v1").get("durable_offset", 0) > 3 * MB, "3 MB are stored")

    leave_count = member.get_counter("group_leaves")
    host.set_rate(LINK_RATE // 4)
    wait_until(lambda: member.get_counter("group_leaves") > leave_count, f"{member.name} has left the group")
    if is_link_restored:
        host.set_rate(LINK_RATE)

    report = sender.wait_for_report(0 if is_link_restored else 3, timeout_s=120)
    assert get_ejections(report) == ({} if is_link_restored else {member.name: "below_rate_floor"})


@pytest.mark.parametrize("link_rate, min_rate, expected_count", [("11.5mbit", "10mbit", 0), ("28mbit", "33mbit", 1)])
def test_retry_of_the_group_does_not_change_the_verdict_on_a_narrow_link(link_rate, min_rate, expected_count):
    options = (
        f"--racks 4,4 --unicast-racks 2 --queue 100kB --size 130MB --max-rate 40mbit --min-rate {min_rate} "
        f"--time-limit 24s --fault 3s:input-link-rate:node=3:{link_rate} --seed 2"
    )
    assert simulate_transfer(options)["ejections"]["count"] == expected_count
