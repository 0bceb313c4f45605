"""A `rollback --only` to the fleet's version does not let `revoke` accept it after a key rotation under 0.3.0."""

import subprocess

import pytest
from decision_support import select_members, wait_for_current_label
from known_bugs import expect_bug, mark_open_bug
from stored_release import StoredCluster
from support import DATASET, wait_for_version
from test_upgrade_after_rotation import ARCHIVE_PATH, rotate_key_with_canary

from tools.testbed.polling import wait_until

pytestmark = pytest.mark.xdist_group("stored-cluster")
OPEN_BUG = mark_open_bug("partial-rollback-allows-revoking-upgraded-fleet-version")


@pytest.mark.parametrize("is_cancelled", [False, True])
@pytest.mark.parametrize("is_upgraded", [False, pytest.param(True, marks=OPEN_BUG)])
def test_fleet_version_cannot_be_revoked_after_a_partial_rollback(tmp_path, is_upgraded, is_cancelled):
    with StoredCluster(tmp_path) as cluster:
        if is_upgraded:
            subprocess.run(["tar", "-xpf", ARCHIVE_PATH, "--no-same-owner", "-C", cluster.directory], check=True)
            cluster.start_receivers()
        else:
            rotate_key_with_canary(cluster)
        for receiver, label in zip(cluster.receivers, ["v2", "v2", "v1"]):
            wait_for_current_label(receiver, label)
            wait_for_version(receiver, label)
        canary, _, member = cluster.receivers
        if is_cancelled:
            canary.kill()
            sender = cluster.start_operation("rollback", DATASET, "--version", "v1", *select_members(canary, member))
            wait_until(lambda: sender.get_status().get("complete_count") == 1, "the running member has confirmed")
            cluster.run_sender_command("cancel", DATASET).check_returncode()
            sender.wait_for_report(1)
            cluster.start_receivers([canary])
        else:
            cluster.start_operation("rollback", DATASET, "--version", "v1", *select_members(member)).wait_for_report()

        exit_code = cluster.start_operation("revoke", DATASET, "--version", "v1").wait_for_exit(60)

        with expect_bug():
            assert exit_code == 2
