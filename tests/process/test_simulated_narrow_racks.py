"""Racks behind narrow links, in deterministic runs of treecast-sim."""

from known_bugs import expect_bug, mark_open_bug
from simulator_support import simulate_transfer
from test_partial_partitions import MAX_STALL_S


@mark_open_bug("single-stripe-ejects-behind-shared-link")
def test_single_stripe_ejects_no_member_behind_a_narrow_rack_link():
    result = simulate_transfer(
        "--racks 6,2 --stripes 1 --data-path relay --size 30MB --min-rate 4mbit --max-rate 10mbit --batch-interval 1ms "
        "--fault 2s:link-rate:rack=1:2mbit 2s:queue:rack=1:100kB"
    )
    with expect_bug():
        assert result["ejections"]["count"] == 0


# The stall exceeds the limit with about half of the seeds, and any change of the protocol selects others.
@mark_open_bug("long-rack-queue-stalls-large-capped-site", strict=False)
def test_long_rack_queue_stalls_no_other_rack_of_a_large_capped_site():
    result = simulate_transfer(
        "--racks 10/20,20,20,20 --data-path relay --size 30MB --max-site-rate 10mbit --time-limit 25s --seed 4 "
        "--fault 2s:link-rate:rack=0:900kbit"
    )
    with expect_bug():
        assert result["longest_survivor_stall"]["duration_s"] <= MAX_STALL_S
