"""The fleet's version is sent again after the revocation of a canary with the same contents."""

import contextlib

from decision_support import push_versions, run_operation, select_members, wait_for_current_label
from support import probe_gate, start_operation

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def test_late_majority_does_not_eject_a_member_of_the_revoked_canary(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    member, *others = cluster.receivers
    (source,) = push_versions(cluster, 1)
    run_operation(cluster, "send", source, "--version", "v2", *select_members(member))
    run_operation(cluster, "revoke", "--version", "v2")
    wait_for_current_label(member, "v1")
    for receiver in others:
        receiver.kill()

    sender = start_operation(cluster, "send", source, "--version", "v1")
    wait_until(lambda: "waiting for a majority" in sender.read_log(), "the sender waits for a majority")
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: "version_conflict" in sender.read_log(), "the member is ejected", 2)
    cluster.start_receivers(others)

    exit_code = sender.wait_for_exit(60)
    assert exit_code == 0, sender.describe_log()
    member.kill()
    cluster.start_receivers([member])
    run_operation(cluster, "revoke", "--version", "v2")  # It ends once the member has applied its record again.
    assert probe_gate(member, "v1") == 0
