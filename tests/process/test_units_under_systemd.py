"""The packaged units under a real systemd."""

import json
import re

import pytest

from systemd_support import boot_host
from tools.testbed.polling import wait_until
from tools.testbed.processes import REPOSITORY_ROOT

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


@pytest.mark.parametrize("dataset", ["hg-19", "hg-19+alt"])
def test_unit_pushes_dataset(host, dataset):
    host.write_file(f"/srv/treecast/{dataset}/file", "content")
    host.run_script(f"systemctl daemon-reload; systemctl start treecast-send@{dataset}")
    is_published = wait_for_push(host, dataset)
    assert is_published
    status = json.loads(host.run_script("treecast status --data-dir /var/lib/treecast --json"))
    assert status["counters"]["tcp_fallbacks"] == 0 and "TCP" not in str(status["warnings"])
    assert "modprobe@tcp_bbr.service" in host.run_script("systemctl show --property Wants treecast")


@pytest.mark.parametrize("has_outage", [False, True])
def test_unit_retries_until_its_source_is_mounted(host, has_outage):
    host.write_file("/srv/export/reference/file", "content")
    host.write_file("/etc/systemd/system/srv-treecast.mount", MOUNT_UNIT)
    host.run_script("systemctl daemon-reload")
    if has_outage:
        host.run_script("touch /run/server-is-down")
    host.run_script("systemctl start treecast-send@reference || true; rm -f /run/server-is-down")
    is_published = wait_for_push(host, "reference")
    assert is_published


@pytest.mark.parametrize("name", ["a-b", "a-b+c"])
def test_unit_streams_with_its_options(host, name):
    host.write_file(f"/etc/treecast/producers/{name}", "#!/bin/sh\necho content\n")
    host.write_file(f"/etc/treecast/stream-{name}.env", 'STREAM_OPTIONS="--events /var/log/treecast/events"\n')
    host.run_script(f"chmod +x /etc/treecast/producers/*; systemctl start treecast-stream@{name}")
    events_path = host.root_directory / "var/log/treecast/events"
    wait_until(lambda: events_path.exists() and '"published"' in events_path.read_text(), "the stream has ended")
    assert host.run_script(f"treecast tail {name} --data-dir /var/lib/treecast") == "content\n"


def test_documented_drop_in_retries_until_the_data_directory_is_mounted(host):
    text = (REPOSITORY_ROOT / "docs/deployment.md").read_text()
    drop_in = re.search(r"```ini\n([^`]*/data/treecast[^`]*)```", text)[1].replace("/data/treecast", "/srv/treecast")
    host.write_file("/etc/systemd/system/treecast.service.d/data.conf", drop_in)
    host.write_file("/srv/export/file", "content")
    host.write_file("/etc/systemd/system/srv-treecast.mount", MOUNT_UNIT)
    host.run_script("systemctl daemon-reload; touch /run/server-is-down; ! systemctl restart treecast")
    host.run_script("rm /run/server-is-down")
    wait_until(lambda: host.run_script("systemctl is-active treecast || true") == "active\n", "the receiver runs")
    assert host.run_script("cat /srv/treecast/file") == "content"
