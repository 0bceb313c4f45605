"""No command publishes or deletes anything before it has read the records of a majority."""

import time

import pytest
from decision_support import (
    EJECT_SOON,
    assert_labels_remain,
    generate_small_source,
    get_current_label,
    kill_receivers,
    list_current_labels,
    push_versions,
    run_operation,
    wait_for_current_label,
    wait_for_equal_records,
    wipe_receivers,
)
from support import DATASET, probe_gate, start_operation, write_roster

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until


def wait_for_log(process, text):
    wait_until(lambda: text in process.read_log() or not process.is_running(), f"the log has {text!r}")


@pytest.mark.parametrize("options", [(), ("--force-roster",)])
def test_send_refuses_the_state_of_another_fleet(start_cluster, options):
    cluster = start_cluster(4)
    production = cluster.receivers[:2]
    production_roster = ("--roster", write_roster(cluster, production))
    test_roster = ("--roster", write_roster(cluster, cluster.receivers[2:]))
    source = generate_small_source(cluster, 1)
    run_operation(cluster, "send", source, "--version", "v1", *production_roster, state_name="nightly")
    run_operation(cluster, "send", source, "--version", "v1", *test_roster)
    run_operation(cluster, "retire", *test_roster)

    sender = start_operation(cluster, "send", source, "--deadline", "4s", *production_roster, *options)

    assert sender.wait_for_exit(60) == 2
    assert [probe_gate(receiver, "v1") for receiver in production] == [0, 0]


@pytest.mark.parametrize(("absent_count", "options"), [(2, ()), (1, ("--max-ejected", 0))])
def test_retire_that_cannot_succeed_changes_nothing(cluster, absent_count, options):
    push_versions(cluster, 1)
    absent = cluster.receivers[-absent_count:]
    kill_receivers(absent)

    report = run_operation(cluster, "retire", *EJECT_SOON, *options, expected_exit_code=1)

    assert "nothing was retired" in report["error"]
    cluster.start_receivers(absent)
    assert_labels_remain(cluster.receivers, ["v1"] * 3, 2)
    assert run_treecast("status", "--state-dir", cluster.directory / "state", "--json").stdout.count('"v1"') > 0


def test_interrupted_retire_reports_its_effect_and_the_next_send_succeeds(cluster):
    (source,) = push_versions(cluster, 1)
    cluster.receivers[2].kill()
    sender = start_operation(cluster, "retire")
    wait_for_current_label(cluster.receivers[0], None)
    assert sender.terminate() == 1
    cluster.start_receivers(cluster.receivers[2:])

    run_operation(cluster, "send", source)

    assert "still takes effect" in sender.read_report()["error"]


def test_minority_that_missed_a_revocation_does_not_publish_its_contents(cluster):
    revoked_source, _ = push_versions(cluster, 2)
    *informed, uninformed = cluster.receivers
    uninformed.kill()
    run_operation(cluster, "revoke", "--version", "v1", *EJECT_SOON, expected_exit_code=3)
    kill_receivers(informed)
    cluster.start_receivers([uninformed])

    run_operation(cluster, "send", revoked_source, "--deadline", "4s", state_name="other", expected_exit_code=1)

    assert get_current_label(uninformed) == "v2"


def test_generated_label_never_names_two_contents(cluster):
    push_versions(cluster, 1)
    *majority, holder = cluster.receivers
    kill_receivers(majority)
    report = run_operation(cluster, "send", generate_small_source(cluster, 2), "--deadline", "3s", expected_exit_code=1)
    was_published = probe_gate(holder, report["version"]) == 0
    cluster.start_receivers(majority)

    options = (generate_small_source(cluster, 3), "--version", report["version"])
    exit_code = start_operation(cluster, "send", *options, state_name="other").wait_for_exit(60)

    assert exit_code == (1 if was_published else 0)


