"""Upgrades of a dataset of which release 0.2.0 sent v1 to three receivers, v2 to the first, and v3 to the others.

This command creates the archive:

    TREECAST_BINARY=PATH_OF_0.2.0 PYTHONPATH=. python3 tests/process/test_upgrade_canaries.py
"""

import subprocess
import time

import pytest
from decision_support import get_current_label, select_members, wait_for_current_label
from stored_release import StoredCluster, get_archive_path
from support import DATASET, wait_for_version
from test_upgrade_rosters import send_version

pytestmark = pytest.mark.xdist_group("stored-cluster")
ARCHIVE_PATH = get_archive_path("0.2.0-two-canaries")


def generate_archive():
    with StoredCluster() as cluster:
        first, *others = cluster.receivers
        cluster.start_receivers()
        send_version(cluster, "v1")
        send_version(cluster, "v2", *select_members(first))
        send_version(cluster, "v3", *select_members(*others))
        for receiver in cluster.receivers:
            receiver.process.terminate()
        options = ["--format=posix", "--numeric-owner", "--exclude=control.sock", "-C", cluster.directory]
        subprocess.run(["tar", "-cJf", ARCHIVE_PATH, *options, "keys", "data", "state"], check=True)


def test_member_does_not_publish_a_canary_that_never_selected_it(tmp_path):
    with StoredCluster(tmp_path) as cluster:
        subprocess.run(["tar", "-xpf", ARCHIVE_PATH, "--no-same-owner", "-C", cluster.directory], check=True)
        cluster.start_receivers()
        for receiver, label in zip(cluster.receivers, ["v2", "v3", "v3"]):
            wait_for_version(receiver, label)
        member = cluster.receivers[1]
        send_version(cluster, "v4", *select_members(member))

        cluster.start_operation("revoke", DATASET, "--version", "v4").wait_for_report()

        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            assert get_current_label(member) != "v2"
            time.sleep(0.05)
        wait_for_current_label(member, "v1")


if __name__ == "__main__":
    generate_archive()
