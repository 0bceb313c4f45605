"""The disk requests of many small files. The figures are counts, which do not depend on the machine's speed."""

import pytest
from storage_support import DiskCounters, build_bind_wrapper, mount_data_disk, requires_root
from support import DATASET, MB, check_delivery, push_dataset

from tools.testbed.datasets import write_seeded_file
from tools.testbed.spec import DataPath


def start_host(create_cluster, file_system, file_count, dirty_bytes):
    """The receiver sees `dirty_bytes` as the host's, whose true count depends on other tests. Its syncfs is traced."""
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    mount_data_disk(cluster, receiver, file_system, 600 * MB)
    wrapper = build_bind_wrapper(cluster, "/proc/meminfo", f"Dirty: {dirty_bytes // 1024} kB\n")
    tracer = ["strace", "-D", "-f", "--seccomp-bpf", "-e", "trace=syncfs", "-o", cluster.directory / "trace"]
    receiver.start(wrapper=[*wrapper, *tracer])
    receiver.wait_until_ready()
    source = cluster.directory / "source"
    for index in range(file_count):
        write_seeded_file(source / f"{index // 200}/{index:04}", 10_000, index)
    return cluster, source


@requires_root
@pytest.mark.parametrize("file_system", ["ext4", "xfs"])
def test_unchanged_small_files_are_read_once_in_merged_requests(create_cluster, file_system):
    cluster, source = start_host(create_cluster, file_system, file_count=2000, dirty_bytes=1000 * MB)
    push_dataset(cluster, source, "--version", "v1", "--max-rate", "100mbit")
    write_seeded_file(source / "0/0000", 10_000, "changed")
    counters = DiskCounters(cluster.receivers[0].data_directory)
    sender = cluster.start_send(source, DATASET, "--version", "v2")
    sender.wait_for_report()
    assert 1999 * 12_288 <= counters.count_read_bytes() < 1.2 * 2000 * 12_288
    assert counters.count_read_requests() < 1500
    check_delivery(cluster, sender, source)


@requires_root
@pytest.mark.parametrize(("file_system", "dirty_bytes"), [("ext4", 200 * MB), ("xfs", 200 * MB), ("ext4", 0)])
def test_push_syncs_the_file_system_only_without_dirty_pages_of_jobs(create_cluster, file_system, dirty_bytes):
    cluster, source = start_host(create_cluster, file_system, file_count=200, dirty_bytes=dirty_bytes)
    (source / "link").symlink_to("0/0000")
    push_dataset(cluster, source, "--version", "v1")
    assert ("syncfs(" in (cluster.directory / "trace").read_text()) == (dirty_bytes == 0)
