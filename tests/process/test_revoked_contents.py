"""A revocation bars the contents of its label, whatever has happened to that label."""

import os

import pytest
from stored_release import StoredCluster
from support import DATASET, MB, ONE_MB_PER_S, generate_source, probe_gate, push_dataset, start_operation

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.removal import remove_path
from tools.testbed.spec import DataPath


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, data_path=DataPath.LOOPBACK)


def touch_files(source):
    for path in source.rglob("*"):
        os.utime(path, follow_symlinks=False)


def check_contents_are_refused(cluster, source):
    touch_files(source)
    for options in (["--dry-run"], []):
        sender = start_operation(cluster, "send", source, "--version", "again", *options, state_name="other-state")
        assert sender.wait_for_exit(60) == 2
        assert "--allow-revoked" in sender.read_log()
    assert [probe_gate(receiver, "again") for receiver in cluster.receivers] == [1] * 3


def test_revocation_of_a_cancelled_push_bars_its_contents(cluster):
    source = generate_source(cluster, 10 * MB)
    sender = cluster.start_send(source, DATASET, "--version", "bad", *ONE_MB_PER_S)
    wait_until((sender.state_directory / "datasets" / DATASET / "labels/bad").exists, "the source is read")
    run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).check_returncode()
    sender.wait_for_report(expected_exit_code=1)
    start_operation(cluster, "revoke", "--version", "bad").wait_for_report()
    check_contents_are_refused(cluster, source)


@pytest.mark.parametrize("history", ["rollback", pytest.param("full_record", marks=pytest.mark.slow)])
def test_revocation_bars_touched_files_after_the_first_binding_has_left_the_record(cluster, history):
    source, other_source = generate_source(cluster), generate_source(cluster, 1000, seed=2)
    push_dataset(cluster, source, "--version", "bad")
    for _ in range(64 if history == "full_record" else 1):
        cluster.start_send(other_source, DATASET).wait_for_report()
    if history == "rollback":
        start_operation(cluster, "rollback", "--version", "bad").wait_for_report()
        push_dataset(cluster, other_source)
    start_operation(cluster, "revoke", "--version", "bad", state_name="empty-state").wait_for_report()
    check_contents_are_refused(cluster, source)


@pytest.mark.parametrize("options", [[], ["--version", "v3"]])
def test_revoked_contents_are_exempt_only_while_the_fleet_has_them(cluster, options):
    source = generate_source(cluster)
    for label in ("v1", "v2"):
        push_dataset(cluster, source, "--version", label)
    start_operation(cluster, "revoke", "--version", "v1").wait_for_report()
    assert [probe_gate(receiver, "v2") for receiver in cluster.receivers] == [0] * 3
    assert cluster.start_send(source, DATASET, "--dry-run").wait_for_exit(60) == 0
    push_dataset(cluster, source, *options)
    push_dataset(cluster, generate_source(cluster, seed=2))
    check_contents_are_refused(cluster, source)


def test_members_withdraw_touched_files_that_were_sent_without_knowledge_of_the_revocation(cluster):
    source = generate_source(cluster)
    push_dataset(cluster, source, "--version", "bad")
    push_dataset(cluster, generate_source(cluster, seed=2))
    start_operation(cluster, "revoke", "--version", "bad").wait_for_report()
    informed, *wiped = cluster.receivers
    for receiver in cluster.receivers:
        receiver.kill()
    for receiver in wiped:
        remove_path(receiver.data_directory)
    cluster.start_receivers(wiped)
    touch_files(source)
    options = [source, "--version", "again", "--eject-after", "6s"]
    start_operation(cluster, "send", *options, state_name="other-state").wait_for_report(expected_exit_code=3)
    cluster.start_receivers([informed])
    for receiver in wiped:
        wait_until(lambda: probe_gate(receiver, "again") != 0, f"{receiver.name} has withdrawn the contents")
    assert probe_gate(informed, "again") != 0


@pytest.mark.slow
@pytest.mark.xdist_group("stored-cluster")
def test_revocation_of_release_0_2_0_bars_its_contents(tmp_path):
    with StoredCluster(tmp_path) as cluster:
        cluster.unpack_archive("0.2.0")
        cluster.start_receivers()
        for state_name in ("state", "empty-state"):
            options = [cluster.get_source("v2"), "--version", "again"]
            sender = cluster.start_operation("send", "revoked", *options, state_name=state_name)
            assert sender.wait_for_exit(60) == 2
            assert "--allow-revoked" in sender.read_log()


@pytest.mark.slow
@pytest.mark.xdist_group("stored-cluster")
def test_revocation_of_release_0_2_0_bars_its_contents_with_other_modification_times(tmp_path):
    with StoredCluster(tmp_path) as cluster:
        cluster.unpack_archive("0.2.0")
        cluster.start_receivers()
        source = cluster.get_source("v2")
        for path in source.rglob("*"):
            if path.is_file():
                path.touch()
        for state_name in ("state", "empty-state"):
            sender = cluster.start_operation("send", "revoked", source, "--version", state_name, state_name=state_name)
            assert sender.wait_for_exit(60) == 2
            assert "--allow-revoked" in sender.read_log()
