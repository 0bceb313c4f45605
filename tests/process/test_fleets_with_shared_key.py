"""Two fleets that have the same key and member names, at different addresses."""

import shutil

from decision_support import assert_labels_remain, generate_small_source, push_versions, run_operation
from support import DATASET, generate_source

from tools.testbed.spec import DataPath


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

    assert_labels_remain(production.receivers, ["v1"] * 3, 3)


def test_fleet_whose_members_all_have_new_addresses_is_the_same_fleet(create_cluster):
    previous, renumbered = [create_cluster(data_path=DataPath.LOOPBACK) for _ in range(2)]
    shutil.copytree(previous.key_directory, renumbered.key_directory, dirs_exist_ok=True)
    previous.start_receivers()
    push_versions(previous, 1)
    for old, new in zip(previous.receivers, renumbered.receivers):
        old.process.terminate()
        new.data_directory.parent.mkdir(exist_ok=True)
        old.data_directory.rename(new.data_directory)
    renumbered.start_receivers()

    arguments = ["send", generate_small_source(renumbered, 2), "--dataset", DATASET, "--version", "v2"]
    renumbered.start_sender(DATASET, arguments, state_directory=previous.directory / "state").wait_for_report()

    assert_labels_remain(renumbered.receivers, ["v2"] * 3, 0.1)
