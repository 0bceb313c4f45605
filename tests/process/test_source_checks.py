"""Sources that change during a send, have shrunk, or cannot be read."""

import contextlib
import mmap
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from installation import SERVICE_USER_ID
from storage_support import mount_data_disk
from support import (
    DATASET,
    MB,
    build_preload_wrapper,
    check_delivery,
    generate_source,
    probe_gate,
    push_dataset,
    skip_unless_mounting_is_allowed,
)

from tools.testbed import loop_disk
from tools.testbed.datasets import hash_files, invert_bytes, write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

# Root without capabilities is subject to permissions, and cannot take a lease on another user's file.
UNPRIVILEGED_WRAPPER = ["setpriv", "--bounding-set=-all", "--pdeathsig", "keep"] if os.geteuid() == 0 else []
SECONDS_PER_YEAR = 31_556_952


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, data_path=DataPath.LOOPBACK, mtu=60000)


@contextlib.contextmanager
def create_source_directory(cluster, file_system):
    source = cluster.directory / "source"
    source.mkdir()
    if file_system == "tmpfs":
        with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
            yield Path(directory)
    elif file_system == "overlay":
        skip_unless_mounting_is_allowed()
        layers = ",".join(f"{name}dir={tempfile.mkdtemp(dir=cluster.directory)}" for name in ("lower", "upper", "work"))
        if subprocess.run(["mount", "-t", "overlay", "-o", layers, "overlay", source]).returncode != 0:
            pytest.skip("the temporary directory cannot hold an overlay file system")
        try:
            yield source
        finally:
            subprocess.run(["umount", "--lazy", source], check=True)
    else:
        yield source


@contextlib.contextmanager
def start_blocked_send(cluster, source, *options, wrapper=()):
    """Yields a sender that has read the first megabyte of `source`, and cannot read all of it until the block ends."""
    write_seeded_file(source / "z-large", 40 * MB, seed=0)
    push_dataset(cluster, generate_source(cluster, 1000))
    cluster.receivers[0].kill()
    arguments = ["send", source, "--dataset", DATASET, "--version", "v1", "--max-rate", "400mbit", *options]
    sender = cluster.start_sender(DATASET, arguments, wrapper=wrapper)
    wait_until(
        lambda: any(path.stat().st_size > 10_000 for path in sender.state_directory.rglob("headers")),
        "the first frames are signed",
    )
    yield sender
    cluster.start_receivers()


def check_failure(cluster, sender, changed_name):
    error = sender.wait_for_report(expected_exit_code=1)["error"]
    assert f'{changed_name}" changed' in error
    assert probe_gate(cluster.receivers[0], "v1") == 1


def map_file(path):
    with path.open("r+b") as file:
        return mmap.mmap(file.fileno(), 0)


@pytest.mark.parametrize("file_system", ["default", "tmpfs", "overlay"])
@pytest.mark.parametrize("size, owner_id", [(1000, None), (2 * MB, None), (2 * MB, SERVICE_USER_ID)])
def test_write_to_a_dirty_mapped_page_fails_the_send(cluster, file_system, size, owner_id):
    if owner_id and os.geteuid() != 0:
        pytest.skip("changing a file's owner requires root")
    with create_source_directory(cluster, file_system) as source:
        path = write_seeded_file(source / "mapped", size, seed=1)
        os.chown(path, owner_id or -1, -1)
        mapping = map_file(path)
        mapping[0] ^= 1
        with start_blocked_send(cluster, source, wrapper=UNPRIVILEGED_WRAPPER) as sender, mapping:
            mapping[0] ^= 1
        check_failure(cluster, sender, "mapped")


@pytest.mark.parametrize("file_system", ["default", "tmpfs"])
def test_write_through_a_short_lived_mapping_fails_the_send(cluster, file_system):
    with create_source_directory(cluster, file_system) as source:
        path = write_seeded_file(source / "mapped", 2 * MB, seed=1)
        with start_blocked_send(cluster, source) as sender, map_file(path) as mapping:
            mapping[0] ^= 1
        check_failure(cluster, sender, "mapped")


def test_idle_mapping_and_excluded_changes_do_not_fail_the_send(cluster):
    source = cluster.directory / "source"
    with map_file(write_seeded_file(source / "index/mapped", 2 * MB, seed=1)) as mapping:
        mapping[0] ^= 1
        with start_blocked_send(cluster, source, "--exclude", "*.tmp") as sender:
            (source / "index/new.tmp").touch()
        sender.wait_for_report()
    (source / "index/new.tmp").unlink()
    check_delivery(cluster, sender, source)


