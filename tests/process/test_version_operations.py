"""Canaries, revocation, retirement, and rollback after changes of the fleet."""

import re
import pytest
from stored_release import read_record
from decision_support import assert_labels_remain, wait_for_equal_records
from support import (
    DATASET,
    MB,
    check_delivery,
    generate_source,
    get_dataset_directory,
    probe_gate,
    push_dataset,
    start_operation,
    wait_for_version,
    write_roster,
)

from tools.testbed.datasets import invert_bytes, list_files_by_size
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.removal import remove_path
from tools.testbed.spec import DataPath


def push_versions(cluster, count):
    sources = [generate_source(cluster, seed=number) for number in range(1, count + 1)]
    for number, source in enumerate(sources, 1):
        push_dataset(cluster, source, "--version", f"v{number}")
    return sources


def read_version_records(receiver):
    """Omits fields 10 and 12, around the content hashes: the latest generations that found the version published."""
    paths = get_dataset_directory(receiver).glob("labels/*/record")
    fields = rb"(?s)(?:\x50[\x80-\xff]{7}[\x01-\x7f])?(\x5a\x12.{18})(?:\x60[\x80-\xff]{7}[\x01-\x7f])?\Z"
    return {path: re.sub(fields, rb"\1", read_record(path)) for path in paths}


def list_change_times(receiver):
    """Omits each version's record and its directory, which read_version_records() covers."""
    directory = get_dataset_directory(receiver)
    paths = set(directory.rglob("*")) - {*directory.glob("labels/*"), *directory.glob("labels/*/record")}
    return {path: path.lstat().st_ctime_ns for path in paths}


def wipe_receiver(receiver, *options):
    receiver.kill()
    remove_path(receiver.data_directory)
    receiver.start(*options)


@pytest.mark.parametrize("label_options", [(), ("--version", "v2")])
def test_canary_reaches_only_its_members_and_promotion_leaves_them_untouched(start_cluster, label_options):
    cluster = start_cluster(6)
    canaries, others = cluster.receivers[1:3], [cluster.receivers[0], *cluster.receivers[3:]]
    (source,) = push_versions(cluster, 1)
    (source / "added").write_text("new")
    sizes = {receiver.name: receiver.get_counter("payload_bytes_received") for receiver in others}

    selectors = ("--only", f"name={canaries[0].name}", "--only", "name=*[2]")
    report = cluster.start_send(source, DATASET, *label_options, *selectors).wait_for_report()

    assert report["delivered"] == [receiver.name for receiver in canaries] and report["ejected"] == []
    assert report["not_selected"] == [receiver.name for receiver in others]
    assert cluster.find_wrong_copies(source, DATASET, canaries) == {}
    assert sizes == {receiver.name: receiver.get_counter("payload_bytes_received") for receiver in others}
    wipe_receiver(others[0])
    wait_for_version(others[0], "v1")
    assert [receiver.get_current_directory(DATASET).resolve().name for receiver in others] == ["v1"] * 4
    assert [receiver.get_transfer(DATASET)["version"] for receiver in others] == ["v1"] * 4

    sizes = {receiver.name: receiver.get_counter("payload_bytes_received") for receiver in cluster.receivers}
    change_times = [list_change_times(receiver) for receiver in canaries]
    records = [read_version_records(receiver) for receiver in canaries]
    assert push_dataset(cluster, source, *label_options)["version"] == report["version"]
    assert change_times == [list_change_times(receiver) for receiver in canaries]
    assert all(records) and records == [read_version_records(receiver) for receiver in canaries]
    for receiver in cluster.receivers:
        received_size = receiver.get_counter("payload_bytes_received") - sizes[receiver.name]
        assert received_size <= (0 if receiver in canaries else 0.5 * MB)


def test_canary_takes_its_majority_from_the_whole_roster(start_cluster):
    cluster = start_cluster(3)
    first, *others = cluster.receivers
    for receiver in others:
        receiver.kill()
    sender = cluster.start_send(generate_source(cluster), DATASET, "--version", "v1", "--only", f"name={first.name}")
    wait_until(lambda: "1 of 3 members agree" in sender.read_log(), "the sender waits for a majority")
    assert probe_gate(first, "v1") == 1
    cluster.start_receivers(others)
    sender.wait_for_report()
    first.kill()

    options = (generate_source(cluster, seed=2), "--version", "v1", "--only", f"name={others[0].name}")
    report = start_operation(cluster, "send", *options, state_name="other-state").wait_for_report(1)

    assert "version_conflict" in report["error"] and probe_gate(others[0], "v1") == 1
    assert others[1].get_transfer(DATASET) == {} and not get_dataset_directory(others[1]).exists()


def test_rollback_of_one_site_and_invalid_selectors(start_cluster):
    cluster = start_cluster(4, site_count=2)
    first_source, second_source = push_versions(cluster, 2)
    site = cluster.receivers[-1].placement.site
    selected = [receiver for receiver in cluster.receivers if receiver.placement.site == site]
    others = [receiver for receiver in cluster.receivers if receiver not in selected]
    for selector in ("site=nowhere", "host=*", "*", f"rack={site}"):
        sender = start_operation(cluster, "rollback", "--version", "v1", "--only", f"site={site}", "--only", selector)
        assert sender.wait_for_exit() == 2 and selector in sender.read_log()

    start_operation(cluster, "rollback", "--version", "v1", "--only", f"rack={site}/*").wait_for_report()

    assert cluster.find_wrong_copies(first_source, DATASET, selected) == {}
    assert cluster.find_wrong_copies(second_source, DATASET, others) == {}


