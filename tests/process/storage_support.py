"""Steps that the tests of published versions share."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from installation import JOB_USER_ID, SERVICE_USER_ID, build_user_wrapper, transfer_ownership
from support import MB, get_dataset_directory, skip_unless_mounting_is_allowed

from tools.testbed.loop_disk import mount_loop_disk
from tools.testbed.processes import get_binary_path

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="running as another user requires root")


def get_version_directory(receiver, version):
    return get_dataset_directory(receiver) / "versions" / version


def mount_data_disk(cluster, receiver, file_system, size_bytes=320 * MB, mount_options="defaults", format_options=()):
    """Returns the path of the disk's image."""
    skip_unless_mounting_is_allowed()
    if not os.path.exists("/dev/loop-control") or not os.path.exists(f"/sys/fs/{file_system}"):
        pytest.skip(f"the kernel lacks loop devices or {file_system}")
    image_path = cluster.directory / f"{receiver.name}.image"
    disk = mount_loop_disk(receiver.data_directory, image_path, file_system, size_bytes, mount_options, format_options)
    cluster.resources.enter_context(disk)
    return image_path


class DiskCounters:
    """Those of the block device that holds `directory`, since this object's creation."""

    SECTOR_SIZE = 512

    def __init__(self, directory):
        device = directory.stat().st_dev
        self.path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        self.initial_values = self.path.read_text().split()

    def get_increase(self, field_index):
        return int(self.path.read_text().split()[field_index]) - int(self.initial_values[field_index])

    def count_read_requests(self):
        return self.get_increase(0)

    def count_read_bytes(self):
        return self.get_increase(2) * self.SECTOR_SIZE


def build_bind_wrapper(cluster, path, text):
    """Returns a command that execs its arguments in a mount namespace in which the file `path` holds `text`."""
    replacement_path = cluster.directory / Path(path).name
    replacement_path.write_text(text)
    return ["unshare", "--mount", "sh", "-c", f'mount --bind "$0" {path} && exec "$@"', replacement_path]


def copy_binary(cluster):
    """Returns a copy of treecast that every user can run."""
    cluster.directory.chmod(0o755)
    path = cluster.directory / "treecast"
    return path if path.exists() else shutil.copy(get_binary_path(), path)


def run_as_user(cluster, *command, user_id=JOB_USER_ID, group_id=None):
    cluster.directory.chmod(0o755)
    words = [*build_user_wrapper(cluster.directory, user_id, group_id), *command]
    return subprocess.run(list(map(str, words)), capture_output=True, timeout=60)


def start_as_service_user(cluster, receiver, *options):
    """Starts `receiver` without the capabilities that override permissions."""
    replace_binary = ["sh", "-c", 'shift; exec "$0" "$@"', copy_binary(cluster)]
    if not receiver.processes:
        transfer_ownership(cluster.directory)
    receiver.start(*options, wrapper=[*build_user_wrapper(cluster.directory, SERVICE_USER_ID), *replace_binary])
    receiver.wait_until_ready()
