"""Every night has a push, also across a change to daylight saving time and a reboot of the sender."""

import contextlib
import datetime
import os
import re
import subprocess
import tempfile
from pathlib import Path

import pytest

from known_bugs import expect_bug, mark_open_bug
from support import MB, skip_unless_mounting_is_allowed
from systemd_support import (
    PACKAGING_DIRECTORY,
    SET_UP_SCRIPT,
    SystemdHost,
    create_cgroup,
    populate_root_directory,
)
from tools.testbed.datasets import write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.processes import Process

SKIPS_NIGHT = mark_open_bug("daylight-saving-time-skips-push")


@pytest.mark.parametrize(
    "time_zone",
    ["UTC", *(pytest.param(name, marks=SKIPS_NIGHT) for name in ("America/New_York", "Europe/Berlin"))],
)
def test_timer_elapses_on_every_day(time_zone):
    if not Path("/usr/share/zoneinfo", time_zone).exists():
        pytest.skip("the test requires tzdata")
    timer = (PACKAGING_DIRECTORY / "systemd/treecast-send@.timer").read_text()
    command = ["systemd-analyze", "calendar", "--base-time=2027-02-28 23:59:59", "--iterations=100"]
    command += re.findall("^OnCalendar=(.+)", timer, re.M)
    output = subprocess.check_output(command, text=True, env=os.environ | {"TZ": time_zone})
    start_days = {int(day) for day in re.findall(r"(?:Next elapse|Iter\S* #\d+): \w+ 2027-03-(\d+)", output)}
    assert len(start_days) >= 30, output
    with expect_bug():
        assert sorted(start_days) == list(range(1, 32))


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
    "crash_time", ["before-start", pytest.param("during-push", marks=mark_open_bug("reboot-abandons-nightly-push"))]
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
            timeout_s = 10 if crash_time == "during-push" else 60
            with contextlib.suppress(TimeoutError):
                wait_until((dataset_directory / "current").exists, "the push is published", timeout_s)
            with expect_bug():
                assert (dataset_directory / "current").exists(), (root_directory / "var/log/units.log").read_text()
