"""A push that would have to eject more than --max-ejected."""

import pytest

from support import DATASET, generate_source, probe_gate, push_dataset, start_slow_push
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

LIMIT = ("--version", "v2", "--max-ejected", 1, "--eject-after", "3s")
WARNING = "the push will fail once the other members have published"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(6, site_count=3, rack_size=1, data_path=DataPath.LOOPBACK)


def kill_site(cluster, index):
    site = sorted({receiver.placement.site for receiver in cluster.receivers})[index]
    receivers = [receiver for receiver in cluster.receivers if receiver.placement.site == site]
    for receiver in receivers:
        receiver.kill()
    return receivers


def list_running_receivers(cluster):
    return [receiver for receiver in cluster.receivers if receiver.is_running()]


@pytest.mark.parametrize("is_first_push", [False, True])
def test_majority_publishes_before_the_push_fails(cluster, is_first_push):
    if not is_first_push:
        push_dataset(cluster, generate_source(cluster), "--version", "v1")
    absent_receivers = kill_site(cluster, 2)
    sender, source = start_slow_push(cluster, 8, *LIMIT, seed=2)
    report = sender.wait_for_report(1, timeout_s=90)

    assert "would exceed --max-ejected (1)" in report["error"]
    assert "4 of the 6 members have published" in report["error"]
    assert WARNING in sender.read_log()
    assert (report["result"], report["ejected"]) == ("failed", [])
    assert set(report["unconfirmed"]) >= {receiver.name for receiver in absent_receivers}
    assert [probe_gate(receiver, "v2") for receiver in list_running_receivers(cluster)] == [0] * 4
    assert cluster.find_wrong_copies(source, DATASET, list_running_receivers(cluster)) == {}
    cluster.start_receivers(absent_receivers)
    push_dataset(cluster, source, "--version", "v2")


@pytest.mark.parametrize("is_majority_lost_later", [False, True])
def test_push_fails_unpublished_without_a_majority(cluster, is_majority_lost_later):
    sender, _ = start_slow_push(cluster, 60, *LIMIT)
    kill_site(cluster, 2)
    if is_majority_lost_later:
        wait_until(lambda: WARNING in sender.read_log(), "the limit is exceeded")
    kill_site(cluster, 1)
    report = sender.wait_for_report(1, timeout_s=45)

    assert "would exceed --max-ejected (1)" in report["error"] and "have published" not in report["error"]
    assert report["ejected"] == []
    assert [probe_gate(receiver, "v2") for receiver in list_running_receivers(cluster)] == [1, 1]


def test_push_fails_although_the_absent_members_return(cluster):
    sender, _ = start_slow_push(cluster, 10, *LIMIT)
    absent_receivers = kill_site(cluster, 2)
    wait_until(lambda: WARNING in sender.read_log(), "the limit is exceeded")
    cluster.start_receivers(absent_receivers)
    assert "members have published" in sender.wait_for_report(1, timeout_s=90)["error"]


def test_resumed_push_with_too_many_earlier_ejections_publishes_first(cluster):
    sender, source = start_slow_push(cluster, 30, "--version", "v2")
    for receiver in kill_site(cluster, 2):
        run_treecast("eject", DATASET, receiver.name, "--state-dir", sender.state_directory).check_returncode()
    sender.kill()
    report = cluster.start_send(source, DATASET, *LIMIT).wait_for_report(1, timeout_s=90)
    assert "2 earlier ejection(s) exceed" in report["error"] and "4 of the 6 members have published" in report["error"]
    assert cluster.find_wrong_copies(source, DATASET, list_running_receivers(cluster)) == {}


def test_canary_fails_if_the_roster_has_no_majority_for_its_label(cluster):
    selection = [word for receiver in cluster.receivers[:3] for word in ("--only", f"name={receiver.name}")]
    for receiver in cluster.receivers[2:]:
        receiver.kill()
    options = ("--version", "v2", "--max-ejected", 0, "--eject-after", "3s", *selection)
    report = cluster.start_send(generate_source(cluster), DATASET, *options).wait_for_report(1, timeout_s=60)
    assert "would exceed --max-ejected (0)" in report["error"] and "waiting for a majority" in report["error"]
