"""A promotion that starts before the members may use its whole `--deadline`."""

import pytest
from test_new_state_directory import start_promotion, start_stopped_cluster_with_canary

from tools.testbed.polling import wait_until

# The time that remains when the members start must be shorter than the time that has passed.
DEADLINE_S = 50
MEMBER_DELAY_S = 30


@pytest.mark.slow
def test_promotion_succeeds_if_the_members_start_before_its_deadline(start_cluster):
    cluster = start_stopped_cluster_with_canary(start_cluster)
    sender = start_promotion(cluster, "--deadline", f"{DEADLINE_S}s")
    wait_until(lambda: sender.get_status()["elapsed_s"] > MEMBER_DELAY_S, "the sender has waited for the members")

    cluster.start_receivers()

    sender.wait_for_report(timeout_s=60)
