"""A large file of which scattered pages have changed."""

import contextlib
import os
import random
from pathlib import Path

import pytest
from storage_support import get_version_directory, mount_data_disk
from support import MB, push_dataset

from tools.testbed.datasets import hash_files, write_seeded_file
from tools.testbed.spec import DataPath

FILE_BYTES = 200 * MB
PAGE_BYTES = 4096


def read_written_bytes(image_path):
    """Returns the bytes written so far to the loop device of `image_path`."""
    for backing_file in Path("/sys/block").glob("loop*/loop/backing_file"):
        with contextlib.suppress(OSError):
            if backing_file.read_text().strip() == str(image_path):
                return int((backing_file.parents[1] / "stat").read_text().split()[6]) * 512
    raise FileNotFoundError(f"no loop device has the backing file {image_path}")


@pytest.mark.parametrize(("file_system", "max_written_fraction"), [("ext4", 1.05), ("xfs", 0.15)])
def test_scattered_changes_are_sent_and_written_once(create_cluster, file_system, max_written_fraction):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    receiver, source = cluster.receivers[0], cluster.directory / "source"
    image_path = mount_data_disk(cluster, receiver, file_system, 600 * MB)
    cluster.start_receivers()
    path = write_seeded_file(source / "large", FILE_BYTES, "large")
    push_dataset(cluster, source, "--version", "v1")
    first_digests = hash_files(source)
    generator = random.Random(1)
    page_count = FILE_BYTES // PAGE_BYTES
    with path.open("r+b") as file:
        for page_index in generator.sample(range(page_count), page_count // 50):
            os.pwrite(file.fileno(), generator.randbytes(PAGE_BYTES), page_index * PAGE_BYTES)
    initial_written_bytes = read_written_bytes(image_path)

    counters = push_dataset(cluster, source, "--version", "v2")["counters"]

    assert read_written_bytes(image_path) - initial_written_bytes <= max_written_fraction * FILE_BYTES
    # A changed page is in a chunk of about 25 kB, and sometimes moves the boundary to the next one.
    assert counters["data_bytes_sent"] + counters["repair_bytes_sent"] <= 0.15 * FILE_BYTES
    assert hash_files(get_version_directory(receiver, "v1")) == first_digests
    assert hash_files(get_version_directory(receiver, "v2")) == hash_files(source)
