"""SIGTERM and --deadline also end a sender without state while it asks the members for their data."""

import contextlib
import signal

import pytest

from decision_support import push_versions
from stream_support import STREAM_NAME
from support import DATASET, MB, generate_source, push_dataset, start_operation
from tools.testbed.polling import wait_until


def wait_for_optional_exit(sender, timeout_s):
    """Returns the exit code, or None if `sender` still runs after `timeout_s`."""
    with contextlib.suppress(TimeoutError):
        return sender.wait_for_exit(timeout_s)
    return None


@pytest.mark.parametrize("trigger", ["signal", "deadline"])
@pytest.mark.parametrize("label", ["v2", "v1"])
def test_send_ends_while_it_copies_frame_headers(cluster, trigger, label):
    source = generate_source(cluster, 20 * MB)
    push_dataset(cluster, source, "--version", "v1")
    options = ["--version", label, "--max-rate", "10kbit", *(["--deadline", "2s"] if trigger == "deadline" else [])]
    sender = start_operation(cluster, "send", source, *options, state_name="new-state")
    if trigger == "signal":
        wait_until(lambda: "bytes of frame headers" in sender.read_log(), "the sender copies frame headers")
        sender.send_signal(signal.SIGTERM)

    exit_code = wait_for_optional_exit(sender, 10 if label == "v1" else 30)

    assert exit_code == 1


@pytest.mark.parametrize("command", ["revoke", "rollback", "take-over"])
def test_command_ends_at_its_deadline_while_no_member_answers(cluster, command):
    if command == "take-over":
        previous_sender, sender_input = cluster.start_stream(STREAM_NAME)
        sender_input.write(b"record")
        wait_until(lambda: previous_sender.get_status().get("confirmed_offset") == 6, "the record is confirmed")
        previous_sender.kill()
        name, arguments = STREAM_NAME, ["stream", STREAM_NAME, "--take-over"]
    else:
        push_versions(cluster, 2)
        name, arguments = DATASET, [command, "--dataset", DATASET, "--version", "v1"]
    for receiver in cluster.receivers:
        receiver.process.pause()
    sender = cluster.start_sender(name, [*arguments, "--deadline", "1s"], state_directory=cluster.directory / "new")

    exit_code = wait_for_optional_exit(sender, 30 if command == "revoke" else 8)

    assert exit_code == 1


def test_dry_run_ends_at_its_deadline_while_most_members_are_silent(start_cluster):
    cluster = start_cluster(9)
    source = generate_source(cluster, MB)
    push_dataset(cluster, source, "--version", "v1")
    for receiver in cluster.receivers[2:]:
        receiver.process.pause()

    sender = start_operation(cluster, "send", source, "--dry-run", "--deadline", "3s", state_name="new-state")

    assert wait_for_optional_exit(sender, 15) is not None
