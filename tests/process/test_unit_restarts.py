"""The packaged units do not restart a run that was cancelled or superseded."""

import re

import pytest

from decision_support import list_current_labels
from monitor_support import start_version
from stream_support import STREAM_NAME, wait_for_offset
from support import DATASET, start_operation, start_slow_push
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import REPOSITORY_ROOT


def read_unit(kind):
    """Returns the unit's options that select exit codes, and the exit code after which it does not restart."""
    unit = (REPOSITORY_ROOT / f"packaging/systemd/treecast-{kind}@.service").read_text().replace("\\\n", " ")
    options = re.findall(r"--[\w-]*exit-code=\d+", re.search("^ExecStart=.*", unit, re.M)[0])
    return options, int(re.search(r"^RestartPreventExitStatus=(\d+)", unit, re.M)[1])


@pytest.mark.parametrize("trigger", ["cancel", "rollback", "interrupt"])
def test_push_is_restarted_only_after_a_temporary_failure(cluster, trigger):
    options, permanent_exit_code = read_unit("send")
    start_version(cluster, 1).wait_for_report()
    sender, _ = start_slow_push(cluster, 30, "--max-rate", "2mbit", "--version", "v2", *options, seed=2)
    if trigger == "cancel":
        run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).check_returncode()
    elif trigger == "rollback":
        start_operation(cluster, "rollback", "--version", "v1", state_name="other-state").wait_for_report()
    else:
        sender.terminate()
    assert sender.wait_for_exit(60) == (1 if trigger == "interrupt" else permanent_exit_code)


@pytest.mark.parametrize("trigger", ["cancel", "take-over"])
def test_cancelled_or_superseded_stream_is_not_restarted(cluster, trigger):
    options, permanent_exit_code = read_unit("stream")
    sender, sender_input = cluster.start_stream(STREAM_NAME, *options)
    sender_input.write(b"record")
    for receiver in cluster.receivers:
        wait_for_offset(receiver, 6)
    wait_until(lambda: sender.get_status().get("confirmed_offset") == 6, "the record is confirmed")
    if trigger == "cancel":
        run_treecast("cancel", STREAM_NAME, "--stream", "--state-dir", sender.state_directory).check_returncode()
    else:
        arguments = ["stream", STREAM_NAME, "--take-over", "--input-offset", "spooled", "--", "echo"]
        cluster.start_sender(STREAM_NAME, arguments, state_directory=cluster.directory / "other").wait_for_report()
    assert sender.wait_for_exit(60) == permanent_exit_code, sender.read_log()


@pytest.mark.parametrize("rollback_state_name", [None, "state", "other-state"])
def test_restarted_push_does_not_undo_a_later_rollback(cluster, rollback_state_name):
    unit_options, permanent_exit_code = read_unit("send")
    start_version(cluster, 1).wait_for_report()
    options = ("--version", "v2", *unit_options)
    sender, source = start_slow_push(cluster, 10, *options, seed=2)
    sender.kill()  # Like a sender that is cut off, it never hears of the rollback.
    if rollback_state_name:
        start_operation(cluster, "rollback", "--version", "v1", state_name=rollback_state_name).wait_for_report()
        assert cluster.start_send(source, DATASET, *options).wait_for_exit(60) == permanent_exit_code
        assert list_current_labels(cluster.receivers) == ["v1"] * len(cluster.receivers)

    cluster.start_send(source, DATASET, *options).wait_for_report()
