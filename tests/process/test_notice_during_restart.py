"""An absent member gets its notice although its neighbours were restarting when it was ejected."""

import contextlib
import time

import pytest
from decision_support import generate_small_source, kill_receivers, push_versions
from known_bugs import expect_bug, mark_open_bug
from support import DATASET, get_ejections, wait_for_version

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.mark.parametrize(
    "are_neighbours_down", [False, pytest.param(True, marks=mark_open_bug("notice-copies-are-sent-once"))]
)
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
    with expect_bug():
        assert member.get_transfer(DATASET)["ejection_reason"] == "operator"
