"""Upgrades of a fleet to which release 0.3.0 sent v0 and v1, and with a new key v2 to two of its three receivers.

The receivers have only the new key. This command creates the archive:

    TREECAST_BINARY=PATH_OF_0.3.0 PYTHONPATH=. python3 tests/process/test_upgrade_after_rotation.py
"""

import subprocess
import time

import pytest
from decision_support import select_members, wait_for_current_label
from stored_release import StoredCluster, get_archive_path
from support import DATASET, wait_for_version
from test_upgrade_rosters import send_version

from tools.testbed.nodes import run_treecast

pytestmark = pytest.mark.xdist_group("stored-cluster")
ARCHIVE_PATH = get_archive_path("0.3.0-rotated-canary")


def restart_receivers(cluster, key_text):
    (cluster.key_directory / "receiver.key").write_text(key_text)
    for receiver in cluster.receivers:
        receiver.process.terminate()
    cluster.start_receivers()


def rotate_key_with_canary(cluster):
    cluster.start_receivers()
    send_version(cluster, "v0")
    send_version(cluster, "v1")
    new_directory = cluster.directory / "new-keys"
    run_treecast("keygen", "--output-dir", new_directory).check_returncode()
    new_key = (new_directory / "receiver.key").read_text()
    restart_receivers(cluster, (cluster.key_directory / "receiver.key").read_text() + new_key)
    sender_key_path = cluster.key_directory / "sender.key"
    sender_key_path.write_text((new_directory / "sender.key").read_text() + sender_key_path.read_text())
    send_version(cluster, "v2", *select_members(*cluster.receivers[:2]))
    restart_receivers(cluster, new_key)


def save_archive(cluster, path):
    time.sleep(3)  # The receivers exchange and store their records.
    for receiver in cluster.receivers:
        receiver.process.terminate()
    options = ["--format=posix", "--numeric-owner", "--exclude=control.sock", "-C", cluster.directory]
    subprocess.run(["tar", "-cJf", path, *options, "keys", "data", "state"], check=True)


def generate_archive():
    with StoredCluster() as cluster:
        rotate_key_with_canary(cluster)
        save_archive(cluster, ARCHIVE_PATH)


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_fleet_version_of_a_removed_key_cannot_be_revoked(tmp_path, is_upgraded):
    with StoredCluster(tmp_path) as cluster:
        if is_upgraded:
            subprocess.run(["tar", "-xpf", ARCHIVE_PATH, "--no-same-owner", "-C", cluster.directory], check=True)
            cluster.start_receivers()
        else:
            rotate_key_with_canary(cluster)
        for receiver, label in zip(cluster.receivers, ["v2", "v2", "v1"]):
            wait_for_current_label(receiver, label)
        wait_for_version(cluster.receivers[0], "v2")

        exit_code = cluster.start_operation("revoke", DATASET, "--version", "v1").wait_for_exit(60)

        assert exit_code == 2


if __name__ == "__main__":
    generate_archive()
