"""No later command, absence or roster change undoes an operator's decision about a dataset."""

import subprocess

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
    select_members,
    wait_for_current_label,
    wipe_receivers,
)
from support import (
    DATASET,
    block_opening,
    probe_gate,
    push_dataset,
    start_operation,
    start_slow_push,
    wait_for_version,
)

from tools.testbed.datasets import hash_files, invert_bytes
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.removal import remove_path
from tools.testbed.spec import DataPath

# Exceeds the 5 s for which a sender with a majority waits for the other members.
DEADLINE = ("--deadline", "9s")
REFUSAL_EXIT_CODES = (1, 2)


@pytest.fixture
def start_fleet(start_cluster):
    def start(receiver_count=3, kept_version_count=5):
        options = ("--keep-versions", str(kept_version_count))
        return start_cluster(receiver_count, data_path=DataPath.LOOPBACK, receiver_options=options)

    return start


def start_reload(cluster, sender):
    command = [get_binary_path(), "reload", DATASET, "--state-dir", sender.state_directory]
    return cluster.start_process("reload", command)


def wait_for_closed_gate(receiver, label):
    wait_until(lambda: probe_gate(receiver, label) == 1, f"{receiver.name} has closed the gate of {label}", 30)


def test_removing_absent_holders_from_the_roster_does_not_free_their_label(start_fleet):
    cluster = start_fleet(5)
    holders, others = cluster.receivers[:3], cluster.receivers[3:]
    push_versions(cluster, 1)
    kill_receivers(others)
    source, other_source = generate_small_source(cluster, 2), generate_small_source(cluster, 3)
    run_operation(cluster, "send", source, "--version", "v2", *EJECT_SOON, expected_exit_code=3)
    kill_receivers(holders)
    cluster.start_receivers(others)
    sender = start_operation(cluster, "send", other_source, "--version", "v2", *DEADLINE, state_name="other-state")
    wait_until(sender.get_status, "the sender is running")

    cluster.write_roster([holders[-1], *others])
    start_reload(cluster, sender)

    assert sender.wait_for_exit(60) == 1
    assert [probe_gate(receiver, "v2") for receiver in others] == [1, 1]
    cluster.start_receivers(holders)
    cluster.write_roster(cluster.receivers)
    push_dataset(cluster, source, "--version", "v2")


def test_inventory_fails_if_the_expected_label_has_two_checksums(start_fleet):
    cluster = start_fleet(2)
    for seed, receiver in enumerate(cluster.receivers):
        cluster.write_roster([receiver])
        source = generate_small_source(cluster, seed)
        run_operation(cluster, "send", source, "--version", "v1", state_name=f"state-{seed}")
    cluster.write_roster(cluster.receivers)
    options = ("--roster", cluster.roster_path, "--key", cluster.key_directory / "receiver.key")

    assert run_treecast("inventory", DATASET, *options, "--expect", "v1").returncode == 1


def test_files_of_a_held_version_stay_until_the_job_ends_although_its_label_is_rebound(start_fleet):
    cluster = start_fleet()
    *others, holder = cluster.receivers
    (source,) = push_versions(cluster, 1)
    released = cluster.directory / "released"
    script = f'echo "$TREECAST_PATH"; until [ -e {released} ]; do sleep 0.1; done'
    command = [get_binary_path(), "wait", DATASET, "--version", "v1", "--data-dir", holder.data_directory]
    job = cluster.start_process("job", [*command, "--", "sh", "-c", script])
    held_directory = cluster.directory / wait_until(job.read_output, "the job holds v1").strip()
    holder.kill()
    wipe_receivers(cluster, others)
    other_source = generate_small_source(cluster, 2)
    options = (other_source, "--version", "v1", *EJECT_SOON)
    checksum = run_operation(cluster, "send", *options, state_name="other-state", expected_exit_code=3)["checksum"]

    cluster.start_receivers([holder])

    gate_options = ("wait", DATASET, "--checksum", checksum, "--timeout")
    holder.run_command(*gate_options, "5s")
    assert hash_files(held_directory) == hash_files(source)
    wait_until(lambda: probe_gate(holder, "v1") in (1, 3), "the holder, which was ejected, has closed its gate")
    released.touch()
    assert holder.run_command(*gate_options, "60s").returncode == 0
    assert cluster.find_wrong_copies(other_source, DATASET) == {}


