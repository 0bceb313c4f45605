"""The packaged stream unit does not restart a sender that was down when another replaced it."""

import pytest

from stream_support import STREAM_NAME, wait_for_offset
from tools.testbed.polling import wait_until

PERMANENT_EXIT_CODE = 2
RESUME_OPTIONS = ("--input-offset", "spooled")
UNIT_OPTIONS = (*RESUME_OPTIONS, "--end-previous", f"--permanent-failure-exit-code={PERMANENT_EXIT_CODE}")


@pytest.mark.parametrize("is_restarted", [False, True])
def test_replaced_sender_fails_permanently(cluster, is_restarted):
    arguments = ["stream", STREAM_NAME, *UNIT_OPTIONS, "--", "sh", "-c", "printf record; exec sleep 600"]
    sender = cluster.start_sender(STREAM_NAME, arguments)
    for receiver in cluster.receivers:
        wait_for_offset(receiver, 6)
    wait_until(lambda: sender.get_status().get("confirmed_offset") == 6, "the record is confirmed")
    if is_restarted:
        sender.terminate()
        sender.wait_for_exit(60)
    take_over = ["stream", STREAM_NAME, "--take-over", *RESUME_OPTIONS, "--", "sh", "-c", "echo; exec sleep 600"]
    cluster.start_sender(STREAM_NAME, take_over, state_directory=cluster.directory / "other")
    for receiver in cluster.receivers:
        wait_for_offset(receiver, 7)
    if is_restarted:
        sender = cluster.start_sender(STREAM_NAME, arguments)
    exit_code = sender.wait_for_exit(60)
    assert "a newer sender has taken over" in sender.read_log()
    assert exit_code == PERMANENT_EXIT_CODE
