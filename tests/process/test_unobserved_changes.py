"""The gate does not vouch for a file whose changes the receiver could not observe."""

import grp
import mmap
import os
import uuid

import pytest
from storage_support import copy_binary, get_version_directory, mount_data_disk, requires_root, run_as_user
from support import DATASET, MB, check_delivery, get_dataset_directory, probe_gate, push_dataset, start_operation

from tools.testbed.datasets import write_seeded_file
from tools.testbed.loop_disk import corrupt_image
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.spec import DataPath

STRACE_WRAPPER = ["strace", "-D", "-f", "-o", "/dev/null"]


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(1, data_path=DataPath.LOOPBACK)


@pytest.fixture
def receiver(cluster):
    return cluster.receivers[0]


def invert_first_byte(path):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([file.read(1)[0] ^ 0xFF]), 0)


@requires_root
@pytest.mark.parametrize("is_written", [False, True])
def test_write_after_a_crash_during_linking_closes_the_gate(cluster, receiver, is_written):
    mount_data_disk(cluster, receiver, "ext4", 64 * MB)
    receiver.start(wrapper=[*STRACE_WRAPPER, "-e", "trace=?link,linkat", "-e", "inject=?link,linkat:signal=KILL"])
    receiver.wait_until_ready()
    source = write_seeded_file(cluster.directory / "source/file", MB, "file").parent
    push_dataset(cluster, source, "--version", "v1")
    sender = cluster.start_send(source, DATASET, "--version", "v2")
    receiver.process.wait_for_exit(60)
    path = get_version_directory(receiver, "v1") / "file"
    status = path.stat()
    if is_written:
        invert_first_byte(path)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert probe_gate(receiver, "v1") == int(is_written)
    receiver.start()
    check_delivery(cluster, sender, source)
    assert receiver.run_command("wait", DATASET, "--version", "v1", "--timeout", "2s").returncode == int(is_written)


@requires_root
def test_write_during_the_receivers_own_is_found_without_inotify(cluster, receiver):
    faults = ["-e", "inject=inotify_add_watch:error=ENOSPC", "-e", "inject=pwrite64:delay_exit=200ms"]
    receiver.start(wrapper=[*STRACE_WRAPPER, "-e", "trace=inotify_add_watch,pwrite64", *faults])
    receiver.wait_until_ready()
    source = write_seeded_file(cluster.directory / "source/file", 300_000, "file")
    sender = cluster.start_send(source.parent, DATASET, "--version", "v1")

    def find_written_file():
        paths = get_dataset_directory(receiver).glob("logs/*/staging/file")
        return next((path for path in paths if any(path.read_bytes()[:16])), None)

    invert_first_byte(wait_until(find_written_file, "the receiver is writing the file"))
    check_delivery(cluster, sender, source.parent)


@requires_root
@pytest.mark.parametrize("fault", ["deleted", "damaged"])
def test_lost_partial_snapshot_closes_the_gate_until_it_is_restored(cluster, receiver, fault):
    cluster.start_receivers()
    source = cluster.directory / "source"
    for name in ("users", "daemon"):
        write_seeded_file(source / name / "file", 100, name)
        os.chown(source / name, 0, grp.getgrnam(name).gr_gid)
        (source / name).chmod(0o750)
    push_dataset(cluster, source, "--version", "v1")
    group_id = grp.getgrnam("users").gr_gid
    gate = [copy_binary(cluster), "wait", DATASET, "--version", "v1", "--data-dir", receiver.data_directory]
    (path,) = get_dataset_directory(receiver).glob(f"logs/*/snapshot.group-{group_id}")
    lose_snapshot = path.unlink if fault == "deleted" else lambda: invert_first_byte(path)

    lose_snapshot()
    assert run_as_user(cluster, *gate, "--timeout", "20s", group_id=group_id).returncode == 0
    assert path.read_bytes().startswith(b"TCR2")

    receiver.kill()
    lose_snapshot()
    invert_first_byte(get_version_directory(receiver, "v1") / "users/file")
    assert run_as_user(cluster, *gate, "--timeout", "0s", group_id=group_id).returncode == 1


@pytest.mark.parametrize("check", ["verify", "push", "rollback", "restart"])
def test_mapped_pages_do_not_hide_a_corrupt_disk(cluster, receiver, check):
    if tuple(map(int, os.uname().release.split(".")[:2])) < (6, 1):
        pytest.skip("statx reports buffered direct I/O since Linux 6.1")
    image_path = mount_data_disk(cluster, receiver, "ext4", 64 * MB, "data=journal")
    cluster.start_receivers()
    source = write_seeded_file(cluster.directory / "source/file", MB, "file")
    push_dataset(cluster, source.parent, "--version", "v1")
    assert receiver.run_command("verify", DATASET).returncode == 0
    path = get_version_directory(receiver, "v1") / "file"
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        assert mapping[:] == source.read_bytes()
        corrupt_image(image_path, source.read_bytes()[1000:1064])
        if check == "verify":
            assert receiver.run_command("verify", DATASET).returncode == 1
            return
        if check == "push":
            push_dataset(cluster, source.parent, "--version", "v2")
        elif check == "rollback":
            other_source = write_seeded_file(cluster.directory / "other/file", MB, "other")
            push_dataset(cluster, other_source.parent, "--version", "v2")
            start_operation(cluster, "rollback", "--version", "v1").wait_for_report()
        else:
            receiver.kill()
            cluster.start_receivers()
            wait_until(lambda: receiver.get_transfer(DATASET)["state"] == "complete", "v1 is re-verified")
    version = "v2" if check == "push" else "v1"
    with (get_version_directory(receiver, version) / "file").open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        assert file.read() == source.read_bytes()
    assert probe_gate(receiver, version) == 0


def test_wait_repeats_a_failed_rehash(cluster, receiver):
    image_path = mount_data_disk(cluster, receiver, "ext4", 64 * MB)
    cluster.start_receivers()
    path = write_seeded_file(cluster.directory / "source/file", MB, "file")
    push_dataset(cluster, path.parent, "--version", "v1")
    receiver.kill()
    boot_id_path = cluster.directory / "boot_id"
    boot_id_path.write_text(f"{uuid.uuid4()}\n")
    intact_bytes = path.read_bytes()[1000:1064]
    corrupt_image(image_path, intact_bytes)
    script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    command = ["unshare", "--mount", "sh", "-c", script, boot_id_path, get_binary_path(), "wait", DATASET]
    command += ["--version", "v1", "--data-dir", receiver.data_directory, "--timeout", "40s"]
    job = cluster.start_process("wait", command)
    wait_until(lambda: "has not passed a re-hash" in job.read_log(), "the first re-hash has failed")
    corrupt_image(image_path, bytes([intact_bytes[0] ^ 0xFF]) + intact_bytes[1:])  # Inverts the byte again.
    assert job.wait_for_exit(60) == 0
