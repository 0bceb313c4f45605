"""Above 64 members, a verdict or a cancellation needs a majority of the whole roster."""

import pytest
from decision_support import generate_small_source, kill_receivers, push_versions
from support import DATASET, start_operation

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

MEMBER_COUNT = 70
SAMPLE_SIZE = 64


@pytest.mark.slow
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_majority_of_a_sample_does_not_confirm_a_decision(start_cluster, is_cancelled):
    cluster = start_cluster(MEMBER_COUNT, data_path=DataPath.LOOPBACK)
    *present, absent = cluster.receivers
    minority = [present[index * MEMBER_COUNT // SAMPLE_SIZE] for index in range(SAMPLE_SIZE // 2 + 1)]
    push_versions(cluster, 1)
    absent.kill()
    sender = start_operation(cluster, "send", generate_small_source(cluster, 2), "--eject-after", "15s")
    wait_until(lambda: (sender.get_status() or {}).get("complete_count") == len(present), "the others have published")

    kill_receivers([receiver for receiver in present if receiver not in minority])

    if is_cancelled:
        assert "may still publish" in run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).stderr
    else:
        cluster.start_receivers([absent])
        assert "too few have confirmed" in sender.wait_for_report(1, 90)["error"]
