"""An operator's ejection lasts until the push is delivered, whichever members a resumed run selects."""

import pytest
from decision_support import push_versions, select_members
from known_bugs import expect_bug, mark_open_bug
from support import DATASET, generate_source, get_ejections, start_operation

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

OPEN_BUG = mark_open_bug("partial-resume-ends-operator-ejection")


def wait_for_joined_member(sender):
    wait_until(lambda: sender.get_status().get("joined_count", 0) > 0, "a member has joined")


@pytest.mark.parametrize("is_member_selected", [True, pytest.param(False, marks=OPEN_BUG)])
def test_operator_ejection_survives_a_resume_with_only(start_cluster, is_member_selected):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    push_versions(cluster, 1)
    *others, member = cluster.receivers
    options = (generate_source(cluster, 2_000_000, 2), "--version", "v2")
    sender = start_operation(cluster, "send", *options, "--max-rate=100kbit")
    wait_for_joined_member(sender)
    run_treecast("eject", DATASET, member.name, "--state-dir", sender.state_directory).check_returncode()
    wait_until(lambda: member.get_transfer(DATASET).get("ejection_reason") == "operator", "the notice has arrived")
    assert sender.terminate() == 1
    selection = select_members(*others[:2], member if is_member_selected else others[2])
    sender = start_operation(cluster, "send", *options, *selection, "--max-rate=100kbit")
    wait_for_joined_member(sender)
    assert sender.terminate() == 1

    sender = start_operation(cluster, "send", *options)

    exit_code = sender.wait_for_exit(60)
    assert exit_code in (0, 3), sender.describe_log()
    ejections = get_ejections(sender.read_report())
    with expect_bug():
        assert ejections == {member.name: "operator"}
