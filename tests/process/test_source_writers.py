"""Writes to the source that leave its times unchanged."""

import os
import subprocess
import sys
import time

import pytest
from installation import SERVICE_USER_ID
from support import DATASET, MB, generate_source, push_dataset, skip_unless_mounting_is_allowed
from test_source_checks import UNPRIVILEGED_WRAPPER, check_failure, create_source_directory, start_blocked_send

from tools.testbed.datasets import hash_files, write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

MAPPED_WRITER = """
import itertools, mmap, sys
file = open(sys.argv[1], "r+b")
words = memoryview(mmap.mmap(file.fileno(), 0)).cast("Q")
stride, modulus = int(sys.argv[2]) // 8, int(sys.argv[3])
for count in itertools.count():
    for index in range(len(words) - stride, -1, -stride):
        words[index] = count % modulus
    if count == 0:
        print("writing", flush=True)
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, data_path=DataPath.LOOPBACK, mtu=60000)


def start_mapped_writer(cluster, path, stride, modulus):
    """Starts a process that keeps storing a counter, modulo `modulus`, every `stride` bytes of `path`."""
    writer = cluster.start_process("writer", [sys.executable, "-c", MAPPED_WRITER, path, stride, modulus])
    wait_until(writer.read_output, "the writer is running")
    return writer


@pytest.mark.parametrize("file_system", ["default", "overlay"])
def test_writer_of_another_user_that_never_pauses_fails_the_send(cluster, file_system):
    if os.geteuid() != 0:
        pytest.skip("changing a file's owner requires root")
    with create_source_directory(cluster, file_system) as source:
        path = write_seeded_file(source / "mapped", 2 * MB, seed=1)
        os.chown(path, SERVICE_USER_ID, -1)
        writer = start_mapped_writer(cluster, path, 2 * MB, 2**63)
        arguments = ["send", source, "--dataset", DATASET, "--version", "v1", "--max-rate", "8mbit"]
        sender = cluster.start_sender(DATASET, arguments, wrapper=UNPRIVILEGED_WRAPPER)
        assert sender.wait_for_exit(60) == 1 and 'mapped" changed' in sender.read_log()
        writer.kill()
        assert not any(receiver.get_current_directory(DATASET).exists() for receiver in cluster.receivers)


@pytest.mark.parametrize("file_system", ["default", "overlay"])
def test_continuous_writer_of_another_user_fails_the_send(cluster, file_system):
    if os.geteuid() != 0:
        pytest.skip("changing a file's owner requires root")
    with create_source_directory(cluster, file_system) as source:
        path = write_seeded_file(source / "mapped", 2 * MB, seed=1)
        os.chown(path, SERVICE_USER_ID, -1)
        writer = start_mapped_writer(cluster, path, 2 * MB, 2**63)
        writer.pause()  # A store after a write-back would fail the send before it signs anything.
        with start_blocked_send(cluster, source, wrapper=UNPRIVILEGED_WRAPPER) as sender:
            signed_bytes = path.read_bytes()
            writer.resume()
            wait_until(lambda: path.read_bytes() != signed_bytes, "the writer has changed the signed bytes")
            writer.kill()
        check_failure(cluster, sender, "mapped")
        push_dataset(cluster, source, "--version", "v1")


def test_write_in_the_second_of_the_scan_fails_the_send(cluster):
    skip_unless_mounting_is_allowed()
    image = write_seeded_file(cluster.directory / "image", 0, seed=1)
    os.truncate(image, 100 * MB)
    subprocess.run(["mkfs.ext4", "-q", "-I", "128", image], check=True)  # Such inodes store whole seconds.
    source = cluster.directory / "source"
    source.mkdir()
    subprocess.run(["mount", "-o", "loop", image, source], check=True)
    cluster.resources.callback(subprocess.run, ["umount", "--lazy", source], check=True)
    write_seeded_file(source / "z-large", 40 * MB, seed=0)
    push_dataset(cluster, generate_source(cluster, 1000))
    cluster.receivers[0].kill()
    time.sleep(1.02 - time.time() % 1)
    (source / "first").write_text("revision-1")
    sender = cluster.start_send(source, DATASET, "--version", "v1", "--max-rate", "400mbit")
    wait_until(
        lambda: any(path.stat().st_size > 10_000 for path in sender.state_directory.rglob("headers")),
        "the first frames are signed",
    )
    (source / "first").write_text("revision-2")
    cluster.start_receivers()
    check_failure(cluster, sender, "first")


def test_reported_digest_is_that_of_the_copies_while_a_byte_alternates(cluster):
    with create_source_directory(cluster, "tmpfs") as source:
        for seed in range(16):
            # A file with the size and time of a known one is hashed in a read of its own.
            path = write_seeded_file(source / "mapped", 6 * MB, seed)
            writer = start_mapped_writer(cluster, path, 6 * MB, 2 if seed else 1)
            os.utime(path, (0, 0))
            sender = cluster.start_send(source, DATASET)
            exit_code = sender.wait_for_exit(60)
            writer.kill()
            if exit_code != 0:
                assert 'mapped" changed' in sender.read_report()["error"]
                continue
            digests = {file["path"]: file["sha256"] for file in sender.read_report()["files"]}
            if 'mapped" changed' in sender.read_log():  # The digest's read came after the trailer.
                assert digests == {"mapped": None}
            else:
                assert digests == hash_files(cluster.receivers[0].get_current_directory(DATASET))
