"""Every night has a push, also across a change to daylight saving time and a reboot of the sender."""

import contextlib
import datetime
import os
import re
import subprocess
import tempfile
from pathlib import Path

import pytest

from support import MB, skip_unless_mounting_is_allowed
from systemd_support import (
    PACKAGING_DIRECTORY,
    SET_UP_SCRIPT,
    SystemdHost,
    boot_host,
    create_cgroup,
    populate_root_directory,
)
from tools.testbed.datasets import write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.processes import Process


@pytest.mark.parametrize("time_zone", ["UTC", "America/New_York", "Europe/Berlin", "Australia/Sydney"])
def test_timer_elapses_on_every_day(time_zone):
    if not Path("/usr/share/zoneinfo", time_zone).exists():
        pytest.skip("the test requires tzdata")
    timer = (PACKAGING_DIRECTORY / "systemd/treecast-send@.timer").read_text()
    command = ["systemd-analyze", "calendar", "--base-time=2026-12-31 23:59:59", "--iterations=400"]
    command += re.findall("^OnCalendar=(.+)", timer, re.M)
    output = subprocess.check_output(command, text=True, env=os.environ | {"TZ": time_zone})
    start_days = set(re.findall(r"(?:Next elapse|Iter\S* #\d+): \w+ 2027-(\d+-\d+)", output))
    assert len(start_days) == 365


def test_adjacent_timer_entries_start_a_single_push(tmp_path):
    with boot_host(tmp_path) as host:
        host.write_file("/srv/treecast/reference/file", "content")
        start_time = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=5)
        drop_in = f"[Timer]\nAccuracySec=1us\nOnCalendar=\nOnCalendar={start_time:%T} UTC\n"
        drop_in += f"OnCalendar={start_time - datetime.timedelta(seconds=1):%T}.999999 UTC\nPersistent=yes\n"
        host.write_file("/etc/systemd/system/treecast-send@.timer.d/time.conf", drop_in)
        counter = "[Service]\nExecStartPre=+sh -c 'echo start >>/run/starts'\n"
        host.write_file("/etc/systemd/system/treecast-send@.service.d/count.conf", counter)
        stamp_path = "/var/lib/systemd/timers/stamp-treecast-send@reference.timer"
        # The stamp makes a start that was delayed by a loaded machine count as missed.
        host.run_script(f"mkdir -p $(dirname {stamp_path}); touch --date '1 hour ago' {stamp_path}")
        host.run_script("systemctl daemon-reload; systemctl start treecast-send@reference.timer")
        current_path = host.root_directory / "var/lib/treecast/datasets/reference/current"
        wait_until(current_path.exists, "the push is published")
        command = "systemctl show --property SubState --value treecast-send@reference.timer"
        wait_until(lambda: host.run_script(command) == "waiting\n", "the timer waits for the next night")
        # A restart reads the stamp, as a boot does.
        host.run_script("systemctl restart treecast-send@reference.timer")
        wait_until(lambda: host.run_script(command) == "waiting\n", "the timer waits again")
        next_time = host.run_script(command.replace("SubState", "NextElapseUSecRealtime"))
        assert f"{start_time + datetime.timedelta(days=1):%F}" in next_time
        assert host.run_script("cat /run/starts") == "start\n"


@contextlib.contextmanager
def boot_root_directory(root_directory, log_path):
    """Yields a SystemdHost on `root_directory`. Leaving the context kills all of its processes, as a crash does."""
    for name in "bin", "sbin", "lib", "lib64":
        (root_directory / name).unlink(missing_ok=True)  # boot_systemd.sh creates them.
    with create_cgroup() as cgroup_directory:
        command = ["sh", "-c", 'echo $$ >"$0/cgroup.procs" && exec "$@"', cgroup_directory]
        command += ["unshare", "--pid", "--mount", "--net", "--uts", "--ipc", "--cgroup", "--kill-child"]
        command += [Path(__file__).with_name("boot_systemd.sh"), root_directory, cgroup_directory]
        process = Process(command, log_path)
        try:
            yield SystemdHost(root_directory, process)
        finally:
            process.kill()


@pytest.mark.parametrize(
    "crash_time", ["before-start", "during-push"]
)
def test_nightly_push_is_delivered_after_a_reboot_of_the_sender(tmp_path, crash_time):
    skip_unless_mounting_is_allowed()
    with tempfile.TemporaryDirectory(prefix="treecast-") as root_name:
        root_directory = Path(root_name)
        populate_root_directory(root_directory)
        write_seeded_file(root_directory / "srv/treecast/reference/file", MB, "file")
        config_path = root_directory / "etc/treecast/treecast.toml"
        config = config_path.read_text()
        dataset_directory = root_directory / "var/lib/treecast/datasets/reference"

        with boot_root_directory(root_directory, tmp_path / "boot-1.log") as host:
            host.run_script(SET_UP_SCRIPT)
            config_path.write_text('max-rate = "100kbit"\n' + config)
            host.write_file("/etc/systemd/system/timers.target", "[Unit]\n")
            host.write_file("/etc/systemd/system/multi-user.target", "[Unit]\nWants=timers.target\n")
            start_time = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=4)
            drop_in = f"[Timer]\nOnCalendar=\nOnCalendar={start_time:%T} UTC\nAccuracySec=1s\n"
            host.write_file("/etc/systemd/system/treecast-send@.timer.d/time.conf", drop_in)
            host.run_script("mkdir -p /var/lib/systemd/timers")
            host.run_script("touch --date '1 hour ago' /var/lib/systemd/timers/stamp-treecast-send@reference.timer")
            host.run_script("systemctl enable treecast treecast-send@reference.timer")
            if crash_time == "during-push":
                host.run_script("systemctl start treecast-send@reference.timer")
                wait_until(lambda: list(dataset_directory.glob("logs/*/staging/file")), "the push has begun")
        assert not (dataset_directory / "current").exists()
        config_path.write_text(config)
        wait_until(lambda: datetime.datetime.now(datetime.UTC) > start_time, "the timer's time has passed")

        with boot_root_directory(root_directory, tmp_path / "boot-2.log") as host:
            host.run_script("systemctl start treecast; systemctl is-active treecast-send@reference.timer")
            with contextlib.suppress(TimeoutError):
                wait_until((dataset_directory / "current").exists, "the push is published", 60)
            assert (dataset_directory / "current").exists(), (root_directory / "var/log/units.log").read_text()
