"""Racks behind narrow links, in deterministic runs of treecast-sim."""

from simulator_support import simulate_transfer
from test_partial_partitions import MAX_STALL_S


def test_single_stripe_ejects_no_member_behind_a_narrow_rack_link():
    result = simulate_transfer(
        "--racks 6,2 --stripes 1 --data-path relay --size 30MB --min-rate 4mbit --max-rate 10mbit --batch-interval 1ms "
        "--fault 2s:link-rate:rack=1:2mbit 2s:queue:rack=1:100kB"
    )
    assert result["ejections"]["count"] == 0


def test_narrow_link_of_the_largest_rack_stalls_no_other_rack():
    result = simulate_transfer(
        "--racks 16,4 --data-path relay --size 40MB --max-rate 20mbit --time-limit 40s --seed 2 "
        "--fault 2s:link-rate:rack=0:2mbit 2s:queue:rack=0:30kB"
    )
    assert result["longest_survivor_stall"]["duration_s"] <= MAX_STALL_S


def test_site_that_bypasses_an_entry_takes_at_most_the_failover_peak():
    result = simulate_transfer(
        "--racks 4/2 --data-path relay --size 30MB --max-site-rate 10mbit --time-limit 25s "
        "--fault 2s:output-link-rate:node=0:500kbit 2s:queue:node=0:50kB"
    )
    assert result["links"]["site_input_peak_mbit"][1] <= 13


def test_long_rack_queue_stalls_no_other_rack_of_a_large_capped_site():
    result = simulate_transfer(
        "--racks 10/20,20,20,20 --data-path relay --size 30MB --max-site-rate 10mbit --time-limit 25s --seed 4 "
        "--fault 2s:link-rate:rack=0:900kbit"
    )
    assert result["longest_survivor_stall"]["duration_s"] <= MAX_STALL_S
