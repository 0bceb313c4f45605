"""Upgrades of a dataset that release 0.2.0 sent to two rosters: v1 to three receivers, then v2 to the first two.

This command creates the archive:

    TREECAST_BINARY=PATH_OF_0.2.0 PYTHONPATH=. python3 tests/process/test_upgrade_rosters.py
"""

import subprocess

import pytest
from decision_support import get_record_path
from stored_release import StoredCluster, get_archive_path, write_source
from support import DATASET, wait_for_version

from tools.testbed.polling import wait_until

pytestmark = pytest.mark.xdist_group("stored-cluster")
ARCHIVE_PATH = get_archive_path("0.2.0-two-rosters")


def send_version(cluster, label, *options):
    source = write_source(cluster.get_source(label), {"label": label.encode()})
    cluster.start_send(source, DATASET, "--version", label, *options).wait_for_report()


def generate_archive():
    with StoredCluster() as cluster:
        cluster.start_receivers()
        send_version(cluster, "v1")
        cluster.write_roster(cluster.receivers[:2])
        send_version(cluster, "v2")
        for receiver in cluster.receivers:
            receiver.process.terminate()
        options = ["--format=posix", "--numeric-owner", "--exclude=control.sock", "-C", cluster.directory]
        subprocess.run(["tar", "-cJf", ARCHIVE_PATH, *options, "keys", "data", "state"], check=True)


def start_upgraded_receivers(cluster):
    subprocess.run(["tar", "-xpf", ARCHIVE_PATH, "--no-same-owner", "-C", cluster.directory], check=True)
    *members, removed = cluster.receivers
    cluster.write_roster(members)
    cluster.start_receivers(members)
    for receiver in members:
        wait_for_version(receiver, "v2")
    cluster.start_receivers([removed])
    wait_for_version(removed, "v1")
    for receiver in members:
        wait_until(lambda: len(list(receiver.data_directory.glob("rosters/[0-9a-f]*"))) == 2, "both rosters are known")
        wait_until(lambda: b"\x02v1" in get_record_path(receiver).read_bytes(), "the removed host has spread v1")


def test_version_of_the_earlier_roster_can_be_revoked(tmp_path):
    with StoredCluster(tmp_path) as cluster:
        start_upgraded_receivers(cluster)
        assert cluster.start_operation("revoke", DATASET, "--version", "v2").wait_for_exit() == 2
        cluster.start_operation("revoke", DATASET, "--version", "v1").wait_for_report()


def test_revoked_canary_returns_to_the_version_of_the_latest_roster(tmp_path):
    with StoredCluster(tmp_path) as cluster:
        start_upgraded_receivers(cluster)
        canary = cluster.receivers[0]

        send_version(cluster, "v3", "--only", f"name={canary.name}")
        cluster.start_operation("revoke", DATASET, "--version", "v3").wait_for_report()

        label_path = canary.get_current_directory(DATASET) / "label"
        wait_until(label_path.exists, "the canary has a current version")
        assert label_path.read_text() == "v2"


if __name__ == "__main__":
    generate_archive()
