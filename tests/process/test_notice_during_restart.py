"""An absent member gets its notice although its neighbours were restarting when it was ejected."""

import contextlib
import time

import pytest
from decision_support import generate_small_source, kill_receivers, push_versions
from support import DATASET, get_ejections, wait_for_version

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.mark.parametrize("are_neighbours_down", [False, True])
def test_member_gets_a_notice_that_was_sent_while_its_neighbours_restarted(start_cluster, are_neighbours_down):
    cluster = start_cluster(3, data_path=DataPath.LOOPBACK)
    *neighbours, member = cluster.receivers
    push_versions(cluster, 1)
    member.kill()
    sender = cluster.start_send(generate_small_source(cluster, 2), DATASET, "--version", "v2")
    wait_until(lambda: (sender.get_status() or {}).get("complete_count") == 2, "the neighbours have published")
    if are_neighbours_down:
        kill_receivers(neighbours)
    run_treecast("eject", DATASET, member.name, "--state-dir", sender.state_directory).check_returncode()
    if are_neighbours_down:
        wait_until(lambda: sender.get_status().get("state") != "sending", "the sender has reached its verdict")
        time.sleep(1)  # The sender sends the copies within 20 ms, and no status shows that.
        cluster.start_receivers(neighbours)
    assert get_ejections(sender.wait_for_report(3)) == {member.name: "operator"}

    cluster.start_receivers([member])
    wait_for_version(member, "v2")
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: member.get_transfer(DATASET)["ejection_reason"], "the member has its notice", 8)
    assert member.get_transfer(DATASET)["ejection_reason"] == "operator"


def test_member_gets_its_notice_although_its_neighbours_stay_down(start_cluster):
    cluster = start_cluster(24, data_path=DataPath.LOOPBACK)
    last_awaited_member, member = cluster.receivers[2], cluster.receivers[-1]  # They are no neighbours.
    others = [receiver for receiver in cluster.receivers if receiver not in (last_awaited_member, member)]
    push_versions(cluster, 1)
    kill_receivers([last_awaited_member, member])
    sender = cluster.start_send(generate_small_source(cluster, 2), DATASET, "--version", "v2", "--max-ejected", "2")
    wait_until(lambda: (sender.get_status() or {}).get("complete_count") == len(others), "the others have published")

    def list_notice_holders():
        record_path = f"transfers/dataset-{DATASET}"
        return [other for other in others if member.name.encode() in (other.data_directory / record_path).read_bytes()]

    run_treecast("eject", DATASET, member.name, "--state-dir", sender.state_directory).check_returncode()
    wait_until(lambda: len(list_notice_holders()) >= 4, "the neighbours have stored the notice")
    time.sleep(1)  # Lets the remaining neighbours store it.
    kill_receivers(list_notice_holders())
    run_treecast("eject", DATASET, last_awaited_member.name, "--state-dir", sender.state_directory).check_returncode()
    sender.wait_for_report(3)

    cluster.start_receivers([member])
    wait_for_version(member, "v2")
    wait_until(lambda: member.get_transfer(DATASET)["ejection_reason"] == "operator", "the member has its notice")
