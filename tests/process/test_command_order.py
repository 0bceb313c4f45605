"""A command succeeds only once its effect is stored, and no command that began earlier undoes it."""

import os
import time

import pytest
from decision_support import (
    EJECT_SOON,
    assert_labels_remain,
    generate_small_source,
    kill_receivers,
    list_current_labels,
    push_versions,
    run_operation,
    select_members,
    wait_for_current_label,
    wait_for_equal_records,
    wipe_receivers,
)
from support import DATASET, build_fast_clock_wrapper, start_operation

from tools.testbed.layout import SENDER_NAME
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until


@pytest.fixture
def send_with_fast_clock(system_call_faults):
    def send(cluster, *options, expected_exit_code=0, fast_receivers=()):
        """The generation is ahead of other senders' clocks only if `fast_receivers` are a majority."""
        wrapper = build_fast_clock_wrapper(system_call_faults)
        for receiver in fast_receivers:
            receiver.kill()
            receiver.start(wrapper=wrapper)
            receiver.wait_until_ready()
        arguments = ["send", generate_small_source(cluster, 2), "--dataset", DATASET, "--version", "v2", *options]
        sender = cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / "fast", wrapper=wrapper)
        sender.wait_for_report(expected_exit_code)

    return send


def run_control_command(sender, command, *arguments):
    return run_treecast(command, DATASET, *arguments, "--state-dir", sender.state_directory)


def start_push_without_last_member(cluster, *options):
    """Returns the sender of v2, once all other members have published it."""
    push_versions(cluster, 1)
    *running, absent = cluster.receivers
    absent.kill()
    sender = start_operation(cluster, "send", generate_small_source(cluster, 2), "--version", "v2", *options)
    for receiver in running:
        wait_for_current_label(receiver, "v2")
    return sender


def test_send_that_is_slow_to_start_does_not_undo_a_later_rollback(cluster):
    push_versions(cluster, 2)
    roster_pipe = cluster.directory / "roster-pipe"
    os.mkfifo(roster_pipe)
    options = (generate_small_source(cluster, 3), "--roster", roster_pipe)
    sender = start_operation(cluster, "send", *options, state_name="other")

    with roster_pipe.open("w") as pipe:
        run_operation(cluster, "rollback", "--version", "v1")
        pipe.write(cluster.roster_path.read_text())

    assert "a newer sender has taken over" in sender.wait_for_report(1)["error"]
    assert list_current_labels(cluster.receivers) == ["v1"] * 3


def test_send_fails_resumably_if_nobody_stores_its_verdict(cluster):
    events_path = cluster.directory / "events"
    sender = start_push_without_last_member(cluster, "--eject-after", "8s", "--events", events_path)
    wait_until(lambda: events_path.read_text().count('"published"') == 2, "the sender has both confirmations")
    cluster.get_fanout().set_outbound_loss(SENDER_NAME, 1)

    run_control_command(sender, "eject", cluster.receivers[2].name).check_returncode()

    assert "stored the verdict" in sender.wait_for_report(1)["error"]
    cluster.get_fanout().set_outbound_loss(SENDER_NAME, 0)
    run_operation(cluster, "send", cluster.directory / "source2", "--version", "v2", expected_exit_code=3)


def test_cancel_fails_if_nobody_stores_it_and_the_next_command_passes_it_on(cluster):
    sender = start_push_without_last_member(cluster)
    cluster.get_fanout().set_outbound_loss(SENDER_NAME, 1)

    result = run_control_command(sender, "cancel")

    assert result.returncode == 1 and "may still publish" in result.stderr
    sender.wait_for_report(1)
    cluster.get_fanout().set_outbound_loss(SENDER_NAME, 0)
    run_operation(cluster, "send", generate_small_source(cluster, 3), *select_members(cluster.receivers[0]))
    cluster.start_receivers(cluster.receivers[2:])
    assert_labels_remain(cluster.receivers[2:], ["v1"], 4)


def test_restarted_member_does_not_complete_a_cancelled_rollback(cluster):
    push_versions(cluster, 1)
    first, _, canary = cluster.receivers
    run_operation(cluster, "send", generate_small_source(cluster, 2), "--version", "v2", *select_members(canary))
    wait_for_equal_records(cluster.receivers)
    canary.kill()
    sender = start_operation(cluster, "rollback", "--version", "v1", "--events", cluster.directory / "events")
    wait_until(sender.get_status, "the sender is running")
    wait_until(lambda: (cluster.directory / "events").read_text().count('"published"') == 2, "v1 is committed")
    # The state of a member that was killed between storing the commit and switching.
    (record_path,) = first.data_directory.glob(f"transfers/dataset-{DATASET}")
    (canary.data_directory / record_path.relative_to(first.data_directory)).write_bytes(record_path.read_bytes())
    run_control_command(sender, "cancel").check_returncode()
    sender.wait_for_report(1)

    cluster.start_receivers([canary])

    assert_labels_remain([canary], ["v2"], 4)


