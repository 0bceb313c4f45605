"""The fault runner's checks find violations that are planted in a record."""

import os

import pytest

from tools.faults import promises
from tools.faults.record import MemberRecord, MemberSample, ReceiverSample
from tools.faults.stored_data import measure_copy_prefix, measure_frame_file_prefix, measure_spool_prefix
from tools.testbed.datasets import (
    find_differing_files,
    generate_dataset,
    hash_files,
    invert_bytes,
    list_files_by_size,
    write_seeded_file,
)
from tools.testbed.seeded_bytes import SeededBytes
from tools.testbed.streams import StreamProducer, StreamSpec


def build_record(durable_offsets, confirmed_offsets, available_offsets=None):
    """The receiver is sampled each second, and the sender half a second earlier."""
    available_offsets = available_offsets or [100] * len(confirmed_offsets)
    return MemberRecord(
        [ReceiverSample(time, 1, "receiving", offset) for time, offset in enumerate(durable_offsets)],
        [
            MemberSample(time - 0.5, "receiving", offset, 0, available_offsets[time])
            for time, offset in enumerate(confirmed_offsets)
        ],
    )


def test_correct_record_has_no_violation():
    record = build_record([10, 50, 100], [0, 50, 100])
    assert [*promises.find_unfounded_confirmations(record), *promises.find_lost_durable_data(record)] == []


@pytest.mark.parametrize("change", [{"confirmed_offset": 51}, {"released_offset": 51}, {"state": "complete"}])
def test_early_confirmation_is_found(change):
    record = build_record([10, 50, 100], [0, 50, 100])
    record.confirmed[1] = record.confirmed[1]._replace(**change)
    assert len(list(promises.find_unfounded_confirmations(record))) == 1


def test_lost_durable_data_is_found_unless_the_disk_was_changed():
    record = build_record([10, 50], [])
    record.reported.append(ReceiverSample(2, 1, "receiving", 49, is_stored_state=True))
    assert len(list(promises.find_lost_durable_data(record))) == 1
    record.first_disk_fault_time = 1.5
    assert list(promises.find_lost_durable_data(record)) == []


@pytest.mark.parametrize(
    ("durable_offsets", "confirmed_offsets", "available_offsets", "expected_s"),
    [
        ([10, 10, 10, 10, 100], [0, 1, 2, 3, 100], None, 4),
        ([10, 20, 30, 40, 100], [0, 10, 10, 10, 10], None, 3),
        ([10, 100, 100, 100, 100], [0, 100, 100, 100, 100], None, 1),
        ([10, 10, 10, 10, 20], [10, 10, 10, 10, 10], [10, 10, 10, 10, 20], 0.5),
    ],
    ids=["durable", "confirmed", "complete", "idle stream"],
)
def test_stall_counts_only_while_data_is_outstanding(durable_offsets, confirmed_offsets, available_offsets, expected_s):
    record = build_record(durable_offsets, confirmed_offsets, available_offsets)
    assert promises.measure_longest_stall(record) == expected_s


@pytest.mark.parametrize(
    ("change", "exit_code", "expected_count"),
    [
        ({}, 0, 0),
        ({}, 3, 1),
        ({"delivered": ["a"]}, 0, 1),
        ({"delivered": ["a"], "unconfirmed": ["b"]}, 0, 1),
        ({"delivered": ["a"], "ejected": [{"name": "b"}]}, 0, 1),
    ],
)
def test_inconsistent_report_is_found(change, exit_code, expected_count):
    report = {"result": "delivered", "delivered": ["a", "b"], "unconfirmed": [], "ejected": []} | change
    assert len(list(promises.find_report_errors(report, exit_code, ["a", "b"]))) == expected_count


def test_changed_missing_and_extra_files_are_found(tmp_path):
    digests = hash_files(generate_dataset(tmp_path, 100_000, seed=1))
    changed_path, missing_path, *_ = list_files_by_size(tmp_path)
    invert_bytes(changed_path, 5)
    missing_path.unlink()
    (tmp_path / "extra").touch()
    expected_names = ["extra", *(str(path.relative_to(tmp_path)) for path in (changed_path, missing_path))]
    assert find_differing_files(digests, tmp_path) == sorted(expected_names)


def test_copy_prefix_ends_at_the_first_wrong_byte_in_manifest_order(tmp_path):
    source, copy = tmp_path / "source", tmp_path / "copy"
    for name, copied_bytes in (("a/z", 200_000), ("a.bin", 150_000), ("b", 200_000)):
        write_seeded_file(source / name, 200_000, seed=name)
        write_seeded_file(copy / name, copied_bytes, seed=name)
    assert measure_copy_prefix(source, copy) == 350_000
    assert measure_copy_prefix(source / "a.bin", copy) == 150_000
    invert_bytes(copy / "a/z", 70_001)
    assert measure_copy_prefix(source, copy) == 70_001
    (copy / "a/z").unlink()
    assert measure_copy_prefix(source, copy) == 0


def test_frame_file_prefix_ends_at_the_first_missing_header(start_cluster):
    cluster = start_cluster(1)
    source = generate_dataset(cluster.directory / "source", 8_000_000, seed=1)
    assert cluster.start_send(source, "reference", "--version", "v1").wait_for_exit() == 0
    cluster.receivers[0].process.kill()
    [path] = cluster.receivers[0].data_directory.glob("datasets/reference/logs/*/frames")
    assert measure_frame_file_prefix(path) == 8_000_000
    os.truncate(path, path.stat().st_size // 2)
    assert 0 < measure_frame_file_prefix(path) < 8_000_000
    invert_bytes(path, 0)
    assert measure_frame_file_prefix(path) == 0


def test_spool_prefix_ends_at_a_missing_segment_or_wrong_byte(start_cluster):
    cluster = start_cluster(1, receiver_options=("--stream-spool", "16MB"))
    spec = StreamSpec("updates", seed=1, total_bytes=10_000_000)
    assert StreamProducer(cluster, spec).sender.wait_for_exit() == 0
    cluster.receivers[0].process.kill()
    directory = cluster.receivers[0].data_directory / "streams" / spec.name
    assert measure_spool_prefix(directory, spec.seed) == spec.total_bytes
    assert measure_spool_prefix(directory, spec.seed + 1) == 0
    segments = {int(path.suffix[1:], 16): path for path in directory.glob("*.segment.*")}
    _, second_offset, _, *_ = sorted(segments)
    segments[second_offset].unlink()
    assert measure_spool_prefix(directory, spec.seed) == second_offset


def test_seeded_bytes_depend_only_on_seed_and_offset():
    assert SeededBytes(1, offset=37).read(100) == SeededBytes(1).read(137)[37:] != SeededBytes(2, offset=37).read(100)
