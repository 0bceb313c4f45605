"""One state directory is used for two fleets that have the same key and member names, at different addresses."""

import shutil

from decision_support import assert_labels_remain, generate_small_source, push_versions
from support import DATASET

from tools.testbed.spec import DataPath


def test_retire_on_one_fleet_keeps_the_version_of_the_other(create_cluster):
    production, staging = [create_cluster(data_path=DataPath.LOOPBACK) for _ in range(2)]
    shutil.copytree(production.key_directory, staging.key_directory, dirs_exist_ok=True)
    for cluster in (production, staging):
        cluster.start_receivers()
    push_versions(staging, 1)
    state_directory = staging.directory / "state"
    arguments = ["send", generate_small_source(production, 2), "--dataset", DATASET, "--version", "v2"]
    exit_code = production.start_sender(DATASET, arguments, state_directory=state_directory).wait_for_exit(60)
    if exit_code == 2:
        production.start_sender(DATASET, arguments).wait_for_report()
    assert_labels_remain(production.receivers, ["v2"] * 3, 0.1)

    retirement = staging.start_sender(DATASET, ["retire", "--dataset", DATASET], state_directory=state_directory)
    assert retirement.wait_for_exit(60) in (0, 2)

    assert_labels_remain(production.receivers, ["v2"] * 3, 5)
