"""Neither a hung-up terminal nor a take-over with a small roster loses a stream's bytes."""

import os
import shlex
import subprocess

import pytest

from stream_support import STREAM_NAME, run_tail, wait_for_offset
from test_desired_state import kill_receivers
from test_stream_take_over import start_take_over, write_and_wait
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.spec import DataPath


@pytest.mark.parametrize("trap", ["", "trap 'sleep 1; exit' HUP; "])
def test_hung_up_terminal_leaves_the_stream_resumable(start_cluster, trap):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    report_path, state_directory = cluster.directory / "report.json", cluster.directory / "terminal-state"
    arguments = [get_binary_path(), "stream", STREAM_NAME, "--roster", cluster.roster_path, "--report", report_path]
    arguments += ["--key", cluster.key_directory / "sender.key", "--state-dir", state_directory]
    pipeline = f"({trap}printf ab; sleep 60 & wait) | {shlex.join(map(str, arguments))}"
    command = ["env", "--default-signal=HUP", "setsid", "--ctty", "sh", "-c", pipeline]  # Also under nohup.
    controller, terminal = os.openpty()
    with open(controller, "rb"), open(terminal, "rb") as terminal_file:
        shell = subprocess.Popen(command, stdin=terminal_file)
        wait_for_offset(cluster.receivers[0], 2)

    shell.wait(30)
    wait_until(report_path.exists, "the sender has stopped")
    assert "interrupted" in report_path.read_text()
    subprocess.run(["flock", state_directory / "streams" / STREAM_NAME / "lock", "true"], check=True, timeout=30)
    resumption = ["stream", STREAM_NAME, "--input-offset", 2]
    input_path = cluster.directory / "rest"
    input_path.write_text("cd")
    cluster.start_sender(STREAM_NAME, resumption, input_path.open(), state_directory).wait_for_report()
    assert run_tail(cluster, cluster.receivers[0])[:2] == (0, b"abcd")


def test_take_over_counts_its_majority_in_the_roster_of_the_stream(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    behind, *holders = cluster.receivers
    old_sender, sender_input = cluster.start_stream(STREAM_NAME)
    write_and_wait(sender_input, b"AAAA", cluster.receivers, 4)
    behind.kill()
    run_treecast("eject", STREAM_NAME, behind.name, "--stream", "--state-dir", old_sender.state_directory)
    write_and_wait(sender_input, b"BBBB", holders, 8)
    for process in (old_sender, *holders):
        process.kill()
    cluster.start_receivers([behind])
    cluster.write_roster([behind])

    sender, sender_input = start_take_over(cluster, "--input-offset", 4, "--eject-after", "3s")
    sender_input.write(b"XXXX")
    sender_input.close()
    assert sender.wait_for_exit(30) == 1 and "previous roster, 1 of 3" in sender.read_log()

    cluster.start_receivers(holders)
    sender, sender_input = start_take_over(cluster, "--input-offset", 4)
    sender_input.write(b"XXXX")
    assert "the input differs" in sender.wait_for_report(1, timeout_s=60)["error"]
    sender, sender_input = start_take_over(cluster, "--input-offset", 8)
    sender_input.close()
    sender.wait_for_report(timeout_s=60)
    assert run_tail(cluster, behind)[:2] == (0, b"AAAABBBB")


@pytest.mark.parametrize("options", [("--input-offset", 4), ("--end",)])
def test_resumption_with_a_minority_roster_needs_force_roster(start_cluster, options):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    sender, sender_input = cluster.start_stream(STREAM_NAME)
    write_and_wait(sender_input, b"abcd", cluster.receivers, 4)
    wait_until(lambda: sender.get_status().get("confirmed_offset") == 4, "the bytes are confirmed")
    sender.terminate()
    kill_receivers(cluster.receivers[:3])
    cluster.write_roster(cluster.receivers[3:])

    sender, sender_input = cluster.start_stream(STREAM_NAME, *options, "--deadline", "3s")
    sender_input.close()

    assert sender.wait_for_exit() == 1 and "--force-roster" in sender.read_log()
    sender, _ = cluster.start_stream(STREAM_NAME, "--end", "--force-roster")
    assert sender.wait_for_report()["forced_roster"]
    assert run_tail(cluster, cluster.receivers[4])[:2] == (0, b"abcd")


def test_refused_resumption_does_not_change_the_roster_that_a_take_over_fences(start_cluster):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    holders, absent_receivers = cluster.receivers[:3], cluster.receivers[3:]
    sender, sender_input = cluster.start_stream(STREAM_NAME)
    size = 3_000_000
    write_and_wait(sender_input, b"A" * size, cluster.receivers, size)
    kill_receivers(absent_receivers)
    for receiver in absent_receivers:
        arguments = ["eject", STREAM_NAME, receiver.name, "--stream", "--state-dir", sender.state_directory]
        run_treecast(*arguments).check_returncode()
    write_and_wait(sender_input, b"BBBB", holders, size + 4)
    wait_until(lambda: sender.get_status().get("confirmed_offset") == size + 4, "the bytes are confirmed")
    sender.terminate()
    kill_receivers(holders)
    cluster.start_receivers(absent_receivers)
    cluster.write_roster(absent_receivers)
    sender, _ = cluster.start_stream(STREAM_NAME, "--input-offset", size + 4, "--deadline", "3s")
    assert sender.wait_for_exit() == 1 and "--force-roster" in sender.read_log()
    cluster.start_receivers(holders)
    cluster.write_roster(cluster.receivers)

    start_take_over(cluster, "--end")[0].wait_for_report()

    assert run_tail(cluster, absent_receivers[0])[:2] == (0, b"A" * size + b"BBBB")
