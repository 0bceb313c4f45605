"""Stored files that another process changes, and the permissions that prevent it."""

import stat

from support import (
    DATASET,
    check_delivery,
    generate_source,
    get_dataset_directory,
    probe_gate,
    push_dataset,
    start_slow_push,
    wait_for_version,
)

from tools.testbed.datasets import invert_bytes, list_files_by_size
from tools.testbed.removal import remove_path


def get_largest_file(receiver, version):
    return list_files_by_size(get_dataset_directory(receiver) / "versions" / version)[0]


def get_mode(path):
    return stat.S_IMODE(path.stat().st_mode)


def test_repeated_send_restores_changed_and_deleted_copies(cluster):
    source = generate_source(cluster)
    push_dataset(cluster, source, "--version", "v1")
    remove_path(get_largest_file(cluster.receivers[0], "v1"))
    invert_bytes(get_largest_file(cluster.receivers[1], "v1"), 5)
    remove_path(get_dataset_directory(cluster.receivers[2]))

    push_dataset(cluster, source, "--version", "v1")


def test_gate_finds_changes_while_the_receiver_is_stopped(cluster):
    receiver = cluster.receivers[0]
    for seed in (1, 2):
        push_dataset(cluster, generate_source(cluster, seed=seed), "--version", f"v{seed}")
    receiver.kill()
    assert [probe_gate(receiver, version) for version in ("v1", "v2")] == [0, 0]

    remove_path(get_largest_file(receiver, "v1"))
    invert_bytes(get_largest_file(receiver, "v2"), 5)

    assert [probe_gate(receiver, version) for version in ("v1", "v2")] == [1, 1]


def test_gate_starts_the_repair_of_a_changed_file(cluster):
    source = generate_source(cluster)
    push_dataset(cluster, source, "--version", "v1")
    invert_bytes(get_largest_file(cluster.receivers[0], "v1"), 5)

    wait_for_version(cluster.receivers[0], "v1")

    assert cluster.find_wrong_copies(source, DATASET) == {}


def test_staging_directory_is_private(cluster):
    sender, source = start_slow_push(cluster, 3)
    (staging_directory,) = get_dataset_directory(cluster.receivers[0]).glob("logs/*/staging")
    assert get_mode(staging_directory) == 0o700
    check_delivery(cluster, sender, source)


def test_published_modes_are_the_sources_without_write_access(cluster):
    source = generate_source(cluster)
    source.chmod(0o770)
    list_files_by_size(source)[0].chmod(0o666)

    push_dataset(cluster, source, "--version", "v1")

    assert get_mode(cluster.receivers[0].get_current_directory(DATASET)) == 0o550
    assert get_mode(get_largest_file(cluster.receivers[0], "v1")) == 0o444