def test_retire_exceeds_a_generation_that_it_learns_late(cluster, send_with_fast_clock):
    push_versions(cluster, 1)
    *informed, uninformed = cluster.receivers
    uninformed.kill()
    send_with_fast_clock(cluster, *EJECT_SOON, expected_exit_code=3, fast_receivers=informed)
    for receiver in informed:
        receiver.process.pause()
    cluster.start_receivers([uninformed])

    sender = start_operation(cluster, "retire")
    time.sleep(2.5)  # The duration of the fault, which outlasts the survey of the clocks.
    for receiver in informed:
        receiver.process.resume()

    sender.wait_for_report()
    assert list_current_labels(cluster.receivers) == [None] * 3


def test_retire_fails_if_a_later_send_has_published(cluster):
    (source,) = push_versions(cluster, 1)
    cluster.receivers[2].kill()
    retirement = start_operation(cluster, "retire")
    wait_for_current_label(cluster.receivers[0], None)

    run_operation(cluster, "send", source, *EJECT_SOON, state_name="other", expected_exit_code=3)
    cluster.start_receivers(cluster.receivers[2:])

    assert "a newer sender has taken over" in retirement.wait_for_report(1)["error"]


def test_paused_revoke_does_not_revoke_a_version_that_was_promoted_meanwhile(cluster):
    push_versions(cluster, 1)
    canary, _, absent = cluster.receivers
    options = (generate_small_source(cluster, 2), "--version", "v2")
    run_operation(cluster, "send", *options, *select_members(canary))
    absent.kill()  # `revoke` then waits 400 ms between its read and its write.
    revocation = start_operation(cluster, "revoke", "--version", "v2", *EJECT_SOON, state_name="other")
    while "revoking" not in revocation.read_log():
        revocation.check_running()
    time.sleep(0.1)
    revocation.pause()

    promotion_exit_code = start_operation(cluster, "send", *options, *EJECT_SOON).wait_for_exit(60)
    revocation.resume()

    # On a loaded machine, the pause may begin after the write.
    assert (promotion_exit_code, revocation.wait_for_exit(60)) in [(3, 2), (1, 3)]


def test_fleet_wide_push_outranks_a_canary_from_a_fast_clock(cluster, send_with_fast_clock):
    push_versions(cluster, 1)
    canary = cluster.receivers[2]
    send_with_fast_clock(cluster, *select_members(canary), fast_receivers=cluster.receivers)
    wait_for_equal_records(cluster.receivers)
    canary.kill()

    report = run_operation(cluster, "send", generate_small_source(cluster, 3), *EJECT_SOON, expected_exit_code=3)
    cluster.start_receivers([canary])

    wait_for_current_label(canary, report["version"])


def test_revoke_does_not_eject_the_member_that_answered_first(cluster):
    push_versions(cluster, 2)
    kill_receivers(cluster.receivers[:2])
    revocation = start_operation(cluster, "revoke", "--version", "v1", *EJECT_SOON)
    time.sleep(3.5)  # The outage exceeds --eject-after.

    cluster.start_receivers(cluster.receivers[:2])

    assert revocation.wait_for_exit(60) in (0, 3)
    assert cluster.receivers[2].name in revocation.read_report()["delivered"]


@pytest.mark.parametrize("is_clock_fast", [False, True])
def test_push_that_a_wipe_has_hidden_does_not_undo_a_later_one(cluster, send_with_fast_clock, is_clock_fast):
    push_versions(cluster, 1)
    wiped, informed, uninformed = cluster.receivers
    uninformed.kill()
    if is_clock_fast:
        send_with_fast_clock(cluster, *EJECT_SOON, expected_exit_code=3)
    else:
        options = (generate_small_source(cluster, 2), "--version", "v2", *EJECT_SOON)
        run_operation(cluster, "send", *options, state_name="other", expected_exit_code=3)
    informed.kill()
    wipe_receivers(cluster, [wiped])
    cluster.start_receivers([uninformed])
    options = (generate_small_source(cluster, 3), "--version", "v3", *EJECT_SOON)
    assert run_operation(cluster, "send", *options, expected_exit_code=3)["delivered"] == [wiped.name, uninformed.name]

    cluster.start_receivers([informed])

    wait_until(lambda: len(set(list_current_labels(cluster.receivers))) == 1, "the members have one current version")
    assert list_current_labels(cluster.receivers) == ["v3"] * 3
