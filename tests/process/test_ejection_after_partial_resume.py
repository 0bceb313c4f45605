"""An operator's ejection lasts until the push is delivered, whichever members a resumed run selects."""

import pytest
from decision_support import EJECT_SOON, push_versions, select_members
from support import DATASET, generate_source, get_ejections, start_operation

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    push_versions(cluster, 1)
    generate_source(cluster, 2_000_000, 2)
    return cluster


def start_push(cluster, *options):
    return start_operation(cluster, "send", cluster.directory / "source2", "--version", "v2", *options)


def start_slow_run(cluster, *options):
    sender = start_push(cluster, "--max-rate=100kbit", *options)
    wait_until(lambda: sender.get_status().get("joined_count", 0) > 0, "a member has joined")
    return sender


def eject_and_interrupt(cluster, member):
    sender = start_slow_run(cluster)
    run_treecast("eject", DATASET, member.name, "--state-dir", sender.state_directory).check_returncode()
    wait_until(lambda: member.get_transfer(DATASET).get("ejection_reason") == "operator", "the notice has arrived")
    assert sender.terminate() == 1


@pytest.mark.parametrize("is_member_selected", [True, False])
def test_operator_ejection_survives_a_resume_with_only(cluster, is_member_selected):
    *others, member = cluster.receivers
    eject_and_interrupt(cluster, member)
    selection = select_members(*others[:2], member if is_member_selected else others[2])
    assert start_slow_run(cluster, *selection).terminate() == 1

    report = start_push(cluster).wait_for_report(3, 60)

    assert get_ejections(report) == {member.name: "operator"}
    assert report["delivered"] == [other.name for other in others]
    wait_until(lambda: member.get_transfer(DATASET).get("ejection_reason") == "operator", "the member shows it")


def test_operator_ejection_survives_alternating_selections(cluster):
    *others, member = cluster.receivers
    eject_and_interrupt(cluster, member)
    for selected in others[:3], others[1:], [*others[:2], member], others:
        assert start_slow_run(cluster, *select_members(*selected)).terminate() == 1

    assert get_ejections(start_push(cluster).wait_for_report(3, 60)) == {member.name: "operator"}


def test_removal_from_the_roster_ends_an_operator_ejection(cluster):
    *others, member = cluster.receivers
    eject_and_interrupt(cluster, member)
    cluster.write_roster(others)
    sender = start_slow_run(cluster)
    wait_until(lambda: member.get_transfer(DATASET).get("ejection_reason") == "removed", "the removal is recorded")
    assert sender.terminate() == 1
    cluster.write_roster(cluster.receivers)

    assert member.name in start_push(cluster).wait_for_report(0, 60)["delivered"]


def test_removal_during_a_deselection_ends_an_operator_ejection(cluster):
    *others, member = cluster.receivers
    eject_and_interrupt(cluster, member)
    sender = start_slow_run(cluster, *select_members(*others[:2]))
    for roster in others, cluster.receivers:
        cluster.write_roster(roster)
        run_treecast("reload", DATASET, "--state-dir", sender.state_directory).check_returncode()
    assert sender.terminate() == 1

    assert member.name in start_push(cluster).wait_for_report(0, 60)["delivered"]


@pytest.mark.parametrize("is_selected_alone", [False, True])
def test_absent_member_is_readmitted_after_a_deselection(cluster, is_selected_alone):
    *others, member = cluster.receivers
    member.kill()
    sender = start_slow_run(cluster, *EJECT_SOON)
    wait_until(lambda: f"ejected {member.name}" in sender.read_log(), "the member is ejected")
    assert sender.terminate() == 1
    sender = start_slow_run(cluster, *select_members(*others[:2]))
    # The journal stores this deselection together with that of `member`.
    wait_until(lambda: "does not select this receiver" in others[-1].process.read_log(), "the deselection is recorded")
    assert sender.terminate() == 1
    cluster.start_receivers([member])

    report = start_push(cluster, *(select_members(member) if is_selected_alone else ())).wait_for_report(0, 60)

    assert member.name in report["delivered"]


@pytest.mark.parametrize("is_deselected_first", [False, True])
def test_operator_ejection_survives_a_run_that_selects_only_that_member(cluster, is_deselected_first):
    *others, member = cluster.receivers
    eject_and_interrupt(cluster, member)
    if is_deselected_first:
        assert start_slow_run(cluster, *select_members(*others[:2])).terminate() == 1
    assert start_push(cluster, *select_members(member)).wait_for_report(1, 60)["error"] == "every member was ejected"

    assert get_ejections(start_push(cluster).wait_for_report(3, 60)) == {member.name: "operator"}


def test_repetition_readmits_the_only_member_of_a_push(cluster):
    member = cluster.receivers[0]
    sender = start_slow_run(cluster, *select_members(member), "--max-ejected", "100%")
    run_treecast("eject", DATASET, member.name, "--state-dir", sender.state_directory).check_returncode()
    sender.wait_for_report(1, 60)

    assert start_push(cluster, *select_members(member)).wait_for_report(0, 60)["delivered"] == [member.name]
