"""Unusual sizes, names and file types, and sources that change."""

import filecmp
import os
import stat

import pytest

from support import DATASET, check_delivery, generate_source, probe_gate, push_dataset, start_slow_push
from tools.testbed.datasets import generate_dataset, write_seeded_file
from tools.testbed.seeded_bytes import SeededBytes
from tools.testbed.spec import PACKET_PAYLOAD_BYTES, DataPath
from tools.testbed.streams import StreamProducer, StreamReader, StreamSpec

BOUNDARY_SIZES = [size + step for size in (1, PACKET_PAYLOAD_BYTES, 4096, 2**20) for step in (-1, 0, 1)]


@pytest.mark.parametrize("data_path", [DataPath.FANOUT, DataPath.RELAY])
def test_boundary_sizes_are_delivered_exactly(start_cluster, data_path):
    cluster = start_cluster(data_path=data_path, loss=0.01)
    for size in BOUNDARY_SIZES:
        source = write_seeded_file(cluster.directory / "data.bin", size, seed=size)
        assert push_dataset(cluster, source, "--version", f"size{size}")["bytes"] == size


@pytest.mark.large
def test_file_of_4_gib_plus_1_is_delivered_exactly(start_cluster):
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK, mtu=60000)
    source = cluster.directory / "sparse.bin"
    with source.open("wb") as file:
        for offset in range(0, 2**32 + 1, 2**28):
            os.pwrite(file.fileno(), SeededBytes(offset).read(4097), max(0, offset - 4096))
    assert cluster.start_send(source, DATASET).wait_for_report(timeout_s=500)["bytes"] == 2**32 + 1
    assert filecmp.cmp(source, cluster.receivers[0].get_current_directory(DATASET) / source.name, shallow=False)


@pytest.mark.large
def test_stream_counters_pass_32_bits(start_cluster):
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK, mtu=60000, receiver_options=("--stream-spool", "512MB"))
    stream = StreamSpec("updates", seed=1, total_bytes=2**32 + 2**24)
    reader = StreamReader(cluster, cluster.receivers[0], stream)
    report = StreamProducer(cluster, stream, "--buffer", "128MB").sender.wait_for_report(timeout_s=500)
    reader.wait_for_end()
    assert report["bytes"] == stream.total_bytes <= report["counters"]["data_bytes_sent"]
    assert cluster.sum_counter("payload_bytes_received") >= stream.total_bytes


def test_many_small_files_are_delivered(cluster):
    source = generate_dataset(cluster.directory / "source", 3_000_000, seed=1, file_count=3000)
    assert len(push_dataset(cluster, source)["files"]) == 3000


def describe_tree(directory):
    def describe_entry(path):
        if path.is_symlink():
            return "link", os.readlink(path)
        metadata = path.stat()
        return ("directory",) if path.is_dir() else ("file", metadata.st_mode & stat.S_IXUSR, metadata.st_mtime_ns)

    return {path.relative_to(directory): describe_entry(path) for path in directory.rglob("*")}


def test_directories_modes_links_names_and_times_are_preserved(cluster):
    source = cluster.directory / "source"
    names = ["genome.fa", "genome.fa.fai", "bin/run.sh", "with space/Größe 基因.txt", "new\nline", "-$(id)'\"<b>"]
    for index, name in enumerate(names):
        modification_time_ns = 1_600_000_000_123_456_789 + index
        os.utime(write_seeded_file(source / name, 1000, index), ns=(modification_time_ns, modification_time_ns))
    (source / "bin/run.sh").chmod(0o755)
    (source / "empty/nested").mkdir(parents=True)
    (source / "bin/genome").symlink_to("../genome.fa")
    (source / "tools").symlink_to("bin")
    push_dataset(cluster, source)
    for receiver in cluster.receivers:
        assert describe_tree(receiver.get_current_directory(DATASET)) == describe_tree(source)


@pytest.mark.parametrize(
    "create_entry",
    [lambda path: path.symlink_to("../roster.csv"), lambda path: path.symlink_to(path.parents[1]), os.mkfifo],
    ids=["relative link", "absolute link", "pipe"],
)
def test_escaping_link_or_special_file_is_refused_by_name(cluster, create_entry):
    source = generate_source(cluster)
    create_entry(source / "offending-entry")
    sender = cluster.start_send(source, DATASET)
    assert sender.wait_for_exit(30) == 2
    assert "offending-entry" in sender.read_log()
    assert cluster.sum_counter("payload_bytes_received") == 0


def test_source_that_changes_during_the_send_fails_it(cluster):
    sender, source = start_slow_push(cluster, 200, "--version", "v1", "--max-rate", "80mbit")
    for path in source.rglob("*.bin"):
        with path.open("ab") as file:
            file.write(b"appended")
    report = sender.wait_for_report(expected_exit_code=1)
    assert "changed" in report["error"] and ".bin" in report["error"]
    assert [probe_gate(receiver, "v1") for receiver in cluster.receivers] == [1, 1, 1]


def test_source_that_changes_before_a_resume_is_refused(cluster):
    sender, source = start_slow_push(cluster, 8, "--version", "v1")
    sender.kill()
    write_seeded_file(source / "part0" / "file000000.bin", 1000, seed=2)
    resumed_sender = cluster.start_send(source, DATASET, "--version", "v1")
    assert resumed_sender.wait_for_exit(60) in (1, 2)
    assert "changed" in resumed_sender.read_log()
    push_dataset(cluster, source, "--version", "v2")


@pytest.mark.parametrize("state_name", ["state", "fresh-state"])
def test_label_never_names_two_contents(cluster, state_name):
    source = generate_source(cluster)
    push_dataset(cluster, source, "--version", "v1")
    arguments = ["send", generate_source(cluster, seed=2), "--dataset", DATASET, "--version", "v1"]
    sender = cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / state_name)
    assert sender.wait_for_exit(120) in (1, 2)
    assert cluster.find_wrong_copies(source, DATASET) == {}


@pytest.mark.parametrize("state_name", ["state", "fresh-state"])
def test_delivered_version_can_be_sent_again(cluster, state_name):
    source = generate_source(cluster)
    push_dataset(cluster, source, "--version", "v1")
    arguments = ["send", source, "--dataset", DATASET, "--version", "v1"]
    sender = cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / state_name)
    check_delivery(cluster, sender, source)
