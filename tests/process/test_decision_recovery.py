"""A failed command, lookup, read or write leaves nothing that blocks or misleads a later command."""

import shutil
import subprocess
import time

import pytest
from decision_support import (
    EJECT_SOON,
    assert_labels_remain,
    generate_small_source,
    get_record_path,
    kill_receivers,
    list_current_labels,
    push_versions,
    run_operation,
    select_members,
    wipe_receivers,
)
from support import DATASET, probe_gate, start_operation, start_slow_push, write_roster

from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.spec import DataPath


def test_failed_reload_withdraws_its_roster_proposal(create_cluster):
    cluster = create_cluster(5)
    members, added = cluster.receivers[:2], cluster.receivers[2]
    cluster.start_receivers([*members, added])
    cluster.write_roster(members)
    push_versions(cluster, 1)
    added.kill()
    sender, _ = start_slow_push(cluster, 14, "--version", "v2", "--deadline", "40s", seed=2)
    cluster.start_receivers([added])
    cluster.write_roster(cluster.receivers)
    command = [get_binary_path(), "reload", DATASET, "--state-dir", sender.state_directory]
    reload = cluster.start_process("reload", command)

    time.sleep(2)  # The sender waits 5 s for the absent members before it proposes the roster.
    added.kill()

    assert reload.wait_for_exit(60) == 1
    cluster.write_roster(members)
    sender.wait_for_report()
    run_operation(cluster, "rollback", "--version", "v1", "--deadline", "20s", state_name="other")


def test_member_stores_a_missing_roster_with_its_next_record(start_cluster):
    cluster = start_cluster(3)
    members = cluster.receivers[:2]
    options = ("--roster", write_roster(cluster, members))
    run_operation(cluster, "send", generate_small_source(cluster, 1), *options)
    for member in members:
        shutil.rmtree(member.data_directory / "rosters")
    run_operation(cluster, "send", generate_small_source(cluster, 2), *options)
    kill_receivers(members)
    cluster.start_receivers(members)

    options = ("--version", "v3", "--deadline", "15s")
    run_operation(cluster, "send", generate_small_source(cluster, 3), *options, state_name="other")

    assert list_current_labels(cluster.receivers) == ["v3"] * 3


def test_canary_finishes_after_the_members_have_lost_the_roster_of_a_retirement(cluster):
    push_versions(cluster, 1)
    run_operation(cluster, "retire", "--roster", write_roster(cluster, cluster.receivers[:2]))
    wipe_receivers(cluster, cluster.receivers)

    options = ("--version", "v2", "--deadline", "15s", *select_members(cluster.receivers[0]))
    run_operation(cluster, "send", generate_small_source(cluster, 2), *options)

    assert list_current_labels(cluster.receivers) == ["v2", None, None]


def test_member_whose_name_does_not_resolve_keeps_its_recorded_address(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    push_versions(cluster, 1)
    # The resolver rejects this name without a query.
    roster = cluster.roster_path.read_text().replace(cluster.receivers[2].address, "unresolvable..host")
    cluster.roster_path.write_text(roster)

    run_operation(cluster, "send", generate_small_source(cluster, 2), "--version", "v2")

    assert list_current_labels(cluster.receivers) == ["v2"] * 3


def test_member_whose_name_a_sender_without_state_cannot_resolve_catches_up(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    push_versions(cluster, 1)
    member = cluster.receivers[2]
    cluster.roster_path.write_text(cluster.roster_path.read_text().replace(member.address, "unresolvable..host"))

    options = (generate_small_source(cluster, 2), "--version", "v2", *EJECT_SOON)
    assert start_operation(cluster, "send", *options, state_name="other").wait_for_exit(60) in (0, 3)

    assert member.run_command("wait", DATASET, "--version", "v2", "--timeout", "8s").returncode == 0


def test_rollback_without_state_restores_a_label_of_several_transfers(start_cluster):
    cluster = start_cluster(receiver_options=("--keep-versions", "5"))
    source, _ = push_versions(cluster, 2)
    for receiver in cluster.receivers[:2]:
        run_operation(cluster, "send", source, "--version", "v1", *select_members(receiver), state_name=receiver.name)
    run_operation(cluster, "send", generate_small_source(cluster, 3))

    run_operation(cluster, "rollback", "--version", "v1", state_name="other")

    assert list_current_labels(cluster.receivers) == ["v1"] * 3


def test_promotion_after_another_command_keeps_the_files_of_the_canary(cluster):
    push_versions(cluster, 1)
    canary, other, _ = cluster.receivers
    options = (generate_small_source(cluster, 2), "--version", "v2")
    run_operation(cluster, "send", *options, *select_members(canary))
    run_operation(cluster, "rollback", "--version", "v1", *select_members(other))
    received_size = canary.get_counter("payload_bytes_received")
    inode = canary.get_current_directory(DATASET).stat().st_ino

    run_operation(cluster, "send", *options)

    assert canary.get_counter("payload_bytes_received") == received_size
    assert canary.get_current_directory(DATASET).stat().st_ino == inode


def test_read_error_at_start_up_does_not_erase_a_retirement(cluster):
    if subprocess.run("strace -o /dev/null true", shell=True, capture_output=True).returncode != 0:
        pytest.skip("injecting a read error requires strace and ptrace")
    push_versions(cluster, 1)
    member, other, uninformed = cluster.receivers
    uninformed.kill()
    run_operation(cluster, "retire", *EJECT_SOON, expected_exit_code=3)
    kill_receivers([member, other])
    record = get_record_path(member).read_bytes()
    cluster.start_receivers([uninformed])

    injection = ["-P", get_record_path(member), "-e", "inject=openat:error=EIO:when=1"]
    member.start(wrapper=["strace", "-D", "-o", "/dev/null", *injection])
    member.wait_until_ready()

    assert_labels_remain([member], [None], 4)
    wait_until(lambda: probe_gate(uninformed, "v1") == 1, "the member has passed the retirement on", 30)
    assert get_record_path(member).read_bytes() == record
