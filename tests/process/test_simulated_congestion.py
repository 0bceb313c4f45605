"""Congestion control under narrow links and busy hosts, in deterministic runs of treecast-sim."""

import json
import subprocess

import pytest
from known_bugs import expect_bug, mark_open_bug
from simulator_support import get_simulator_path, simulate_transfer

MAX_COPY_COUNT = 1.1
MAX_STALL_S = 10
HEADER_OVERHEAD = 1514 / 1428  # The wire size of a full packet over its payload.
NARROW_SITE_LINK = (
    "--racks 8,8,8/6 --stripes 1 --data-path relay --size 60MB --max-rate 30mbit --min-rate 8mbit --site-rate 12mbit "
    "--shared-queue 100kB --site-rtt 1ms"
)
SMALL_SINGLE_STRIPE_FLEET = "--racks 6,2/4 --stripes 1 --min-rate 4mbit --max-rate 10mbit"


def simulate_delivery(options):
    result = simulate_transfer(options)
    assert result["is_delivered"]
    return result


@mark_open_bug("repairs-repeat-congestion")
def test_one_copy_is_offered_to_a_site_link_that_halves():
    options = (
        "--racks 3,3/7,7,6 --receivers-per-host 2 --size 45MB --loss 0.1% --shared-queue 131kB --site-rate 36mbit "
        "--max-rate 12mbit --min-rate 11.8mbit --rate-window 200s "
        "--fault 6.5s:input-link-rate:site=1:6mbit 16.5s:input-link-rate:site=1:36mbit"
    )
    result = simulate_delivery(options)
    with expect_bug():
        assert result["links"]["site_input_over_size"][1] <= MAX_COPY_COUNT * HEADER_OVERHEAD


def test_single_stripe_crosses_a_narrow_site_link_once():
    result = simulate_delivery(NARROW_SITE_LINK)
    assert result["links"]["site_input_over_size"][1] <= 1.3 and result["ejections"]["count"] == 0


@pytest.mark.parametrize("fault", ["kill:node=0", "disk-rate:node=0:100kbit", "input-link-rate:node=0:200kbit"])
def test_members_behind_a_narrow_site_link_leave_an_entry_that_fails(fault):
    result = simulate_delivery(f"{NARROW_SITE_LINK} --min-rate 4mbit --eject-after 10s --fault 15s:{fault}")
    assert result["ejections"]["survivor_count"] == 0
    assert result["longest_survivor_stall"]["duration_s"] <= MAX_STALL_S


@pytest.mark.parametrize("options", ["--stream-rate 30mbit", "--data-path multicast --seed 2"])
def test_single_stripe_ejects_nobody_behind_a_narrow_site_link(options):
    assert simulate_delivery(f"{NARROW_SITE_LINK} {options}")["ejections"]["count"] == 0


def test_single_stripe_stream_crosses_a_narrow_site_link_once():
    result = simulate_delivery(f"{NARROW_SITE_LINK} --stream-rate 30mbit --size 40MB")
    assert result["links"]["site_input_over_size"][1] <= 1.3


@pytest.mark.parametrize("options", ["--data-path relay", "--data-path relay --stream-rate 10mbit", ""])
@pytest.mark.parametrize("node", [0, 1, 6])
def test_single_stripe_ejects_only_the_member_with_a_narrow_link(options, node):
    result = simulate_delivery(
        f"{SMALL_SINGLE_STRIPE_FLEET} --size 25MB {options} --seed 2 "
        f"--fault 2s:link-rate:node={node}:2mbit 2s:queue:node={node}:100kB"
    )
    assert result["ejections"]["members"] == {"below_rate_floor": [node]}


def test_single_stripe_ejects_no_child_of_an_entry_with_a_narrow_upload():
    options = (
        f"{SMALL_SINGLE_STRIPE_FLEET} --size 60MB --data-path relay "
        "--fault 2s:output-link-rate:node=0:1mbit 2s:queue:node=0:50kB"
    )
    results = [simulate_delivery(f"{options} --seed {seed}") for seed in (1, 3, 9)]
    assert not any(result["ejections"]["survivor_count"] for result in results)


@pytest.mark.slow
def test_admission_rate_suffices_for_the_largest_roster():
    member_count, max_member_count = 8000, 100_000
    result = simulate_delivery(
        f"--receivers {member_count} --sites 3 --site-rtt 12ms,70ms --loss 0.1% --size 20kB --link-rate 400mbit "
        "--stripes 1 --coalesce 5ms"
    )
    admission_time_s = result["verdict_s"] - result["completion_s"]["max"]
    assert admission_time_s * max_member_count / member_count <= MAX_STALL_S


def test_push_reaches_a_site_with_a_round_trip_of_two_seconds():
    result = simulate_delivery("--racks 4,4/4 --size 20MB --max-rate 10mbit --site-rtt 2s")
    assert result["ejections"]["count"] == 0


@mark_open_bug("long-round-trip-stalls-members")
def test_site_with_a_round_trip_of_two_seconds_does_not_stall():
    result = simulate_delivery("--racks 4,4/4 --size 20MB --max-rate 10mbit --site-rtt 2s")
    with expect_bug():
        assert result["longest_survivor_stall"]["duration_s"] <= MAX_STALL_S


@pytest.mark.slow
def test_members_of_an_overloaded_host_keep_confirming_data():
    command = [get_simulator_path(), "score", "--case", "shared-hosts-group", "--seed", "4"]
    output = subprocess.check_output(command, text=True)
    result, _ = json.JSONDecoder().raw_decode(output, output.index("{"))
    assert result["longest_survivor_stall"]["duration_s"] <= MAX_STALL_S


def test_one_busy_host_does_not_slow_the_group():
    options = "--racks 8 --size 700MB --max-rate 500mbit --cores 1"
    idle_result = simulate_delivery(options)
    busy_result = simulate_delivery(f"{options} --fault 0s:cpu-speed:node=7:9.6%")
    assert busy_result["survivor_completion_s"]["max"] <= 1.15 * idle_result["survivor_completion_s"]["max"]


@mark_open_bug("push-starves-tcp")
def test_push_leaves_a_tcp_flow_a_quarter_of_a_site_link():
    result = simulate_delivery(
        "--racks 2/4 --data-path relay --size 200MB --site-rate 200mbit --shared-queue 100kB --site-rtt 1ms "
        "--fault 0s:input-tcp:site=1:20ms"
    )
    with expect_bug():
        assert result["links"]["tcp_over_fair_share"][0] >= 0.5


@pytest.mark.parametrize("target, expected_count", [("node=2", 1), ("rack=0", 0), ("site=1", 0)])
def test_rate_floor_ejects_only_a_member_behind_its_own_policer(target, expected_count):
    options = (
        "--racks 4,4/4,4 --data-path relay --size 60MB --max-rate 16mbit --min-rate 4mbit --time-limit 25s "
        f"--fault 2s:input-policer:{target}:160kbit,10kB"
    )
    assert simulate_transfer(options)["ejections"]["count"] == expected_count
