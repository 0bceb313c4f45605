"""A run of the fleet's version with `--only` does not let `revoke` accept it after a key rotation under 0.3.0."""

import shutil
import subprocess

import pytest
from decision_support import select_members, wait_for_current_label
from stored_release import StoredCluster
from support import DATASET, wait_for_version
from test_upgrade_after_rotation import ARCHIVE_PATH, rotate_key_with_canary

from tools.testbed.polling import wait_until

pytestmark = pytest.mark.xdist_group("stored-cluster")


@pytest.fixture(params=["not_upgraded", "upgraded"])
def cluster(request, tmp_path):
    """The fleet's version v1 has a removed key. The canary v2 is current on the first two of three members."""
    with StoredCluster(tmp_path) as cluster:
        if request.param == "upgraded":
            subprocess.run(["tar", "-xpf", ARCHIVE_PATH, "--no-same-owner", "-C", cluster.directory], check=True)
            cluster.start_receivers()
        else:
            rotate_key_with_canary(cluster)
        for receiver, label in zip(cluster.receivers, ["v2", "v2", "v1"]):
            wait_for_current_label(receiver, label)
            wait_for_version(receiver, label)
        yield cluster


def start_rollback(cluster, label, *members):
    return cluster.start_operation("rollback", DATASET, "--version", label, *select_members(*members))


def run_revocation(cluster, label, state_name="state"):
    return cluster.start_operation("revoke", DATASET, "--version", label, state_name=state_name).wait_for_exit(60)


@pytest.mark.parametrize("ending", ["delivered", "repeated", "cancelled", "interrupted"])
def test_fleet_version_cannot_be_revoked_after_a_partial_rollback(cluster, ending):
    canary, _, member = cluster.receivers
    if ending in ("cancelled", "interrupted"):
        canary.kill()
        sender = start_rollback(cluster, "v1", canary, member)
        wait_until(lambda: sender.get_status().get("complete_count") == 1, "the running member has confirmed")
        if ending == "cancelled":
            cluster.run_sender_command("cancel", DATASET).check_returncode()
        else:
            sender.terminate()
        sender.wait_for_report(1)
        cluster.start_receivers([canary])
    else:
        for _ in range(2 if ending == "repeated" else 1):
            start_rollback(cluster, "v1", member).wait_for_report()

    assert [run_revocation(cluster, "v1", state_name) for state_name in ("state", "new-state")] == [2, 2]


def test_fleet_version_cannot_be_revoked_after_a_partial_send(cluster):
    member = cluster.receivers[2]
    source = shutil.copytree(member.get_current_directory(DATASET), cluster.directory / "copy")
    source.chmod(0o755)
    (source / "label").chmod(0o644)
    cluster.start_operation("send", DATASET, source, "--version", "v1", *select_members(member)).wait_for_report()

    assert run_revocation(cluster, "v1") == 2


def test_canary_can_be_revoked_after_a_rollback_to_it(cluster):
    first, second, _ = cluster.receivers
    start_rollback(cluster, "v1", first, second).wait_for_report()
    start_rollback(cluster, "v2", first).wait_for_report()

    assert run_revocation(cluster, "v2") == 0
