"""`cancel --stream` while no member can store the cancellation."""

from decision_support import kill_receivers
from stream_support import STREAM_NAME
from take_over_support import run_take_over, start_confirmed_stream
from tools.testbed.nodes import run_treecast


def test_stream_stays_cancelled_after_a_successful_cancel(cluster):
    sender, _ = start_confirmed_stream(cluster, b"ab")
    kill_receivers(cluster.receivers)

    result = run_treecast("cancel", STREAM_NAME, "--stream", "--state-dir", sender.state_directory)
    sender.wait_for_report(1)
    cluster.start_receivers()

    if "too few members" not in result.stderr:
        result.check_returncode()
        offset = run_take_over(cluster)
        assert offset is None, f"a take-over continues the cancelled stream at offset {offset}"
