"""A `revoke` succeeds only once a majority has stored the revocation."""

import pytest

from decision_support import EJECT_SOON, kill_receivers, push_versions, wait_for_equal_records
from support import build_preload_wrapper, probe_gate, start_operation
from tools.testbed.spec import DataPath


@pytest.mark.parametrize("are_syncs_failing", [False, True])
def test_revoked_label_is_not_sent_again_to_a_majority_whose_syncs_had_failed(
    create_cluster, system_call_faults, are_syncs_failing
):
    cluster = create_cluster(4, data_path=DataPath.LOOPBACK)
    majority = cluster.receivers[:2]  # Half of the roster, with the first name.
    trigger_path = cluster.directory / "fail-syncs"
    for receiver in majority:
        receiver.start(wrapper=build_preload_wrapper(system_call_faults, FAULT_SYNC_TRIGGER_FILE=trigger_path))
        receiver.wait_until_ready()
    cluster.start_receivers(cluster.receivers[2:])
    source, _ = push_versions(cluster, 2)
    wait_for_equal_records(cluster.receivers)
    if are_syncs_failing:
        trigger_path.touch()
    revoke_exit_code = start_operation(cluster, "revoke", "--version", "v1", *EJECT_SOON).wait_for_exit()

    kill_receivers(cluster.receivers)
    cluster.start_receivers(majority)
    sender = start_operation(cluster, "send", source, "--version", "v1", *EJECT_SOON, state_name="standby-state")
    send_exit_code = sender.wait_for_exit()
    gate_exit_codes = [probe_gate(receiver, "v1") for receiver in majority]
    assert revoke_exit_code not in (0, 3) or (send_exit_code, gate_exit_codes) == (1, [1, 1]), sender.read_log()
