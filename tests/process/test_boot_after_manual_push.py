"""A boot of the sender's host does not repeat a nightly push that the operator has finished and then rolled back."""

import tempfile
import time
from pathlib import Path

import pytest

from support import MB, skip_unless_mounting_is_allowed
from systemd_support import SET_UP_SCRIPT, boot_host, populate_root_directory
from test_nightly_schedule import boot_root_directory
from tools.testbed.datasets import write_seeded_file
from tools.testbed.polling import wait_until

UNIT_NAME = "treecast-send@reference"


def run_sender_command(host, arguments):
    host.run_script(
        "setpriv --reuid treecast-send --regid treecast-send --clear-groups "
        f"treecast {arguments} --dataset reference --config /etc/treecast/treecast.toml"
    )


def get_timer_state(host):
    return host.run_script(f"systemctl show --property SubState --value {UNIT_NAME}.timer").strip()


@pytest.mark.parametrize("has_manual_push", [False, True])
def test_boot_keeps_a_rollback_after_an_interrupted_nightly_push(tmp_path, has_manual_push):
    skip_unless_mounting_is_allowed()
    with tempfile.TemporaryDirectory(prefix="treecast-") as root_name:
        root_directory = Path(root_name)
        populate_root_directory(root_directory)
        write_seeded_file(root_directory / "srv/treecast/reference/file", MB, "nightly")
        write_seeded_file(root_directory / "srv/earlier/file", 1000, "earlier")
        config_path = root_directory / "etc/treecast/treecast.toml"
        config = config_path.read_text()
        dataset_directory = root_directory / "var/lib/treecast/datasets/reference"

        with boot_root_directory(root_directory, tmp_path / "boot-1.log") as host:
            host.run_script(SET_UP_SCRIPT)
            host.run_script("install -d -o treecast-send -m 700 /var/lib/treecast-send /var/log/treecast")
            run_sender_command(host, "send /srv/earlier --version earlier")
            config_path.write_text('max-rate = "100kbit"\n' + config)
            host.write_file("/etc/systemd/system/timers.target", "[Unit]\n")
            host.write_file("/etc/systemd/system/multi-user.target", "[Unit]\nWants=timers.target\n")
            host.run_script("mkdir -p /var/lib/systemd/timers")
            host.run_script(f"touch --date '2 days ago' /var/lib/systemd/timers/stamp-{UNIT_NAME}.timer")
            host.write_file("/etc/systemd/system/treecast-send@.service.d/retry.conf", "[Service]\nRestartSec=1h\n")
            host.run_script("systemctl daemon-reload")
            host.run_script(f"systemctl enable treecast {UNIT_NAME}.timer; systemctl start {UNIT_NAME}.timer")
            wait_until(lambda: list(dataset_directory.glob("logs/*/staging/file")), "the nightly push has begun")
            host.run_script(f"systemctl kill --signal KILL {UNIT_NAME}.service")
            wait_until(lambda: "auto-restart" in host.run_script(f"systemctl show {UNIT_NAME}"), "a retry is pending")
            config_path.write_text(config)
            if has_manual_push:
                run_sender_command(host, "send /srv/treecast/reference")  # Resumes the push with its label.
            run_sender_command(host, "rollback --version earlier")
        assert (dataset_directory / "current").resolve().name == "earlier"

        with boot_root_directory(root_directory, tmp_path / "boot-2.log") as host:
            host.run_script("systemctl start treecast")
            wait_until(lambda: get_timer_state(host) == "waiting", "the timer waits for the next night", 60)
            assert (dataset_directory / "current").resolve().name == "earlier"


@pytest.mark.parametrize("is_shutdown", [False, True])
def test_stopped_push_is_due_at_boot_only_after_a_shutdown(tmp_path, is_shutdown):
    with boot_host(tmp_path) as host:
        write_seeded_file(host.root_directory / "srv/treecast/reference/file", MB, "nightly")
        config_path = host.root_directory / "etc/treecast/treecast.toml"
        config_path.write_text('max-rate = "100kbit"\n' + config_path.read_text())
        # Services conflict with this target. It stops them, but leaves systemd running.
        host.write_file("/etc/systemd/system/shutdown.target", "[Unit]\nDefaultDependencies=no\n")
        stamp_path = f"/var/lib/systemd/timers/stamp-{UNIT_NAME}.timer"
        host.write_file(stamp_path, "")
        host.run_script(f"systemctl daemon-reload; systemctl start {UNIT_NAME}")
        dataset_directory = host.root_directory / "var/lib/treecast/datasets/reference"
        wait_until(lambda: list(dataset_directory.glob("logs/*/staging/file")), "the push has begun")

        host.run_script("systemctl start shutdown.target" if is_shutdown else f"systemctl stop {UNIT_NAME}")

        stamp_age_s = time.time() - int(host.run_script(f"stat --format %Y {stamp_path}"))
        assert (stamp_age_s > 24 * 3600) == is_shutdown
