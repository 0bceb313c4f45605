"""Above 64 members, a member without a sender reads only a sample before it publishes."""

import pytest
from decision_support import (
    assert_labels_remain,
    generate_small_source,
    kill_receivers,
    push_versions,
    wait_for_equal_records,
)
from known_bugs import expect_bug, mark_open_bug
from support import DATASET, start_operation
from test_verdict_of_large_roster import MEMBER_COUNT, SAMPLE_SIZE

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.mark.slow
@mark_open_bug("sampled-refresh-misses-cancel")
def test_member_does_not_publish_a_version_whose_cancellation_a_majority_has_stored(start_cluster):
    cluster = start_cluster(MEMBER_COUNT, data_path=DataPath.LOOPBACK)
    absent, *present = cluster.receivers
    sampled = [cluster.receivers[index * MEMBER_COUNT // SAMPLE_SIZE] for index in range(1, SAMPLE_SIZE // 2 + 1)]
    push_versions(cluster, 1)
    wait_for_equal_records(cluster.receivers)
    absent.kill()
    sender = start_operation(cluster, "send", generate_small_source(cluster, 2), "--version", "v2")
    wait_until(lambda: (sender.get_status() or {}).get("complete_count") == len(present), "the others have published")
    kill_receivers(sampled)
    run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).check_returncode()
    sender.wait_for_report(1)
    kill_receivers([receiver for receiver in present if receiver not in sampled])

    cluster.start_receivers([*sampled, absent])

    with expect_bug():
        assert_labels_remain([absent], ["v1"], 30)