def create_linked_snapshot(source):
    snapshot = source.with_name("snapshot")
    subprocess.run(["cp", "-al", source, snapshot], check=True)
    return snapshot


@pytest.mark.parametrize("is_snapshot_removed", [False, True])
def test_hard_links_to_the_source_do_not_fail_the_send(cluster, is_snapshot_removed):
    source = write_seeded_file(cluster.directory / "source/first", 1000, seed=1).parent
    with start_blocked_send(cluster, source) as sender:
        snapshot = create_linked_snapshot(source)
        if is_snapshot_removed:
            shutil.rmtree(snapshot)
    report = check_delivery(cluster, sender, source)
    assert {file["path"]: file["sha256"] for file in report["files"]} == hash_files(source)


def test_write_through_a_hard_link_that_restores_the_time_fails_the_send(cluster):
    source = write_seeded_file(cluster.directory / "source/first", 1000, seed=1).parent
    with start_blocked_send(cluster, source) as sender:
        invert_bytes(create_linked_snapshot(source) / "first", 0)
    check_failure(cluster, sender, "first")


@pytest.mark.parametrize("options", [[], ["--version", "v1"]])
def test_interrupted_send_keeps_its_label_after_hard_links_unless_sent_bytes_changed(cluster, options):
    source = write_seeded_file(cluster.directory / "source/first", 1000, seed=1).parent
    with start_blocked_send(cluster, source) as sender:
        sender.kill()
    create_linked_snapshot(source)
    invert_bytes(source / "first", 0)
    dry_run = cluster.start_send(source, DATASET, "--dry-run")
    assert dry_run.wait_for_exit(60) == 0 and "version v1," not in dry_run.read_output()
    invert_bytes(source / "first", 0)
    assert push_dataset(cluster, source, *options)["version"] == "v1"


def test_interrupted_send_does_not_resume_after_hard_links_if_sent_bytes_changed(cluster):
    source = write_seeded_file(cluster.directory / "source/first", 1000, seed=1).parent
    with start_blocked_send(cluster, source) as sender:
        sender.kill()
    create_linked_snapshot(source)
    invert_bytes(source / "first", 0)
    assert push_dataset(cluster, source, "--version", "v1")["version"] == "v1"


def test_members_own_version_can_be_the_source(cluster):
    source = generate_source(cluster, 100 * MB)
    push_dataset(cluster, source, "--version", "v1")
    sender = cluster.start_send(cluster.receivers[0].get_current_directory(DATASET), DATASET, "--version", "v2")
    check_delivery(cluster, sender, source)


def replace_link(path):
    path.unlink()
    path.symlink_to("z-large")


@pytest.mark.parametrize(
    "name, change_entry",
    [
        ("added", Path.touch),
        ("directory/added", Path.touch),
        ("zz-added", Path.mkdir),
        ("directory", Path.rmdir),
        ("directory", lambda path: path.chmod(0o700)),
        ("link", replace_link),
    ],
)
def test_entry_that_is_added_removed_or_changed_fails_the_send(cluster, name, change_entry):
    source = cluster.directory / "source"
    (source / "directory").mkdir(parents=True)
    (source / "link").symlink_to("directory")
    with start_blocked_send(cluster, source) as sender:
        change_entry(source / name)
    check_failure(cluster, sender, name)


def test_modification_time_is_kept_or_refused_by_name(cluster):
    with create_source_directory(cluster, "tmpfs") as source:
        path = write_seeded_file(source / "dated", 1000, seed=1)
        for year in (2400, 1800, 1500):
            os.utime(path, (0, (year - 1970) * SECONDS_PER_YEAR))
            sender = cluster.start_send(source, DATASET)
            assert sender.wait_for_exit(60) == 2
            assert 'dated": its modification time' in sender.read_log()
        os.utime(path, (0, (1910 - 1970) * SECONDS_PER_YEAR))
        push_dataset(cluster, source)
        copy = cluster.receivers[0].get_current_directory(DATASET) / path.name
        assert copy.stat().st_mtime_ns == path.stat().st_mtime_ns


