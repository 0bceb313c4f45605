"""A command that is paused, killed or hit by a read error leaves one consistent result."""

import time

import pytest
from decision_support import (
    EJECT_SOON,
    generate_small_source,
    kill_receivers,
    list_current_labels,
    push_versions,
    run_operation,
    select_members,
    wait_for_equal_records,
    wipe_receivers,
)
from support import (
    DATASET,
    build_preload_wrapper,
    get_dataset_directory,
    probe_gate,
    start_operation,
    start_slow_push,
    write_roster,
)

from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.spec import DataPath


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(data_path=DataPath.LOOPBACK)


@pytest.mark.parametrize("datagram_number", [1, 2, 4])
def test_revoke_and_promotion_do_not_both_take_effect(cluster, decision_faults, datagram_number):
    push_versions(cluster, 1)
    options = (generate_small_source(cluster, 2), "--version", "v2")
    run_operation(cluster, "send", *options, *select_members(cluster.receivers[0]))
    wait_for_equal_records(cluster.receivers)
    wrapper = build_preload_wrapper(decision_faults, FAULT_STOP_AT_DATAGRAM=datagram_number)
    arguments = ["revoke", "--dataset", DATASET, "--version", "v2"]
    revocation = cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / "other", wrapper=wrapper)
    wait_until(lambda: "stopping" in revocation.read_log() or not revocation.is_running(), "`revoke` has stopped")

    promotion_exit_code = start_operation(cluster, "send", *options, "--eject-after", "20s").wait_for_exit(60)
    if revocation.is_running():
        revocation.resume()

    exit_codes = (promotion_exit_code, revocation.wait_for_exit(60))
    assert exit_codes in [(0, 2), (1, 0)]
    if exit_codes == (0, 2):
        assert [probe_gate(receiver, "v2") for receiver in cluster.receivers] == [0] * 3
        run_operation(cluster, "send", *options)
    else:
        wait_until(lambda: list_current_labels(cluster.receivers) == ["v1"] * 3, "v1 is current")


def test_revoke_refuses_a_canary_that_has_reached_most_members_since_its_first_read(cluster, decision_faults):
    push_versions(cluster, 1)
    options = (generate_small_source(cluster, 2), "--version", "v2")
    run_operation(cluster, "send", *options, *select_members(cluster.receivers[0]))
    wait_for_equal_records(cluster.receivers)
    wrapper = build_preload_wrapper(decision_faults, FAULT_STOP_AT_DATAGRAM=1)
    arguments = ["revoke", "--dataset", DATASET, "--version", "v2"]
    revocation = cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / "other", wrapper=wrapper)
    wait_until(lambda: "stopping" in revocation.read_log(), "`revoke` has stopped")

    run_operation(cluster, "send", *options, *select_members(*cluster.receivers[:2]))
    wait_for_equal_records(cluster.receivers)
    revocation.resume()

    assert revocation.wait_for_exit(60) == 2
    assert list_current_labels(cluster.receivers) == ["v2", "v2", "v1"]


def test_next_run_withdraws_the_roster_proposal_of_a_killed_reload(create_cluster):
    cluster = create_cluster(5, data_path=DataPath.LOOPBACK)
    members, added = cluster.receivers[:2], cluster.receivers[2]
    cluster.start_receivers(members)
    cluster.write_roster(members)
    push_versions(cluster, 1)
    sender, source = start_slow_push(cluster, 14, "--version", "v2", seed=2)
    cluster.start_receivers([added])
    cluster.write_roster(cluster.receivers)
    cluster.start_process("reload", [get_binary_path(), "reload", DATASET, "--state-dir", sender.state_directory])
    time.sleep(2)  # The sender waits 5 s for the absent members before it proposes the roster.
    added.kill()
    roster_directory = members[0].data_directory / "rosters"
    wait_until(lambda: len(list(roster_directory.iterdir())) > 1, "a member has the proposed roster")
    wait_for_equal_records(members)

    sender.kill()

    options = ("--version", "v2", "--roster", write_roster(cluster, members), "--deadline", "20s")
    run_operation(cluster, "send", source, *options)


def test_revocation_reaches_a_version_whose_record_was_unreadable(cluster, decision_faults):
    source, _ = push_versions(cluster, 2)
    run_operation(cluster, "revoke", "--version", "v1")
    informed, faulty, healthy = cluster.receivers
    kill_receivers(cluster.receivers)
    wipe_receivers(cluster, [faulty, healthy])
    link = cluster.directory / "unreadable"
    faulty.kill()
    faulty.start(wrapper=build_preload_wrapper(decision_faults, FAULT_UNREADABLE_LINK=link))
    run_operation(cluster, "send", source, "--version", "again", *EJECT_SOON, state_name="other", expected_exit_code=3)
    source = generate_small_source(cluster, 3)
    run_operation(cluster, "send", source, *EJECT_SOON, state_name="other", expected_exit_code=3)
    link.symlink_to(get_dataset_directory(faulty) / "labels/again/record")
    assert link.exists()

    cluster.start_receivers([informed])
    wait_until(lambda: probe_gate(healthy, "again") != 0, "the healthy member has withdrawn the contents")
    wait_for_equal_records([faulty, healthy])
    link.unlink()

    wait_until(lambda: probe_gate(faulty, "again") != 0, "the other member has withdrawn the contents", 15)
