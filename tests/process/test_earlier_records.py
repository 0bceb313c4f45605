"""Commands on a dataset whose record an earlier release wrote, or a removed key signed."""

import contextlib
import shutil

import pytest
from stored_release import StoredCluster
from support import DATASET, generate_source, probe_gate, start_operation

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

PROPAGATION_TIMEOUT_S = 20


def send_version(cluster, number, *options):
    source = generate_source(cluster, seed=number)
    cluster.start_send(source, DATASET, "--version", f"v{number}", *options).wait_for_report()


def replace_keys(cluster):
    for receiver in cluster.receivers:
        receiver.process.terminate()
    shutil.rmtree(cluster.key_directory)
    run_treecast("keygen", "--output-dir", cluster.key_directory).check_returncode()
    cluster.start_receivers()


def poll_condition(is_satisfied):
    """Returns whether `is_satisfied` returns true within PROPAGATION_TIMEOUT_S."""
    with contextlib.suppress(TimeoutError):
        return wait_until(is_satisfied, "the condition holds", PROPAGATION_TIMEOUT_S)
    return False


def test_absent_member_learns_a_revocation_from_a_sender_with_new_key_and_state(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    absent = cluster.receivers[-1]
    send_version(cluster, 1)
    send_version(cluster, 2)
    replace_keys(cluster)
    absent.kill()

    options = ("--version", "v1", "--eject-after", "8s")
    start_operation(cluster, "revoke", *options, state_name="empty-state").wait_for_report(3)
    cluster.start_receivers([absent])

    assert poll_condition(lambda: probe_gate(absent, "v1") == 1)


def test_canary_keeps_the_fleets_version_across_a_key_rotation(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    canary = cluster.receivers[0]
    send_version(cluster, 1)
    send_version(cluster, 2, "--only", f"name={canary.name}")
    replace_keys(cluster)

    send_version(cluster, 3, "--only", f"name={canary.name}")
    send_version(cluster, 4, "--only", f"name={canary.name}")  # Its publication follows the clean-up of v3's.

    assert probe_gate(canary, "v1") == 0


@pytest.mark.xdist_group("stored-cluster")
def test_member_follows_a_missed_rollback_of_an_earlier_release_after_a_cancelled_push(tmp_path):
    dataset = "missed-rollback"
    with StoredCluster(tmp_path) as cluster:
        cluster.unpack_archive("0.2.0")
        *others, absent = cluster.receivers
        cluster.start_receivers(others)
        sender = cluster.start_send(cluster.get_source("large"), dataset, "--version", "v3", "--max-rate", "200kbit")
        wait_until(lambda: all(other.get_transfer(dataset, "v3") for other in others), "the push is announced")
        cluster.start_receivers([absent])
        wait_until(lambda: absent.get_transfer(dataset, "v3"), "the absent member has joined the push")
        # The members first migrate their data directories, which can outlast `cancel` on a busy disk.
        wait_until(lambda: sender.get_status()["sent_offset"], "a majority has stored its votes", timeout_s=120)

        cluster.run_sender_command("cancel", dataset).check_returncode()
        sender.wait_for_exit()

        assert poll_condition(lambda: absent.get_current_directory(dataset).resolve().name == "v1")