def test_wiped_member_does_not_complete_a_majority_for_a_revoked_label(cluster):
    push_versions(cluster, 2)
    informed, wiped, uninformed = cluster.receivers
    uninformed.kill()
    run_operation(cluster, "revoke", "--version", "v1", *EJECT_SOON, state_name="other", expected_exit_code=3)
    informed.kill()
    wipe_receivers(cluster, [wiped])
    cluster.start_receivers([uninformed])
    wait_until(lambda: list(wiped.data_directory.glob(f"desired/*{DATASET}")), "the stale record is stored")
    wiped.kill()
    cluster.start_receivers([wiped])

    run_operation(cluster, "rollback", "--version", "v1", "--deadline", "7s", expected_exit_code=1)

    assert "v1" not in list_current_labels(cluster.receivers)


def test_wiped_majority_waits_for_the_holder_of_a_label(cluster):
    push_versions(cluster, 1)
    *wiped, holder = cluster.receivers
    holder.kill()
    wipe_receivers(cluster, wiped)

    sender = start_operation(cluster, "send", generate_small_source(cluster, 2), "--version", "v1", state_name="other")

    assert_labels_remain(wiped, [None, None], 7)
    cluster.start_receivers([holder])
    assert "version_conflict" in sender.wait_for_report(1)["error"]


def test_wiped_member_in_a_minority_does_not_publish_a_revoked_version(start_cluster):
    cluster = start_cluster(5)
    push_versions(cluster, 1)
    wait_for_equal_records(cluster.receivers)
    *informed, holder, wiped = cluster.receivers
    kill_receivers([holder, wiped])
    options = (*EJECT_SOON, "--max-ejected", 2)
    run_operation(cluster, "send", generate_small_source(cluster, 2), "--version", "v2", *options, expected_exit_code=3)
    run_operation(cluster, "revoke", "--version", "v1", *options, expected_exit_code=3)
    kill_receivers(informed)
    wipe_receivers(cluster, [wiped])

    cluster.start_receivers([holder])

    wait_until(lambda: wiped.get_transfer(DATASET, "v1").get("durable_offset"), "v1 is being fetched", 30)
    assert_labels_remain([wiped], [None], 4)
    cluster.start_receivers(informed[:2])
    wait_for_current_label(wiped, "v2")


@pytest.mark.parametrize("command", ["send", "rollback"])
def test_survey_waits_for_holders_that_answer_after_an_empty_member(start_cluster, command):
    cluster = start_cluster(4)
    push_versions(cluster, 2)
    *holders, empty = cluster.receivers
    for holder in holders:
        holder.process.pause()
    wipe_receivers(cluster, [empty])
    source = cluster.directory / "truncated"
    source.mkdir()
    (source / "file").touch()

    options = (source,) if command == "send" else ("--version", "v1")
    sender = start_operation(cluster, command, *options, state_name="other")
    time.sleep(3)  # The duration of the fault.
    for holder in holders:
        holder.process.resume()

    assert (sender.wait_for_exit(60) == 0) == (command == "rollback"), sender.read_log()
    assert list_current_labels(holders) == ["v2" if command == "send" else "v1"] * 3


def test_failed_push_keeps_the_copy_of_a_member_that_a_retirement_omitted(cluster):
    push_versions(cluster, 1)
    *retired, omitted = cluster.receivers
    run_operation(cluster, "retire", "--roster", write_roster(cluster, retired))
    source = generate_small_source(cluster, 2)

    run_operation(cluster, "send", source, "--version", "v1", state_name="other", expected_exit_code=1)

    assert_labels_remain([omitted], ["v1"], 2)
    run_operation(cluster, "send", omitted.get_current_directory(DATASET).resolve(), "--version", "v2")
    wait_until(lambda: probe_gate(omitted, "v1") == 1, "the delivered push has applied the retirement")


def test_forced_roster_publishes_on_the_members_that_remain(cluster):
    push_versions(cluster, 1)
    *lost, remaining = cluster.receivers
    kill_receivers(lost)
    options = (generate_small_source(cluster, 2), "--version", "v2")
    sender = start_operation(cluster, "send", *options)
    wait_for_log(sender, "waiting for a majority")
    sender.terminate()

    run_operation(cluster, "send", *options, "--roster", write_roster(cluster, [remaining]), "--force-roster")

    assert get_current_label(remaining) == "v2"
