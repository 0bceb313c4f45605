"""The packaged unit repeats a push whose first attempt failed during the scan of its source."""

import pytest
from decision_support import generate_small_source, list_current_labels, push_versions
from support import DATASET, build_fast_clock_wrapper, build_preload_wrapper
from test_unit_restarts import read_unit

from tools.testbed.spec import DataPath


@pytest.mark.parametrize("is_clock_fast", [False, True])
def test_retry_after_a_failed_scan_does_not_undo_a_later_rollback(
    start_cluster, input_faults, system_call_faults, is_clock_fast
):
    def run_sender(arguments, **variables):
        wrapper = build_preload_wrapper(input_faults, **variables)
        if is_clock_fast:
            wrapper = build_fast_clock_wrapper(input_faults, system_call_faults, **variables)
        return cluster.start_sender(DATASET, arguments, wrapper=wrapper).wait_for_exit(60)

    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    unit_options, permanent_exit_code = read_unit("send")
    push_versions(cluster, 2)
    source = generate_small_source(cluster, 3)
    (source / "mounted").mkdir()
    arguments = ["send", source, "--dataset", DATASET, "--version", "v3", *unit_options]
    assert run_sender(arguments, FAULT_UNLISTABLE_NAME="mounted") == 1
    assert run_sender(["rollback", "--dataset", DATASET, "--version", "v1"]) == 0

    exit_code = run_sender(arguments)

    assert exit_code in (0, permanent_exit_code)
    assert list_current_labels(cluster.receivers) == ["v1"] * 3
