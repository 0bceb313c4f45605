"""SIGTERM and --deadline also end a sender without state while it asks the members for their data."""

import contextlib
import signal

import pytest

from decision_support import push_versions
from known_bugs import expect_bug, mark_open_bug
from stream_support import STREAM_NAME
from support import DATASET, MB, generate_source, push_dataset, start_operation
from tools.testbed.polling import wait_until

IMPORT_IGNORES_STOP = mark_open_bug("header-import-ignores-stop")
SURVEY_IGNORES_DEADLINE = mark_open_bug("stateless-survey-ignores-deadline")


def wait_for_optional_exit(sender, timeout_s):
    """Returns the exit code, or None if `sender` still runs after `timeout_s`."""
    with contextlib.suppress(TimeoutError):
        return sender.wait_for_exit(timeout_s)
    return None


@pytest.mark.parametrize("trigger", ["signal", "deadline"])
@pytest.mark.parametrize("label", ["v2", pytest.param("v1", marks=IMPORT_IGNORES_STOP)])
def test_send_ends_while_it_copies_frame_headers(cluster, trigger, label):
    source = generate_source(cluster, 20 * MB)
    push_dataset(cluster, source, "--version", "v1")
    options = ["--version", label, "--max-rate", "10kbit", *(["--deadline", "2s"] if trigger == "deadline" else [])]
    sender = start_operation(cluster, "send", source, *options, state_name="new-state")
    if trigger == "signal":
        wait_until(lambda: "bytes of frame headers" in sender.read_log(), "the sender copies frame headers")
        sender.send_signal(signal.SIGTERM)

    exit_code = wait_for_optional_exit(sender, 10 if label == "v1" else 30)

    with expect_bug():
        assert exit_code == 1


@pytest.mark.parametrize(
    "command", ["revoke", *(pytest.param(name, marks=SURVEY_IGNORES_DEADLINE) for name in ("rollback", "take-over"))]
)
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

    with expect_bug():
        assert exit_code == 1
