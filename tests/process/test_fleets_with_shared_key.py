"""Two fleets that have the same key and member names, at different addresses."""

import shutil

from decision_support import assert_labels_remain, generate_small_source, push_versions, run_operation
from known_bugs import expect_bug, mark_open_bug
from support import DATASET, generate_source

from tools.testbed.spec import DataPath


@mark_open_bug("retirement-crosses-fleets-with-shared-key")
def test_failed_send_does_not_apply_the_retirement_of_another_fleet(create_cluster):
    production, staging = [create_cluster(data_path=DataPath.LOOPBACK) for _ in range(2)]
    shutil.copytree(production.key_directory, staging.key_directory, dirs_exist_ok=True)
    for cluster in (production, staging):
        cluster.start_receivers()
    push_versions(production, 1)
    run_operation(staging, "send", generate_small_source(staging, 3))
    run_operation(staging, "retire")

    source = generate_source(production, 5_000_000, 2)
    arguments = ["send", source, "--dataset", DATASET, "--max-rate", "200kbit", "--deadline", "5s"]
    sender = production.start_sender(DATASET, arguments, state_directory=staging.directory / "state")
    assert sender.wait_for_exit(60) in (1, 2)

    with expect_bug():
        assert_labels_remain(production.receivers, ["v1"] * 3, 3)
