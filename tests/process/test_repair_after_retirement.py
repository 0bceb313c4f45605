"""Repairs of an unfinished push's version in a dataset that was once retired."""

import time

from decision_support import generate_small_source, kill_receivers, push_versions, run_operation, wait_for_current_label
from support import DATASET, start_operation

from tools.testbed.polling import wait_until

# Exceeds the time after which a member considers its sender lost.
SENDER_LOSS_TIMEOUT_S = 12


def test_member_repairs_its_current_version_after_an_uncommitted_resume(start_cluster):
    cluster = start_cluster(5)
    receivers = cluster.receivers
    push_versions(cluster, 1)
    run_operation(cluster, "retire")
    receivers[4].kill()
    arguments = ("send", generate_small_source(cluster, 2), "--version", "v2")
    sender = start_operation(cluster, *arguments)
    for receiver in receivers[:4]:
        wait_for_current_label(receiver, "v2")
    sender.kill()
    kill_receivers(receivers[2:4])
    sender = start_operation(cluster, *arguments)
    wait_until(lambda: sender.get_status().get("joined_count") == 2, "the running members have joined")
    sender.kill()
    cluster.start_receivers(receivers[2:])
    time.sleep(SENDER_LOSS_TIMEOUT_S)

    paths = receivers[0].get_current_directory(DATASET).rglob("*")
    next(path for path in paths if path.is_file() and path.stat().st_size > 0).unlink()
    receivers[0].run_command("verify", DATASET)

    result = receivers[0].run_command("wait", DATASET, "--version", "v2", "--timeout", "15s")
    assert result.returncode == 0, result.stderr
