"""A command that signs another dataset's retirement again deletes nothing that the retirement did not cover."""

from decision_support import assert_labels_remain, generate_small_source, push_versions, run_operation

from tools.testbed.spec import DataPath


def test_send_does_not_apply_the_retirement_of_another_fleet_with_equal_names(start_cluster):
    production, staging = [start_cluster(data_path=DataPath.LOOPBACK) for _ in range(2)]
    push_versions(production, 1)
    push_versions(staging, 1)
    run_operation(staging, "retire")

    arguments = ["send", generate_small_source(production, 2), "--dataset", "unrelated"]
    production.start_sender("unrelated", arguments, state_directory=staging.directory / "state").wait_for_report()

    assert_labels_remain(production.receivers, ["v1"] * 3, 2)
