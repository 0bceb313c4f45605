"""The status after a `revoke` or `retire` that was killed."""

import pytest
from support import generate_source, push_dataset, start_operation

from tools.testbed.polling import wait_until


@pytest.mark.parametrize("command", [["revoke", "--version", "v1"], ["retire"]], ids=lambda command: command[0])
def test_killed_withdrawal_is_shown_until_the_next_run(cluster, command):
    for seed in (1, 2):
        push_dataset(cluster, generate_source(cluster, seed=seed), "--version", f"v{seed}")
    cluster.receivers[0].kill()
    sender = start_operation(cluster, *command)
    wait_until(lambda: sender.get_status().get("complete_count") == 2, "the running members have confirmed")
    sender.kill()
    [status] = sender.read_stored_status()["transfers"]
    assert (status["operation"], status["state"]) == (command[0], "interrupted")

    cluster.receivers[0].start()
    sender = start_operation(cluster, *command)
    sender.wait_for_report()
    states = [status["state"] for status in sender.read_stored_status()["transfers"]]
    assert states == (["delivered"] if command[0] == "revoke" else [])  # A retired dataset is not listed.
