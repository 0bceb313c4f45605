"""Finished datasets cost a receiver almost nothing."""

import time

import psutil

from tools.testbed.datasets import write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

DATASET_COUNT = 80


def test_descriptors_and_offers_do_not_grow_with_finished_datasets(start_cluster):
    cluster = start_cluster(2, data_path=DataPath.LOOPBACK)
    receiver, source = cluster.receivers[0], write_seeded_file(cluster.directory / "file", 100, seed=1)
    for first_index in range(0, DATASET_COUNT, 8):
        for sender in [cluster.start_send(source, f"dataset{first_index + index}") for index in range(8)]:
            sender.wait_for_report()

    def measure_packet_rate():
        start_time, start_count = time.monotonic(), receiver.get_counter("packets_sent")
        time.sleep(8)
        return (receiver.get_counter("packets_sent") - start_count) / (time.monotonic() - start_time)

    assert psutil.Process(receiver.process.pid).num_fds() < DATASET_COUNT / 2
    wait_until(lambda: 0 < measure_packet_rate() < 20, "the offers have slowed down", timeout_s=30)
