"""A `rollback` that lacks the key of the current version leaves that version's gates open."""

import pytest
from decision_support import push_versions, run_operation
from known_bugs import expect_bug, mark_open_bug
from support import probe_gate, start_operation, wait_for_version
from test_upgrade_after_rotation import restart_receivers

from tools.testbed.nodes import run_treecast
from tools.testbed.spec import DataPath

OPEN_BUG = mark_open_bug("repeated-rollback-closes-gates-after-rotation", strict=False)


@pytest.mark.parametrize("removes_old_key", [False, pytest.param(True, marks=OPEN_BUG)])
def test_repeated_rollback_from_another_state_keeps_the_gates_open(start_cluster, removes_old_key):
    cluster = start_cluster(3, data_path=DataPath.LOOPBACK)
    push_versions(cluster, 1)
    new_directory = cluster.directory / "new-keys"
    run_treecast("keygen", "--output-dir", new_directory).check_returncode()
    restart_receivers(cluster, (new_directory / "receiver.key").read_text())
    sender_key_path, new_key = cluster.key_directory / "sender.key", (new_directory / "sender.key").read_text()
    sender_key_path.write_text(new_key + sender_key_path.read_text())
    run_operation(cluster, "rollback", "--version", "v1", state_name="other-state")
    for receiver in cluster.receivers:
        wait_for_version(receiver, "v1")
    if removes_old_key:
        sender_key_path.write_text(new_key)

    start_operation(cluster, "rollback", "--version", "v1", "--deadline=3s", state_name="other-state").wait_for_exit(60)

    exit_codes = [probe_gate(receiver, "v1") for receiver in cluster.receivers]
    with expect_bug():
        assert exit_codes == [0, 0, 0]
