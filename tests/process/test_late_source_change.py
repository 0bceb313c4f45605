"""A source that changes after the sender has read all of it."""

import os

import pytest
from support import DATASET, MB, push_dataset

from tools.testbed.datasets import write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.mark.parametrize("late_index", [0, 1])
def test_late_member_gets_the_version_from_the_others(start_cluster, late_index):
    cluster = start_cluster(3, data_path=DataPath.LOOPBACK)
    path = write_seeded_file(cluster.directory / "source/file", 10 * MB, "file")
    content = path.read_bytes()
    push_dataset(cluster, path.parent, "--version", "v1")
    late_receiver = cluster.receivers[late_index]
    late_receiver.kill()
    late_receiver.data_directory.rename(cluster.directory / "lost-disk")
    # The sender keeps no bytes in memory that most members reuse.
    sender = cluster.start_send(path.parent, DATASET, "--version", "v2")
    wait_until(lambda: sender.get_status().get("complete_count") == 2, "the other members have published")
    os.truncate(path, 0)
    late_receiver.start()

    assert late_receiver.name in sender.wait_for_report(timeout_s=120)["delivered"]
    assert (late_receiver.get_current_directory(DATASET) / "file").read_bytes() == content
