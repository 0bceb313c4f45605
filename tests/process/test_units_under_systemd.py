"""treecast-send@.service under a real systemd."""

import pytest

from known_bugs import expect_bug, mark_open_bug
from systemd_support import boot_host
from tools.testbed.polling import wait_until

# Like the mount of an unreachable file server, this one fails while /run/server-is-down exists.
MOUNT_UNIT = """
[Unit]
AssertPathExists=!/run/server-is-down

[Mount]
What=/srv/export
Where=/srv/treecast
Options=bind
"""


@pytest.fixture
def host(tmp_path):
    with boot_host(tmp_path) as host:
        host.write_file("/etc/systemd/system/treecast-send@.service.d/retry.conf", "[Service]\nRestartSec=2s\n")
        yield host


def wait_for_push(host, dataset):
    """Waits until the unit neither runs nor has a restart pending, and returns whether `dataset` is published."""
    unit = f"treecast-send@{dataset}"
    command = f"systemctl show --property ActiveState,Job '{unit}'"
    final_states = {"ActiveState=inactive", "ActiveState=failed", "Job="}
    wait_until(lambda: set(host.run_script(command).split()) <= final_states, f"{unit} has ended")
    return (host.root_directory / "var/lib/treecast/datasets" / dataset / "current/file").exists()


@pytest.mark.parametrize("dataset", ["hg-19", pytest.param("hg19+alt", marks=mark_open_bug("unit-refuses-plus-sign"))])
def test_unit_pushes_dataset(host, dataset):
    host.write_file(f"/srv/treecast/{dataset}/file", "content")
    host.run_script(f"systemctl daemon-reload; systemctl start treecast-send@{dataset}")
    is_published = wait_for_push(host, dataset)
    with expect_bug():
        assert is_published


@pytest.mark.parametrize("has_outage", [False, pytest.param(True, marks=mark_open_bug("failed-mount-skips-push"))])
def test_unit_retries_until_its_source_is_mounted(host, has_outage):
    host.write_file("/srv/export/reference/file", "content")
    host.write_file("/etc/systemd/system/srv-treecast.mount", MOUNT_UNIT)
    host.run_script("systemctl daemon-reload")
    if has_outage:
        host.run_script("touch /run/server-is-down")
    host.run_script("systemctl start treecast-send@reference || true; rm -f /run/server-is-down")
    is_published = wait_for_push(host, "reference")
    with expect_bug():
        assert is_published