def test_receiver_refuses_a_time_that_its_file_system_cannot_store(create_cluster, monkeypatch):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    monkeypatch.setitem(loop_disk._FORMAT_OPTIONS, "ext4", ["-I", "128"])  # Such inodes store times up to 2038.
    mount_data_disk(cluster, cluster.receivers[0], "ext4")
    cluster.start_receivers()
    source = write_seeded_file(cluster.directory / "dated", 1000, seed=1)
    os.utime(source, (0, (2100 - 1970) * SECONDS_PER_YEAR))
    error = cluster.start_send(source, DATASET, "--version", "v1").wait_for_report(expected_exit_code=1)["error"]
    assert "modification time" in error and "/dated" in error
    assert probe_gate(cluster.receivers[0], "v1") == 1


def check_shrink_is_refused(cluster, source, state_name="state"):
    arguments = ["send", source, "--dataset", DATASET]
    sender = cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / state_name)
    assert sender.wait_for_exit(60) == 2
    assert "--allow-shrink" in sender.read_log()


def test_empty_source_requires_allow_shrink(cluster):
    source = generate_source(cluster)
    push_dataset(cluster, source)
    mount_point = cluster.directory / "mount-point"
    for directory in (mount_point, mount_point / "nested-mount-point"):
        directory.mkdir()
        check_shrink_is_refused(cluster, mount_point)
    assert cluster.find_wrong_copies(source, DATASET) == {}
    push_dataset(cluster, mount_point, "--allow-shrink")


@pytest.mark.parametrize("state_name", ["state", "fresh-state"])
def test_fall_to_zero_bytes_requires_allow_shrink_at_any_size(cluster, state_name):
    mount_point = write_seeded_file(cluster.directory / "mount-point/.keep", 0, seed=1).parent
    push_dataset(cluster, mount_point)
    push_dataset(cluster, generate_source(cluster, 1))
    for _ in range(2):
        check_shrink_is_refused(cluster, mount_point, state_name)
    push_dataset(cluster, mount_point, "--allow-shrink")
    push_dataset(cluster, mount_point)


@pytest.mark.parametrize("state_name", ["state", "fresh-state"])
def test_source_under_half_of_a_large_version_requires_allow_shrink(cluster, state_name):
    source = write_seeded_file(cluster.directory / "source", 0, seed=1)
    for size in (100 * MB - 1, 1, 100 * MB):
        os.truncate(source, size)
        push_dataset(cluster, source)
    os.truncate(source, 50 * MB - 1)
    for _ in range(2):
        check_shrink_is_refused(cluster, source, state_name)
    push_dataset(cluster, source, "--allow-shrink")


def test_sender_without_state_checks_the_size_once_a_member_answers(cluster):
    source = write_seeded_file(cluster.directory / "source", 0, seed=1)
    os.truncate(source, 100 * MB)
    push_dataset(cluster, source)
    os.truncate(source, 1)
    cluster.receivers[0].kill()
    arguments = ["send", source, "--dataset", DATASET, "--version", "v2"]
    sender = cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / "fresh-state")
    wait_until(sender.get_status, "the sender is running")
    cluster.start_receivers()
    assert "--allow-shrink" in sender.wait_for_report(expected_exit_code=1)["error"]
    check_shrink_is_refused(cluster, source, "fresh-state")
    assert probe_gate(cluster.receivers[0], "v2") == 1


def test_unreadable_lost_and_found_is_skipped_and_logged(cluster):
    source = generate_source(cluster)
    arguments = ["send", source, "--dataset", DATASET]
    for name, expected_exit_code in (("private", 2), ("lost+found", 0)):
        (source / name).mkdir(mode=0)
        sender = cluster.start_sender(DATASET, arguments, wrapper=UNPRIVILEGED_WRAPPER)
        assert sender.wait_for_exit(60) == expected_exit_code
        assert name in sender.read_log()
        (source / name).rmdir()
    check_delivery(cluster, sender, source)


@pytest.mark.parametrize("stale_name", ["source1", "file000003.bin", "roster.csv"])
def test_stale_file_handle_is_a_failure_and_not_a_usage_error(cluster, system_call_faults, stale_name):
    wrapper = build_preload_wrapper(system_call_faults, FAULT_STALE_NAME=stale_name)
    sender = cluster.start_sender(DATASET, ["send", generate_source(cluster), "--dataset", DATASET], wrapper=wrapper)
    assert sender.wait_for_exit(60) == 1
    assert f"{stale_name}: Stale file handle" in sender.read_log()
