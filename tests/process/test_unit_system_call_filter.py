"""The receiver's unit allows the system calls with which it detects mapped pages on ext4 with data=journal."""

import mmap
import os

import pytest

from support import MB
from systemd_support import boot_host
from tools.testbed.datasets import write_seeded_file
from tools.testbed.loop_disk import corrupt_image, mount_loop_disk

SENDER_COMMAND = "setpriv --reuid treecast-send --regid treecast-send --clear-groups treecast"
SENDER_OPTIONS = "--dataset reference --config /etc/treecast/treecast.toml"

pytestmark = pytest.mark.parametrize("has_filter", [False, True])


@pytest.fixture
def host(tmp_path, has_filter):
    """Has the version v1 of /srv/reference in a data directory on the image tmp_path/disk.image."""
    if tuple(map(int, os.uname().release.split(".")[:2])) < (6, 1) or not os.path.exists("/dev/loop-control"):
        pytest.skip("the test requires Linux 6.1 and loop devices")
    with boot_host(tmp_path) as host:
        with mount_loop_disk(tmp_path / "disk", tmp_path / "disk.image", "ext4", 64 * MB, "data=journal") as device:
            if not has_filter:
                host.write_file("/etc/systemd/system/treecast.service.d/filter.conf", "[Service]\nSystemCallFilter=\n")
            write_seeded_file(host.root_directory / "srv/reference/file", MB, "file")
            device_number = device.stat().st_rdev
            host.run_script(f"""
                systemctl stop treecast
                mknod /dev/disk b {os.major(device_number)} {os.minor(device_number)}
                mount -o data=journal /dev/disk /var/lib/treecast
                systemctl daemon-reload
                systemctl start treecast
                install --directory --owner treecast-send /var/lib/treecast-send
                {SENDER_COMMAND} send /srv/reference --version v1 {SENDER_OPTIONS}""")
            yield host


def test_unchanged_file_is_linked(host):
    host.run_script(f"{SENDER_COMMAND} send /srv/reference --version v2 {SENDER_OPTIONS}")
    link_count = host.run_script("stat --format %h /var/lib/treecast/datasets/reference/versions/v2/file")
    assert link_count == "2\n"


def test_rollback_does_not_confirm_mapped_pages_of_a_corrupt_disk(host, tmp_path):
    host.write_file("/srv/other/file", "other")
    host.run_script(f"{SENDER_COMMAND} send /srv/other --version v2 {SENDER_OPTIONS}")
    content = (host.root_directory / "srv/reference/file").read_bytes()
    path = tmp_path / "disk/datasets/reference/versions/v1/file"
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        assert mapping[:] == content
        corrupt_image(tmp_path / "disk.image", content[1000:1064])
        host.run_script(f"{SENDER_COMMAND} rollback --version v1 {SENDER_OPTIONS}")
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        is_intact = file.read() == content
    assert is_intact
