"""A `rollback` whose `sender.key` lacks the key of the current version leaves that version's gates open."""

import pytest
from decision_support import push_versions, run_operation
from stored_release import encode_record, encode_varints, read_record
from support import probe_gate, start_operation, wait_for_version
from test_upgrade_after_rotation import restart_receivers

from tools.testbed.nodes import run_treecast
from tools.testbed.spec import DataPath


def remove_signing_keys(state_directory):
    """Rewrites the summary of an imported log as release 0.4.0 stored it: without its last field, the 32-byte key."""
    (path,) = state_directory.rglob("summary")
    body, field_header = read_record(path), encode_varints(8 << 3 | 2, 32)
    assert body[:-32].endswith(field_header)
    path.write_bytes(encode_record(body[:-32].removesuffix(field_header)))


@pytest.mark.parametrize("is_key_unrecorded", [False, True])
@pytest.mark.parametrize("removes_old_key", [False, True])
def test_repeated_rollback_from_another_state_keeps_the_gates_open(start_cluster, removes_old_key, is_key_unrecorded):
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

    if is_key_unrecorded:
        remove_signing_keys(cluster.directory / "other-state")

    sender = start_operation(cluster, "rollback", "--version", "v1", "--deadline=20s", state_name="other-state")

    is_refused = removes_old_key and is_key_unrecorded
    assert sender.wait_for_exit(60) == (2 if is_refused else 0), sender.describe_log()
    assert ("sent with another --key" in sender.read_log()) == is_refused
    exit_codes = [probe_gate(receiver, "v1") for receiver in cluster.receivers]
    assert exit_codes == [0, 0, 0]
