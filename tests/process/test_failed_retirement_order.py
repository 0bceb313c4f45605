"""A `retire` that has failed deletes no version that is delivered afterwards."""

import time

import pytest
from decision_support import (
    assert_labels_remain,
    generate_small_source,
    kill_receivers,
    run_operation,
    select_members,
    wait_for_equal_records,
)
from support import DATASET, build_preload_wrapper
from test_labels import write_generation

from tools.testbed.polling import wait_until


@pytest.mark.parametrize("datagram_number", [1, 2, 3, 4, 5])
def test_push_outranks_a_failed_retirement_that_is_ahead_of_its_clock(cluster, decision_faults, datagram_number):
    run_operation(cluster, "send", generate_small_source(cluster, 1), state_name="other")
    wait_for_equal_records(cluster.receivers)
    write_generation(cluster.directory / "state/datasets" / DATASET, int((time.time() + 600) * 1e6))
    wrapper = build_preload_wrapper(decision_faults, FAULT_STOP_AT_DATAGRAM=datagram_number)
    retirement = cluster.start_sender(DATASET, ["retire", "--dataset", DATASET, "--eject-after", "2s"], wrapper=wrapper)
    wait_until(lambda: "stopping" in retirement.read_log() or not retirement.is_running(), "`retire` has stopped")
    kill_receivers(cluster.receivers)
    if retirement.is_running():
        retirement.resume()
    retirement.wait_for_exit(60)
    cluster.start_receivers()
    run_operation(cluster, "send", generate_small_source(cluster, 2), "--version", "v2", state_name="other")

    # This command gives the members the record that `retire` has stored.
    canary, *other_members = cluster.receivers
    run_operation(cluster, "send", generate_small_source(cluster, 3), "--version", "v3", *select_members(canary))

    wait_for_equal_records(cluster.receivers)
    assert_labels_remain(other_members, ["v2", "v2"], 1)
