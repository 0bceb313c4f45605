"""Receivers whose disk fails and later works again."""

import random
import shutil

import pytest

from support import (
    DATASET,
    MB,
    ONE_MB_PER_S,
    build_preload_wrapper,
    fill_file_system,
    get_ejections,
    skip_unless_mounting_is_allowed,
    start_slow_push,
    wait_for_version,
)
from tools.testbed.datasets import write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath
from tools.testbed.tmpfs import mount_tmpfs


def count_storage_errors(receiver):
    return receiver.process.read_log().count(f"{DATASET}: storage_error")


def test_durable_offset_falls_if_the_log_is_deleted_from_a_disk_that_stays_full(create_cluster):
    skip_unless_mounting_is_allowed()
    cluster = create_cluster(data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    cluster.resources.enter_context(mount_tmpfs(receiver.data_directory, 16 * MB))
    cluster.start_receivers()
    start_slow_push(cluster, 8)
    wait_until(lambda: receiver.get_transfer(DATASET)["durable_offset"] > MB, "1 MB is durable")
    fill_file_system(receiver.data_directory)
    wait_until(lambda: count_storage_errors(receiver), "a write has failed")

    receiver.process.pause()
    shutil.rmtree(receiver.data_directory / "datasets" / DATASET / "logs")
    fill_file_system(receiver.data_directory)
    receiver.process.resume()

    def refill_and_get_offset():
        fill_file_system(receiver.data_directory)
        return receiver.get_transfer(DATASET)["durable_offset"]

    wait_until(lambda: refill_and_get_offset() == 0, "the durable offset is 0")


@pytest.mark.parametrize("fault", ["overwritten", "deleted"])
def test_durable_offset_falls_if_a_file_is_lost_from_a_disk_that_stays_full(create_cluster, fault):
    skip_unless_mounting_is_allowed()
    cluster = create_cluster(data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    cluster.resources.enter_context(mount_tmpfs(receiver.data_directory, 16 * MB))
    cluster.start_receivers()
    for index in range(60):
        write_seeded_file(cluster.directory / f"source/{index:02}", 100_000, str(index))
    cluster.start_send(cluster.directory / "source", DATASET, "--max-rate", "8mbit")
    wait_until(lambda: receiver.get_transfer(DATASET).get("durable_offset"), "a part is durable")
    fill_file_system(receiver.data_directory)
    wait_until(lambda: count_storage_errors(receiver) >= 2, "a retry has failed")
    assert receiver.get_transfer(DATASET)["durable_offset"] > 0

    (path,) = receiver.data_directory.glob(f"datasets/{DATASET}/logs/*/staging/00")
    if fault == "deleted":
        path.rename(receiver.data_directory / "removed")  # Frees no space.
    else:
        path.chmod(0o644)
        with path.open("r+b") as file:
            file.write(b"other")
    wait_until(lambda: receiver.get_transfer(DATASET)["durable_offset"] == 0, "the durable offset is 0")


@pytest.mark.parametrize("restarts", [False, True])
def test_full_disk_keeps_the_durable_offset_and_resumes_from_it(create_cluster, restarts):
    skip_unless_mounting_is_allowed()
    cluster = create_cluster(data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    cluster.resources.enter_context(mount_tmpfs(receiver.data_directory, 16 * MB))
    cluster.start_receivers()
    sender, source = start_slow_push(cluster, 8, "--version", "v1")
    offsets = []

    def sample_offset():
        offsets.append(receiver.get_transfer(DATASET)["durable_offset"])
        return offsets[-1]

    wait_until(lambda: sample_offset() > 3 * MB, "3 MB are durable")
    filler_path = fill_file_system(receiver.data_directory)
    wait_until(lambda: count_storage_errors(receiver) >= 2, "a retry has failed")
    assert get_ejections(sender.wait_for_report(expected_exit_code=3)) == {receiver.name: "storage_error"}
    durable_offset = sample_offset()
    received_bytes = receiver.get_status()["counters"]["payload_bytes_received"]
    if restarts:
        receiver.kill()
        assert receiver.read_stored_status()["transfers"][0]["durable_offset"] == max(offsets)
        filler_path.unlink()
        receiver.start()
        received_bytes = 0
    else:
        filler_path.unlink()
        wait_until(lambda: sample_offset() == 8 * MB, "everything is durable")

    wait_for_version(receiver, "v1")
    assert cluster.find_wrong_copies(source, DATASET) == {}
    fetched_bytes = receiver.get_status()["counters"]["payload_bytes_received"] - received_bytes
    assert fetched_bytes < 1.1 * (8 * MB - durable_offset)
    assert offsets == sorted(offsets)


def test_pending_write_back_errors_of_many_files_cost_one_retry(start_cluster, system_call_faults):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    receiver, source = cluster.receivers[0], cluster.directory / "parts"
    error_directory = cluster.directory / "pending-errors"
    source.mkdir()
    error_directory.mkdir()
    for index in range(20):
        (source / f"part{index:02}").write_bytes(random.Random(index).randbytes(200_000))
    sender = cluster.start_send(source, DATASET, "--version", "v1", *ONE_MB_PER_S)
    wait_until(lambda: receiver.get_transfer(DATASET).get("durable_offset", 0) > MB, "five files are durable")
    receiver.kill()
    for index in range(5):
        (error_directory / f"part{index:02}").touch()
    receiver.start(wrapper=build_preload_wrapper(system_call_faults, FAULT_PENDING_ERRORS=error_directory))
    wait_for_version(receiver, "v1")
    sender.wait_for_exit(60)
    assert count_storage_errors(receiver) == 1
    assert list(error_directory.iterdir()) == []
    assert cluster.find_wrong_copies(source, DATASET) == {}