@pytest.mark.parametrize("command, expected_label", [("send", "v4"), ("rollback", "v1"), ("retire", None)])
def test_reload_does_not_revive_a_superseded_sender(start_fleet, command, expected_label):
    cluster = start_fleet(4)
    push_versions(cluster, 2)
    old_sender, _ = start_slow_push(cluster, 5, "--version", "v3", seed=3)
    old_sender.pause()
    options = ["--version", expected_label] if expected_label else []
    options += [generate_small_source(cluster, 4)] if command == "send" else []
    run_operation(cluster, command, *options, state_name="other-state")
    kill_receivers(cluster.receivers)
    old_sender.resume()

    cluster.write_roster(cluster.receivers[:-1])
    with block_opening(cluster.roster_path) as is_opening:
        start_reload(cluster, old_sender)
        wait_until(is_opening, "the sender opens the roster")
    assert_labels_remain(cluster.receivers, [expected_label] * 4, 3)  # The sender proposes the roster meanwhile.
    cluster.start_receivers()

    assert "a newer sender has taken over" in old_sender.wait_for_report(1, 60)["error"]
    for receiver in cluster.receivers:
        assert (get_current_label(receiver), probe_gate(receiver, "v3")) == (expected_label, 1)


def cancel_push(cluster):
    sender, _ = start_slow_push(cluster, 20, "--version", "v3", seed=3)
    run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).check_returncode()
    sender.wait_for_report(1)


def push_conflicting_version(cluster):
    options = (generate_small_source(cluster, 3), "--version", "v2")
    assert start_operation(cluster, "send", *options, state_name="other-state").wait_for_exit(60) in REFUSAL_EXIT_CODES


def push_canary(cluster):
    options = ("--version", "v3", *select_members(cluster.receivers[0]))
    run_operation(cluster, "send", generate_small_source(cluster, 3), *options)


@pytest.mark.parametrize("run_later_push", [cancel_push, push_conflicting_version, push_canary])
@pytest.mark.parametrize("command, expected_label", [("rollback", "v1"), ("retire", None)])
def test_later_push_does_not_hide_a_decision_from_absent_members(start_fleet, command, expected_label, run_later_push):
    cluster = start_fleet()
    _, wiped, absent = cluster.receivers
    push_versions(cluster, 2)
    absent.kill()
    options = ["--version", expected_label] if expected_label else []
    run_operation(cluster, command, *options, *EJECT_SOON, expected_exit_code=3)
    run_later_push(cluster)

    wipe_receivers(cluster, [wiped])
    cluster.start_receivers([absent])

    for receiver in (absent, wiped):
        wait_for_current_label(receiver, expected_label)
        (wait_for_version if expected_label else wait_for_closed_gate)(receiver, "v1")


def test_retirement_reaches_a_member_that_also_missed_the_next_push(start_fleet):
    cluster = start_fleet()
    absent = cluster.receivers[-1]
    push_versions(cluster, 2)
    absent.kill()
    run_operation(cluster, "retire", *EJECT_SOON, expected_exit_code=3)
    source = generate_small_source(cluster, 3)
    run_operation(cluster, "send", source, "--version", "v3", *EJECT_SOON, expected_exit_code=3)

    cluster.start_receivers([absent])

    wait_for_version(absent, "v3")
    assert (probe_gate(absent, "v1"), probe_gate(absent, "v2")) == (1, 1)


