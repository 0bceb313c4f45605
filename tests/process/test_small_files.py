"""The disk requests of many small files. The figures are counts, which do not depend on the machine's speed."""

import os
from pathlib import Path

import pytest
from storage_support import mount_data_disk, requires_root
from support import DATASET, MB, check_delivery, push_dataset

from tools.testbed.datasets import write_seeded_file
from tools.testbed.spec import DataPath

SECTOR_SIZE = 512


class DiskCounters:
    """Those of the block device that holds `directory`, since this object's creation."""

    def __init__(self, directory):
        device = directory.stat().st_dev
        self.path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        self.initial_values = self.path.read_text().split()

    def get_increase(self, field_index):
        return int(self.path.read_text().split()[field_index]) - int(self.initial_values[field_index])

    def count_read_requests(self):
        return self.get_increase(0)

    def count_read_bytes(self):
        return self.get_increase(2) * SECTOR_SIZE

    def count_written_bytes(self):
        return self.get_increase(6) * SECTOR_SIZE


def start_host(create_cluster, file_system, file_count):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    mount_data_disk(cluster, cluster.receivers[0], file_system, 600 * MB)
    cluster.start_receivers()
    source = cluster.directory / "source"
    for index in range(file_count):
        write_seeded_file(source / f"{index // 200}/{index:04}", 10_000, index)
    return cluster, source


@requires_root
@pytest.mark.parametrize("file_system", ["ext4", "xfs"])
def test_unchanged_small_files_are_read_once_in_merged_requests(create_cluster, file_system):
    cluster, source = start_host(create_cluster, file_system, file_count=2000)
    push_dataset(cluster, source, "--version", "v1")
    write_seeded_file(source / "0/0000", 10_000, "changed")
    counters = DiskCounters(cluster.receivers[0].data_directory)
    sender = cluster.start_send(source, DATASET, "--version", "v2")
    sender.wait_for_report()
    assert 1999 * 12_288 <= counters.count_read_bytes() < 1.2 * 2000 * 12_288
    assert counters.count_read_requests() < 1500
    check_delivery(cluster, sender, source)


@requires_root
@pytest.mark.parametrize("file_system", ["ext4", "xfs"])
def test_push_leaves_the_dirty_pages_of_a_job_alone(create_cluster, file_system):
    cluster, source = start_host(create_cluster, file_system, file_count=200)
    (source / "link").symlink_to("0/0000")
    with (cluster.receivers[0].data_directory / "scratch").open("wb", buffering=0) as scratch_file:
        block = os.urandom(MB)
        for _ in range(100):
            scratch_file.write(block)
        os.fsync(scratch_file.fileno())
        scratch_file.seek(0)
        counters = DiskCounters(cluster.receivers[0].data_directory)
        for _ in range(100):
            scratch_file.write(block)
        push_dataset(cluster, source, "--version", "v1")
        assert 2 * MB < counters.count_written_bytes() < 50 * MB
