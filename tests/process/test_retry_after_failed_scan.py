"""The packaged unit repeats a push whose first attempt failed during the scan of its source."""

from decision_support import generate_small_source, list_current_labels, push_versions, run_operation
from support import DATASET, build_preload_wrapper
from test_unit_restarts import read_unit

from tools.testbed.spec import DataPath


def test_retry_after_a_failed_scan_does_not_undo_a_later_rollback(start_cluster, input_faults):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    unit_options, permanent_exit_code = read_unit("send")
    push_versions(cluster, 2)
    source = generate_small_source(cluster, 3)
    (source / "mounted").mkdir()
    arguments = ["send", source, "--dataset", DATASET, "--version", "v3", *unit_options]
    wrapper = build_preload_wrapper(input_faults, FAULT_UNLISTABLE_NAME="mounted")
    assert cluster.start_sender(DATASET, arguments, wrapper=wrapper).wait_for_exit(60) == 1
    run_operation(cluster, "rollback", "--version", "v1")

    exit_code = cluster.start_sender(DATASET, arguments).wait_for_exit(60)

    assert exit_code in (0, permanent_exit_code)
    assert list_current_labels(cluster.receivers) == ["v1"] * 3