def test_revocation_reaches_a_member_that_was_off_the_roster(start_fleet):
    cluster = start_fleet()
    *others, returning = cluster.receivers
    push_versions(cluster, 2)
    returning.kill()
    cluster.write_roster(others)
    run_operation(cluster, "revoke", "--version", "v1")
    cluster.write_roster(cluster.receivers)
    cluster.start_receivers([returning])

    push_dataset(cluster, generate_small_source(cluster, 3), "--version", "v3")

    assert (probe_gate(returning, "v1"), probe_gate(returning, "v2")) == (1, 0)


def push_and_revoke_canary(cluster, *options):
    """Sends a canary to the first member, and revokes it from another state directory. Returns its source and label."""
    source = generate_small_source(cluster, 2)
    label = run_operation(cluster, "send", source, *options, *select_members(cluster.receivers[0]))["version"]
    run_operation(cluster, "revoke", "--version", label, state_name="other-state")
    return source, label


@pytest.mark.parametrize("command", ["send", "rollback"])
def test_new_members_do_not_publish_a_generated_label_that_another_sender_revoked(start_fleet, command):
    cluster = start_fleet(5)
    cluster.write_roster(cluster.receivers[:3])
    push_versions(cluster, 1)
    source, label = push_and_revoke_canary(cluster)
    cluster.write_roster(cluster.receivers)

    options = [source] if command == "send" else ["--version", label]
    sender = start_operation(cluster, command, *options, *EJECT_SOON)

    exit_code = sender.wait_for_exit(60)
    assert [probe_gate(receiver, label) for receiver in cluster.receivers] == [1] * 5
    assert exit_code in REFUSAL_EXIT_CODES and "revoked" in sender.read_log()
    assert exit_code == 2 or sender.read_report()["ejected"] == []


@pytest.mark.parametrize("label_options", [(), ("--version", "v2")])
def test_member_returns_to_the_fleet_wide_version_when_its_canary_is_revoked(start_fleet, label_options):
    cluster = start_fleet()
    canary = cluster.receivers[0]
    (source,) = push_versions(cluster, 1)

    _, label = push_and_revoke_canary(cluster, *label_options)

    assert probe_gate(canary, label) == 1
    wait_for_current_label(canary, "v1")
    assert cluster.find_wrong_copies(source, DATASET) == {}


@pytest.mark.parametrize("state_name, label_options", [("state", ("--version", "v3")), ("other-state", ())])
def test_revoked_content_needs_allow_revoked_under_any_label(start_fleet, state_name, label_options):
    cluster = start_fleet()
    _, bad_source = push_versions(cluster, 2)
    run_operation(cluster, "rollback", "--version", "v1")
    run_operation(cluster, "revoke", "--version", "v2")

    sender = start_operation(cluster, "send", bad_source, *label_options, state_name=state_name)

    assert sender.wait_for_exit(60) == 2 and "--allow-revoked" in sender.read_log()
    assert [get_current_label(receiver) for receiver in cluster.receivers] == ["v1"] * 3
    sender = start_operation(cluster, "send", bad_source, "--version", "v2", "--allow-revoked", state_name=state_name)
    assert sender.wait_for_exit(60) in REFUSAL_EXIT_CODES
    report = run_operation(cluster, "send", bad_source, *label_options, "--allow-revoked", state_name=state_name)
    wipe_receivers(cluster, cluster.receivers[:1])
    for receiver in cluster.receivers:
        wait_for_version(receiver, report["version"])
        assert probe_gate(receiver, "v2") == 1


@pytest.mark.parametrize("is_wiped", [False, True])
def test_canaries_can_be_rolled_back_to_the_fleet_wide_version(start_fleet, is_wiped):
    cluster = start_fleet(kept_version_count=2)
    canary = cluster.receivers[0]
    (source,) = push_versions(cluster, 1)
    for number in (2, 3):
        options = ("--version", f"v{number}", *select_members(canary))
        run_operation(cluster, "send", generate_small_source(cluster, number), *options)
    if is_wiped:
        wipe_receivers(cluster, [canary])
    else:
        assert probe_gate(canary, "v1") == 0

    report = run_operation(cluster, "rollback", "--version", "v1", *select_members(canary), "--eject-after", "20s")

    assert report["delivered"] == [canary.name] and cluster.find_wrong_copies(source, DATASET) == {}


