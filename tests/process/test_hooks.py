"""The order of --on-complete hooks, their reruns, and the reporting of their failures."""

import os
import signal

import pytest

from operations_support import read_metric, reserve_address
from support import DATASET, generate_source, push_dataset
from tools.testbed.polling import wait_until

# Blocks while the file block-VERSION exists, and exits with 7 if fail-VERSION exists.
HOOK_SCRIPT = """#!/bin/sh
cd "$(dirname "$0")"
echo $$ >pid
echo "start $TREECAST_VERSION" >>log
while [ -e "block-$TREECAST_VERSION" ]; do sleep 0.05; done
echo "end $TREECAST_VERSION" >>log
[ ! -e "fail-$TREECAST_VERSION" ] || exit 7
"""


class HookedReceiver:
    def __init__(self, cluster):
        self.cluster, self.receiver = cluster, cluster.receivers[0]
        self.metrics_address = reserve_address(cluster)
        self.directory = cluster.directory / "hook"
        self.directory.mkdir()
        (self.directory / "log").touch()
        (self.directory / "hook.sh").write_text(HOOK_SCRIPT)
        (self.directory / "hook.sh").chmod(0o755)

    def start(self, command_template="{}; exit"):
        command = command_template.format(self.directory / "hook.sh")
        self.receiver.start("--on-complete", command, "--metrics", self.metrics_address)
        self.receiver.wait_until_ready()

    def push_version(self, number):
        push_dataset(self.cluster, generate_source(self.cluster, seed=number), "--version", f"v{number}")

    def start_blocked_hook(self):
        (self.directory / "block-v1").touch()
        self.push_version(1)
        self.wait_for_log("start v1")

    def unblock_hook(self):
        (self.directory / "block-v1").unlink()

    def kill_hook(self):
        os.kill(int((self.directory / "pid").read_text()), signal.SIGKILL)
        wait_until(lambda: "the --on-complete hook" in self.receiver.process.read_log(), "the hook is reaped")
        self.unblock_hook()

    def read_log(self):
        return (self.directory / "log").read_text().splitlines()

    def wait_for_log(self, *last_lines):
        wait_until(lambda: tuple(self.read_log()[-len(last_lines):]) == last_lines, f"the log ends with {last_lines}")

    def wait_for_status(self, text):
        wait_until(lambda: text in self.receiver.run_command("status").stdout, f"status shows {text!r}")

    def read_failure_count(self):
        return read_metric(self.metrics_address, "failed_hooks")


@pytest.fixture
def host(create_cluster):
    return HookedReceiver(create_cluster(1))


def test_killed_hook_never_runs_after_the_hook_of_a_later_version(host):
    host.start("exec {}")
    host.start_blocked_hook()
    host.kill_hook()
    host.push_version(2)
    host.wait_for_log("end v2")
    host.receiver.process.terminate()
    host.start("exec {}")
    host.push_version(3)
    host.wait_for_log("end v3")
    versions = [line.split()[1] for line in host.read_log()]
    assert versions == sorted(versions)


def test_hook_that_outlives_the_receiver_delays_the_next_hook(host):
    host.start()
    host.start_blocked_hook()
    host.receiver.kill()
    host.start()
    host.push_version(2)
    assert host.read_log() == ["start v1"]
    host.wait_for_status("its remaining processes still lock")
    host.unblock_hook()
    host.wait_for_log("start v1", "end v1", "start v2", "end v2")


def test_rollback_to_the_version_whose_hook_is_running_runs_that_hook_last(host):
    host.start()
    host.start_blocked_hook()
    host.push_version(2)
    host.cluster.start_sender(DATASET, ["rollback", "--dataset", DATASET, "--version", "v1"]).wait_for_report()
    host.unblock_hook()
    host.wait_for_log("start v1", "end v1", "start v2", "end v2", "start v1", "end v1")


def test_daemon_of_a_completed_hook_does_not_delay_the_next_hook(host):
    host.start(f"setsid --fork sh -c 'while [ -e {host.directory} ]; do sleep 0.1; done'; {{}}")
    host.push_version(1)
    host.push_version(2)
    host.wait_for_log("start v1", "end v1", "start v2", "end v2")


def test_command_killed_below_the_shell_is_reported_and_runs_again(host):
    host.start()
    host.start_blocked_hook()
    host.kill_hook()
    host.wait_for_status("version v1 was killed by signal 9")
    host.wait_for_log("start v1", "start v1", "end v1")
    wait_until(lambda: host.receiver.get_status()["failed_hooks"] == [], "the failure is cleared")


def test_failed_hook_is_reported_across_restarts_until_one_succeeds(host):
    (host.directory / "fail-v1").touch()
    host.start()
    host.push_version(1)
    host.wait_for_status("version v1 exited with code 7")
    host.receiver.process.terminate()
    expected = [{"dataset": DATASET, "version": "v1", "detail": "exited with code 7", "will_rerun": False}]
    assert host.receiver.read_stored_status()["failed_hooks"] == expected

    host.start()
    wait_until(lambda: host.receiver.get_status()["failed_hooks"] == expected, "the failure is loaded")
    assert host.read_failure_count() == 1
    host.push_version(2)
    host.wait_for_log("end v2")
    assert host.read_log() == ["start v1", "end v1", "start v2", "end v2"]
    wait_until(lambda: host.receiver.get_status()["failed_hooks"] == [], "the failure is cleared")
    assert host.read_failure_count() == 0
