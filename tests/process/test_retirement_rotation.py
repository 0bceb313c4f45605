"""A retirement holds across a key rotation."""

import time

import pytest
from decision_support import EJECT_SOON, generate_small_source, list_current_labels, push_versions, run_operation
from stored_release import StoredCluster
from support import DATASET, probe_gate
from test_key_rotation import KeyFiles
from test_labels import write_generation

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(data_path=DataPath.LOOPBACK)


@pytest.mark.parametrize(
    "state_name, sender_keys, receiver_keys",
    [("state", ["new"], ["new"]), ("other", ["new", "old"], ["old", "new"]), ("other", ["new", "old"], ["new"])],
)
def test_member_that_returns_with_the_new_key_follows_a_retirement(cluster, state_name, sender_keys, receiver_keys):
    keys = KeyFiles(cluster)
    (source,) = push_versions(cluster, 1)
    stale = cluster.receivers[-1]
    stale.process.terminate()
    run_operation(cluster, "retire", *EJECT_SOON, expected_exit_code=3)
    keys.set_receiver_keys(*receiver_keys)
    keys.set_sender_keys(*sender_keys)

    arguments = ["send", source, "--dataset", "unrelated", *EJECT_SOON]
    cluster.start_sender("unrelated", arguments, state_directory=cluster.directory / state_name).wait_for_report(3)
    keys.set_receiver_keys("new")
    cluster.start_receivers([stale])

    wait_until(lambda: probe_gate(stale, "v1") == 1, "the gate of the retired dataset is closed", 20)


@pytest.mark.slow
@pytest.mark.xdist_group("stored-cluster")
def test_retirement_of_release_0_2_0_is_signed_again_unless_a_version_followed_it(tmp_path):
    with StoredCluster(tmp_path) as cluster:
        cluster.unpack_archive("0.2.0")
        keys = KeyFiles(cluster)
        *informed, stale = cluster.receivers
        cluster.start_receivers(informed)
        keys.start_rotation("new", "old")

        cluster.start_send(cluster.get_source("v1"), "unrelated", *EJECT_SOON).wait_for_report(3)
        keys.set_receiver_keys("new")
        cluster.start_receivers([stale])

        def is_gate_open(receiver, dataset):
            return receiver.run_command("wait", dataset, "--any-version", "--timeout", "0s").returncode == 0

        wait_until(lambda: not is_gate_open(stale, "missed-retirement"), "the retired dataset's gate is closed", 20)
        assert all(is_gate_open(receiver, "recreated") for receiver in cluster.receivers)


def test_retire_removes_a_version_of_a_removed_key_whose_generation_is_ahead_of_the_clock(cluster):
    keys = KeyFiles(cluster)
    write_generation(cluster.directory / "state/datasets" / DATASET, int((time.time() + 600) * 1e6))
    run_operation(cluster, "send", generate_small_source(cluster, 1))
    keys.set_receiver_keys("new")
    keys.set_sender_keys("new")

    run_operation(cluster, "retire", state_name="other")

    assert list_current_labels(cluster.receivers) == [None] * 3
