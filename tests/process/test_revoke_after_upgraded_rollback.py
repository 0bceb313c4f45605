"""A run of the fleet's version with `--only` does not let `revoke` accept it after a key rotation under 0.3.0."""

import shutil
import subprocess

import pytest
from decision_support import EJECT_SOON, select_members, wait_for_current_label
from stored_release import StoredCluster
from support import DATASET, wait_for_version
from test_upgrade_after_rotation import ARCHIVE_PATH, restart_receivers, rotate_key_with_canary

from tools.testbed.nodes import run_treecast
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


def send_fleet_version(cluster, member):
    source = shutil.copytree(member.get_current_directory(DATASET), cluster.directory / "copy")
    source.chmod(0o755)
    (source / "label").chmod(0o644)
    cluster.start_operation("send", DATASET, source, "--version", "v1", *select_members(member)).wait_for_report()


def run_revocation(cluster, label, state_name="state"):
    return cluster.start_operation("revoke", DATASET, "--version", label, state_name=state_name).wait_for_exit(60)


def rotate_key(cluster):
    """The sender keeps its earlier keys, and the receivers get only the new one."""
    directory = cluster.directory / "third-keys"
    run_treecast("keygen", "--output-dir", directory).check_returncode()
    path = cluster.key_directory / "sender.key"
    path.write_text((directory / "sender.key").read_text() + path.read_text())
    restart_receivers(cluster, (directory / "receiver.key").read_text())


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
    send_fleet_version(cluster, cluster.receivers[2])

    assert run_revocation(cluster, "v1") == 2


def test_canary_can_be_revoked_after_a_rollback_to_it(cluster):
    first, second, _ = cluster.receivers
    start_rollback(cluster, "v1", first, second).wait_for_report()
    start_rollback(cluster, "v2", first).wait_for_report()

    assert run_revocation(cluster, "v2") == 0


@pytest.mark.parametrize("has_rollback", [False, True])
def test_fleet_version_cannot_be_revoked_after_another_rotation(cluster, has_rollback):
    if has_rollback:
        start_rollback(cluster, "v1", cluster.receivers[2]).wait_for_report()
    rotate_key(cluster)

    assert [run_revocation(cluster, "v1", name) for name in ("new-state", "state", "state", "new-state")] == [2] * 4


@pytest.mark.parametrize("has_rollback", [False, True])
def test_fleet_version_cannot_be_revoked_while_its_only_member_is_down(cluster, has_rollback):
    member = cluster.receivers[2]
    if has_rollback:
        start_rollback(cluster, "v1", member).wait_for_report()
    member.kill()

    assert [run_revocation(cluster, "v1", name) for name in ("state", "state", "new-state")] == [2] * 3


def test_canary_can_be_revoked_while_a_member_is_down(cluster):
    first, second, member = cluster.receivers
    start_rollback(cluster, "v1", first).wait_for_report()
    member.kill()

    cluster.start_operation("revoke", DATASET, "--version", "v2", *EJECT_SOON).wait_for_report(3, 60)

    wait_for_current_label(second, "v1")
