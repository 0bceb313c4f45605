"""The fleet of test_upgrade_after_rotation.py, after release 0.4.0 has sent v1 again, to its third receiver only.

This command creates the archive:

    TREECAST_BINARY=PATH_OF_0.4.0 PYTHONPATH=. python3 tests/process/test_revoke_after_upgraded_send.py
"""

import subprocess

import pytest
from decision_support import wait_for_current_label
from known_bugs import expect_bug, mark_open_bug
from stored_release import StoredCluster, get_archive_path
from support import wait_for_version
from test_revoke_after_upgraded_rollback import run_revocation, send_fleet_version
from test_upgrade_after_rotation import ARCHIVE_PATH as EARLIER_ARCHIVE_PATH
from test_upgrade_after_rotation import save_archive

pytestmark = pytest.mark.xdist_group("stored-cluster")
ARCHIVE_PATH = get_archive_path("0.4.0-partial-send")


def start_from_archive(cluster, path):
    subprocess.run(["tar", "-xpf", path, "--no-same-owner", "-C", cluster.directory], check=True)
    cluster.start_receivers()
    for receiver, label in zip(cluster.receivers, ["v2", "v2", "v1"]):
        wait_for_current_label(receiver, label)
        wait_for_version(receiver, label)


def generate_archive():
    with StoredCluster() as cluster:
        start_from_archive(cluster, EARLIER_ARCHIVE_PATH)
        send_fleet_version(cluster, cluster.receivers[2])
        save_archive(cluster, ARCHIVE_PATH)


@mark_open_bug("earlier-partial-send-allows-revoking-fleet-version")
def test_fleet_version_cannot_be_revoked_after_a_partial_send_of_an_earlier_release(tmp_path):
    with StoredCluster(tmp_path) as cluster:
        start_from_archive(cluster, ARCHIVE_PATH)

        exit_code = run_revocation(cluster, "v1")

        with expect_bug():
            assert exit_code == 2


if __name__ == "__main__":
    generate_archive()
