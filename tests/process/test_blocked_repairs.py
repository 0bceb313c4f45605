"""Neither a failed command nor a job keeps a receiver from checking and restoring a version."""

import shutil

import pytest
from storage_support import (
    copy_binary,
    get_version_directory,
    mount_data_disk,
    requires_root,
    run_as_user,
    start_as_service_user,
)
from support import DATASET, MB, generate_source, probe_gate, push_dataset, start_operation

from tools.testbed.datasets import write_seeded_file
from tools.testbed.loop_disk import corrupt_image
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

REPAIR_TIMEOUT_S = 15


def check_gate_opens(receiver, version):
    result = receiver.run_command("wait", DATASET, "--version", version, "--timeout", f"{REPAIR_TIMEOUT_S}s")
    assert result.returncode == 0, result.stderr


def fail_return_to_v1(cluster, source, command):
    """Delivers `source` as v1, then v2, and lets `command` for v1 fail because only the first receiver is running."""
    receiver, *others = cluster.receivers
    cluster.start_receivers()
    push_dataset(cluster, source, "--version", "v1")
    push_dataset(cluster, generate_source(cluster), "--version", "v2")
    for other in others:
        other.kill()
    sender = start_operation(cluster, command, *([source] if command == "send" else []), "--version", "v1")
    wait_until(lambda: receiver.get_transfer(DATASET, "v1").get("durable_offset") == MB, "the receiver has verified v1")
    sender.terminate()
    for other in others:
        other.start()


@requires_root
@pytest.mark.parametrize("command", ["rollback", "send"])
def test_verify_without_write_access_closes_the_version_of_a_failed_command(create_cluster, command):
    cluster = create_cluster(3, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    image_path = mount_data_disk(cluster, receiver, "ext4", 64 * MB)
    path = write_seeded_file(cluster.directory / "source/file", MB, "file")
    fail_return_to_v1(cluster, path.parent, command)
    corrupt_image(image_path, path.read_bytes()[1000:1064])
    arguments = [copy_binary(cluster), "verify", DATASET, "--version", "v1", "--data-dir", receiver.data_directory]
    assert b"differs from the signed digests" in run_as_user(cluster, *arguments).stdout

    def is_closed_or_repaired():
        return probe_gate(receiver, "v1") != 0 or run_as_user(cluster, *arguments).returncode == 0

    try:
        wait_until(is_closed_or_repaired, "v1 is closed or repaired", timeout_s=REPAIR_TIMEOUT_S)
    except TimeoutError as error:
        raise AssertionError(error) from error


@pytest.mark.parametrize("command", ["rollback", "send"])
def test_extra_file_is_removed_from_the_version_of_a_failed_command(create_cluster, command):
    cluster = create_cluster(3, data_path=DataPath.LOOPBACK)
    fail_return_to_v1(cluster, write_seeded_file(cluster.directory / "source/file", MB, "file").parent, command)
    (get_version_directory(cluster.receivers[0], "v1") / "extra").touch()
    check_gate_opens(cluster.receivers[0], "v1")


def test_version_is_repaired_while_a_job_runs_one_of_its_programs(start_cluster):
    cluster = start_cluster(3, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    source = write_seeded_file(cluster.directory / "source/file", MB, "file").parent
    with open(shutil.copy(shutil.which("sleep"), source), "ab") as program:
        program.write(b"\0")  # Most ELF files end with a zero byte.
    push_dataset(cluster, source, "--version", "v1")
    directory = get_version_directory(receiver, "v1")
    cluster.start_process("job", [directory / "sleep", "300"])
    directory.chmod(0o755)
    (directory / "file").unlink()
    receiver.run_command("verify", DATASET)
    check_gate_opens(receiver, "v1")


@requires_root
def test_earlier_version_with_a_directory_of_root_is_restored(create_cluster):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    start_as_service_user(cluster, receiver)
    for seed in (1, 2):
        push_dataset(cluster, generate_source(cluster, seed=seed), "--version", f"v{seed}")
    write_seeded_file(get_version_directory(receiver, "v1") / "__pycache__/module.pyc", 10, "module")
    check_gate_opens(receiver, "v1")
