"""`retire` outranks an unfinished push, whichever key has signed it."""

import time

import pytest
from decision_support import generate_small_source, kill_receivers, push_versions, run_operation
from support import DATASET, start_operation
from test_key_rotation import KeyFiles
from test_labels import write_generation

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.mark.parametrize("sender_keys", [("new", "old"), ("new",)])
def test_retire_exceeds_an_unfinished_push_of_an_earlier_key(start_cluster, sender_keys):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    keys = KeyFiles(cluster)
    push_versions(cluster, 1)
    holder, *other_members = cluster.receivers
    kill_receivers(other_members)
    write_generation(cluster.directory / "fast/datasets" / DATASET, int((time.time() + 600) * 1e6))
    sender = start_operation(cluster, "send", generate_small_source(cluster, 2), "--version", "v2", state_name="fast")
    wait_until(lambda: "waiting for a majority" in sender.read_log(), "the push has reached the only running member")
    sender.kill()
    keys.start_rotation(*sender_keys)
    cluster.start_receivers(other_members)

    run_operation(cluster, "retire")

    data_directory = holder.data_directory / "datasets" / DATASET
    wait_until(lambda: not list(data_directory.glob("logs/*")), "the holder has removed the unfinished push", 20)