def test_revocation_closes_the_gate_everywhere_and_for_good(start_cluster):
    cluster = start_cluster(receiver_options=("--keep-versions", "3"))
    absent, *present = cluster.receivers
    first_source, second_source = push_versions(cluster, 2)
    for version, state_name in (("v2", "state"), ("v2", "empty-state"), ("v9", "state")):
        assert start_operation(cluster, "revoke", "--version", version, state_name=state_name).wait_for_exit() == 2
    absent.kill()
    start_operation(cluster, "rollback", "--version", "v1", "--eject-after", "2s").wait_for_report(3)

    report = start_operation(cluster, "revoke", "--version", "v2", "--eject-after", "2s").wait_for_report(3)

    assert (report["operation"], report["delivered"]) == ("revoke", [receiver.name for receiver in present])
    assert [(probe_gate(receiver, "v1"), probe_gate(receiver, "v2")) for receiver in present] == [(0, 1)] * 2
    assert "was revoked" in present[0].run_command("wait", DATASET, "--version", "v2").stderr
    start_operation(cluster, "send", first_source, "--eject-after", "2s", state_name="new-state").wait_for_report(3)
    for receiver in present:
        receiver.kill()
    cluster.start_receivers()
    wait_until(lambda: probe_gate(absent, "v2") == 1, "the absent member has closed its gate")
    assert start_operation(cluster, "rollback", "--version", "v2").wait_for_exit() == 2
    sender = start_operation(cluster, "send", second_source, "--version", "v2", state_name="new-state")
    assert "was revoked" in sender.wait_for_report(1)["error"]
    assert all(probe_gate(receiver, "v2") == 1 for receiver in cluster.receivers)


def test_retirement_waits_for_jobs_and_reaches_absent_members(cluster):
    absent, busy, idle = cluster.receivers
    push_versions(cluster, 2)
    cluster.start_send(generate_source(cluster, seed=3), "other").wait_for_report()
    started, released = cluster.directory / "started", cluster.directory / "released"
    script = f'touch {started}; until [ -e {released} ]; do sleep 0.1; done; find "$TREECAST_PATH" -type f | wc -l'
    command = [get_binary_path(), "wait", DATASET, "--version", "v1", "--data-dir", busy.data_directory]
    job = cluster.start_process("job", [*command, "--", "sh", "-c", script])
    wait_until(started.exists, "the job holds v1")
    absent.kill()

    sender = start_operation(cluster, "retire", "--eject-after", "3s")

    assert sender.wait_for_report(3)["delivered"] == [busy.name, idle.name]
    assert [status["name"] for status in sender.read_stored_status()["transfers"]] == ["other"]
    assert not get_dataset_directory(idle).exists() and idle.get_current_directory("other").exists()
    assert probe_gate(busy, "v1") == probe_gate(busy, "v2") == 1
    busy.kill()
    cluster.start_receivers([absent, busy])
    wait_until(lambda: not get_dataset_directory(absent).exists(), "the absent member has removed the dataset")
    released.touch()
    assert job.wait_for_exit() == 0 and int(job.read_output()) == 16
    wait_until(lambda: not get_dataset_directory(busy).exists(), "the held version is removed")
    push_dataset(cluster, generate_source(cluster, seed=4), "--version", "v3")


def test_earlier_retirement_spares_a_new_version_whose_transfer_record_is_damaged(cluster):
    canary = cluster.receivers[0]
    push_versions(cluster, 1)
    start_operation(cluster, "retire").wait_for_report()
    source = generate_source(cluster, seed=2)
    cluster.start_send(source, DATASET, "--version", "v2", "--only", f"name={canary.name}").wait_for_report()
    canary.kill()
    invert_bytes(canary.data_directory / "transfers" / f"dataset-{DATASET}", 30)

    cluster.start_receivers([canary])

    wait_until(lambda: canary.get_transfer(DATASET, "v2").get("state") == "complete", "the record restores v2")
    wait_for_equal_records(cluster.receivers)
    assert_labels_remain([canary], ["v2"], 5)
    assert probe_gate(canary, "v2") == 0 and cluster.find_wrong_copies(source, DATASET, [canary]) == {}
    start_operation(cluster, "retire").wait_for_report()
    assert not get_dataset_directory(canary).exists()


@pytest.mark.parametrize("state_name", ["state", "empty-state"])
def test_rollback_with_another_roster_and_key(start_cluster, state_name):
    cluster = start_cluster(4, data_path=DataPath.LOOPBACK)
    first_source = generate_source(cluster)
    old_roster = write_roster(cluster, cluster.receivers[1:])
    version = cluster.start_send(first_source, DATASET, "--roster", old_roster).wait_for_report()["version"]
    keys = cluster.directory / "new-keys"
    run_treecast("keygen", "--output-dir", keys).check_returncode()
    for receiver in cluster.receivers:
        receiver.kill()
        receiver.start("--key", keys / "receiver.key")
    options = ("--key", keys / "sender.key", "--stripes", "3")
    push_dataset(cluster, generate_source(cluster, seed=2), *options)
    if state_name == "empty-state":
        with (keys / "sender.key").open("a") as file:
            file.write((cluster.key_directory / "sender.key").read_text())

    sender = start_operation(cluster, "rollback", "--version", version, *options, state_name=state_name)

    check_delivery(cluster, sender, first_source)
    wiped, damaged = cluster.receivers[1:3]
    wipe_receiver(wiped, "--key", keys / "receiver.key")
    invert_bytes(list_files_by_size(damaged.get_current_directory(DATASET))[0], 5)
    for receiver in (wiped, damaged):
        wait_for_version(receiver, version)
    push_dataset(cluster, first_source, "--version", version, *options)
