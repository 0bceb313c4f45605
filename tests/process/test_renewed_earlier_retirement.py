"""A retirement of release 0.2.0 is signed again after that release has sent further canaries."""

import os
import time

import pytest
from decision_support import EJECT_SOON, generate_small_source, kill_receivers, push_versions, select_members
from support import get_dataset_directory, probe_gate, start_operation
from test_key_rotation import KeyFiles

from tools.testbed.processes import get_binary_path
from tools.testbed.spec import DataPath

EARLIER_BINARY = os.environ.get("TREECAST_0_2_0_BINARY")


@pytest.mark.skipif(not EARLIER_BINARY, reason="needs TREECAST_0_2_0_BINARY, the path of release 0.2.0")
def test_renewed_retirement_keeps_the_later_canaries(start_cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("TREECAST_BINARY", EARLIER_BINARY)
        cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
        *others, canary = cluster.receivers
        keys = KeyFiles(cluster)
        push_versions(cluster, 1)
        assert start_operation(cluster, "retire").wait_for_exit() == 0
        for number in (2, 3):
            options = (generate_small_source(cluster, number), "--version", f"v{number}", *select_members(canary))
            assert start_operation(cluster, "send", *options).wait_for_exit() == 0
    kill_receivers(cluster.receivers)
    upgrade = ["sh", "-c", 'shift; exec "$0" "$@"', get_binary_path()]
    for receiver in others:
        receiver.start(wrapper=upgrade)
        receiver.wait_until_ready()
    keys.start_rotation("new", "old")
    cluster.start_send(generate_small_source(cluster, 4), "unrelated", *EJECT_SOON).wait_for_report(3)

    canary.start(wrapper=upgrade)

    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        assert (get_dataset_directory(canary) / "versions/v2").exists()
        time.sleep(0.1)
    assert probe_gate(canary, "v3") == 0
