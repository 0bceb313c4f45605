"""What a sender saves on a usual night: repeated content, stored content, and the wait for dead hosts."""

import os
import shutil

import pytest
from support import (
    DATASET,
    MB,
    build_preload_wrapper,
    check_delivery,
    generate_source,
    get_ejections,
    push_dataset,
    start_slow_push,
)

from tools.testbed.datasets import hash_files, write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.mark.parametrize("data_path", [DataPath.FANOUT, DataPath.RELAY])
def test_copies_and_hard_links_cross_the_network_once(start_cluster, data_path):
    cluster = start_cluster(data_path=data_path, loss=0.01)
    original = write_seeded_file(cluster.directory / "source/genome", 10 * MB, seed=1)
    for index, copy_file in enumerate([shutil.copy, os.link] * 2):
        copy_file(original, original.with_suffix(f".{index}"))
    report = push_dataset(cluster, original.parent)
    assert report["counters"]["data_bytes_sent"] < 10.2 * MB
    assert cluster.sum_counter("payload_bytes_received") < 3 * 15 * MB
    assert {file["path"]: file["sha256"] for file in report["files"]} == hash_files(original.parent)


@pytest.mark.parametrize("wiped_count", [1, 2])
def test_members_without_the_base_receive_all_of_it(cluster, wiped_count):
    source = generate_source(cluster, 20 * MB)
    push_dataset(cluster, source)
    for receiver in cluster.receivers[:wiped_count]:
        receiver.kill()
        receiver.data_directory.rename(receiver.data_directory.with_suffix(".old"))
        cluster.start_receivers([receiver])
    push_dataset(cluster, source)


def test_sender_without_state_that_starts_before_the_fleet_reuses_its_version(cluster):
    source = generate_source(cluster, 20 * MB)
    push_dataset(cluster, source)
    for receiver in cluster.receivers:
        receiver.kill()
    shutil.rmtree(cluster.directory / "state")
    sender = cluster.start_send(source, DATASET)
    wait_until(sender.get_status, "the sender is running")
    cluster.start_receivers()
    assert check_delivery(cluster, sender, source)["counters"]["data_bytes_sent"] < MB / 10


def test_host_that_was_dead_in_the_previous_push_is_ejected_early_by_default(cluster):
    source = generate_source(cluster)
    dead_receiver = cluster.receivers[2]
    dead_receiver.kill()
    cluster.start_send(source, DATASET, "--eject-after", "5s").wait_for_report(expected_exit_code=3)

    report = cluster.start_send(source, DATASET, "--deadline", "50s").wait_for_report(expected_exit_code=3)
    assert get_ejections(report) == {dead_receiver.name: "never_seen"}
    sender = cluster.start_send(source, DATASET, "--eject-after", "60s", "--deadline", "7s")
    assert "--deadline" in sender.wait_for_report(expected_exit_code=1)["error"]

    cluster.start_receivers([dead_receiver])
    push_dataset(cluster, source)
    dead_receiver.kill()
    sender = cluster.start_send(source, DATASET, "--deadline", "7s")
    assert "--deadline" in sender.wait_for_report(expected_exit_code=1)["error"]


def test_push_resumes_without_resending_when_the_whole_fleet_restarts(cluster, system_call_faults):
    sender, source = start_slow_push(cluster, 20, "--max-rate", "32mbit")
    for receiver in cluster.receivers:
        wait_until(lambda: receiver.get_transfer(DATASET)["durable_offset"] > 10 * MB, "10 MB are stored")
    sender.kill()
    for receiver in cluster.receivers:
        receiver.kill()
    sender = cluster.start_send(source, DATASET, "--max-rate", "32mbit")
    wait_until(sender.get_status, "the sender is running")
    for receiver in cluster.receivers:
        receiver.start(wrapper=build_preload_wrapper(system_call_faults, FAULT_SYNC_DELAY_MS=50))
    assert check_delivery(cluster, sender, source)["counters"]["data_bytes_sent"] < 15 * MB