def test_member_with_a_damaged_vote_abstains(start_fleet):
    cluster = start_fleet()
    canary, voter, absent = cluster.receivers
    absent.kill()
    source = generate_small_source(cluster, 1)
    run_operation(cluster, "send", source, "--version", "v1", *EJECT_SOON, *select_members(canary))
    kill_receivers([canary, voter])
    for path in voter.data_directory.rglob("*"):
        if path.is_file() and path.stat().st_size > 0:
            invert_bytes(path, path.stat().st_size // 2)
    cluster.start_receivers([voter, absent])

    options = (generate_small_source(cluster, 2), "--version", "v1", *DEADLINE)
    run_operation(cluster, "send", *options, state_name="other-state", expected_exit_code=1)

    assert (probe_gate(voter, "v1"), probe_gate(absent, "v1")) == (1, 1)
    cluster.start_receivers([canary])
    push_dataset(cluster, source, "--version", "v1")


@pytest.mark.parametrize("label_options", [(), ("--version", "v0")])
def test_refused_rollback_leaves_the_current_version_available_to_a_wiped_member(start_fleet, label_options):
    cluster = start_fleet()
    label = push_dataset(cluster, generate_small_source(cluster, 0), *label_options)["version"]
    push_versions(cluster, 1)
    run_operation(cluster, "revoke", "--version", label, state_name="other-state")

    sender = start_operation(cluster, "rollback", "--version", label)

    assert sender.wait_for_exit(60) in REFUSAL_EXIT_CODES and "revoked" in sender.read_log()
    wipe_receivers(cluster, cluster.receivers[:1])
    wait_for_current_label(cluster.receivers[0], "v1")


@pytest.mark.parametrize("label_options", [(), ("--version", "v0")])
def test_rollback_without_a_majority_does_not_restore_a_revoked_version(start_fleet, label_options):
    cluster = start_fleet()
    *others, uninformed = cluster.receivers
    label = push_dataset(cluster, generate_small_source(cluster, 0), *label_options)["version"]
    push_versions(cluster, 1)
    uninformed.kill()
    run_operation(cluster, "revoke", "--version", label, *EJECT_SOON, state_name="other-state", expected_exit_code=3)
    kill_receivers(others)
    cluster.start_receivers([uninformed])

    sender = start_operation(cluster, "rollback", "--version", label, *DEADLINE)

    assert (sender.wait_for_exit(60), get_current_label(uninformed)) == (1, "v1")
    cluster.start_receivers(others)
    wait_for_closed_gate(uninformed, label)
    assert [get_current_label(receiver) for receiver in cluster.receivers] == ["v1"] * 3


@pytest.mark.parametrize("command, label", [("send", "v3"), ("rollback", "v1")])
def test_roster_without_a_majority_of_the_previous_one_needs_force_roster(start_fleet, command, label):
    cluster = start_fleet(5)
    lost, survivors = cluster.receivers[:3], cluster.receivers[3:]
    push_versions(cluster, 2)
    kill_receivers(lost)
    cluster.write_roster(survivors)
    options = ["--version", label] + ([generate_small_source(cluster, 3)] if command == "send" else [])

    sender = start_operation(cluster, command, *options, "--deadline", "4s")

    assert sender.wait_for_exit(60) == 1 and "--force-roster" in sender.read_log()
    assert [get_current_label(receiver) for receiver in survivors] == ["v2"] * 2
    assert run_operation(cluster, command, *options, "--force-roster")["forced_roster"] is True
    assert [get_current_label(receiver) for receiver in survivors] == [label] * 2
    options = [generate_small_source(cluster, 4), "--version", "v4"]
    assert not run_operation(cluster, "send", *options, state_name="other-state").get("forced_roster")


def test_revocation_needs_the_answers_of_a_majority(start_fleet):
    cluster = start_fleet()
    *others, uninformed = cluster.receivers
    push_versions(cluster, 2)
    uninformed.kill()
    run_operation(cluster, "rollback", "--version", "v1", *EJECT_SOON, expected_exit_code=3)
    kill_receivers(others)
    cluster.start_receivers([uninformed])

    options = ("--version", "v1", "--max-ejected", "2", *EJECT_SOON)
    report = run_operation(cluster, "revoke", *options, state_name="other-state", expected_exit_code=1)

    assert "nothing was revoked" in report["error"]
    cluster.start_receivers(others)
    wait_for_current_label(uninformed, "v1")


def test_revoked_contents_that_a_minority_has_received_do_not_spread(start_fleet):
    cluster = start_fleet()
    *others, uninformed = cluster.receivers
    _, bad_source = push_versions(cluster, 2)
    run_operation(cluster, "rollback", "--version", "v1")
    uninformed.kill()
    run_operation(cluster, "revoke", "--version", "v2", *EJECT_SOON, expected_exit_code=3)
    kill_receivers(others)
    cluster.start_receivers([uninformed])
    report = run_operation(cluster, "send", bad_source, *EJECT_SOON, state_name="other-state", expected_exit_code=1)
    assert get_current_label(uninformed) == "v1"

    cluster.start_receivers(others)

    assert_labels_remain(cluster.receivers, ["v1"] * 3, 4)
    assert all(probe_gate(receiver, report["version"]) != 0 for receiver in cluster.receivers)


def test_member_refuses_revoked_contents_that_a_wiped_majority_has_published(start_fleet):
    cluster = start_fleet()
    informed, *wiped = cluster.receivers
    _, bad_source = push_versions(cluster, 2)
    run_operation(cluster, "rollback", "--version", "v1")
    run_operation(cluster, "revoke", "--version", "v2")
    informed.kill()
    wipe_receivers(cluster, wiped)
    report = run_operation(cluster, "send", bad_source, *EJECT_SOON, state_name="other-state", expected_exit_code=3)
    assert list_current_labels(wiped) == [report["version"]] * 2

    cluster.start_receivers([informed])

    wait_until(lambda: "which was revoked" in informed.process.read_log(), "the member has refused the contents")
    for receiver in wiped:
        wait_for_closed_gate(receiver, report["version"])
    assert get_current_label(informed) == "v1" and probe_gate(informed, report["version"]) != 0


def test_restored_majority_that_has_published_revoked_contents_returns_to_the_fleet_version(start_fleet):
    cluster = start_fleet()
    informed, *restored = cluster.receivers
    _, bad_source = push_versions(cluster, 2)
    run_operation(cluster, "rollback", "--version", "v1")
    kill_receivers(restored)
    for receiver in restored:
        subprocess.run(["cp", "-a", receiver.data_directory, cluster.directory / receiver.name], check=True)
    cluster.start_receivers(restored)
    run_operation(cluster, "revoke", "--version", "v2")
    kill_receivers(cluster.receivers)
    for receiver in restored:
        remove_path(receiver.data_directory)
        (cluster.directory / receiver.name).rename(receiver.data_directory)
    cluster.start_receivers(restored)
    sender = start_operation(cluster, "send", bad_source, "--version", "v3", state_name="other-state")
    for receiver in restored:
        wait_for_current_label(receiver, "v3")
    sender.kill()

    cluster.start_receivers([informed])

    for receiver in cluster.receivers:
        wait_for_current_label(receiver, "v1")
        wait_until(lambda: probe_gate(receiver, "v3") != 0, f"{receiver.name} has no open gate for v3")
