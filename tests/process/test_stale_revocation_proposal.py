"""A `revoke` that is interrupted while only one member has its proposal."""

from decision_support import (
    EJECT_SOON,
    generate_small_source,
    get_record_path,
    kill_receivers,
    push_versions,
    run_operation,
    select_members,
    wait_for_current_label,
    wait_for_equal_records,
)
from support import DATASET, build_preload_wrapper, start_operation

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def test_rollback_succeeds_after_the_repeated_revoke_was_refused(start_cluster, decision_faults):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    *majority, holder = cluster.receivers
    push_versions(cluster, 1)
    options = (generate_small_source(cluster, 2), "--version", "v2")
    run_operation(cluster, "send", *options, *select_members(majority[0]))
    wait_for_equal_records(cluster.receivers)
    record = get_record_path(holder).read_bytes()
    wrapper = build_preload_wrapper(decision_faults, FAULT_STOP_AT_DATAGRAM=1)
    revocation = cluster.start_sender(DATASET, ["revoke", "--dataset", DATASET, "--version", "v2"], wrapper=wrapper)
    wait_until(lambda: "stopping" in revocation.read_log(), "`revoke` has stopped before it sends its proposal")
    kill_receivers(majority)
    revocation.resume()
    wait_until(lambda: get_record_path(holder).read_bytes() != record, "one member has stored the proposal")
    holder.kill()
    revocation.terminate()
    cluster.start_receivers(majority)
    run_operation(cluster, "send", *options, *EJECT_SOON, expected_exit_code=3)
    cluster.start_receivers([holder])
    wait_for_current_label(holder, "v2")
    assert start_operation(cluster, "revoke", "--version", "v2").wait_for_exit(60) == 2
    run_operation(cluster, "send", generate_small_source(cluster, 3), "--version", "v3")

    sender = start_operation(cluster, "rollback", "--version", "v2")

    exit_code = sender.wait_for_exit(90)
    assert exit_code == 0, sender.describe_log()
