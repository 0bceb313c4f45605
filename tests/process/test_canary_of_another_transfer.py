"""A wiped member of a canary fetches it from a member that has received the same label from another sender."""

import pytest
from decision_support import (
    EJECT_SOON,
    generate_small_source,
    push_versions,
    select_members,
    wait_for_current_label,
    wait_for_equal_records,
    wipe_receivers,
)
from support import DATASET

from tools.testbed.spec import DataPath


@pytest.mark.parametrize("state_name", ["state", "other-state"])
def test_wiped_member_fetches_its_canary(start_cluster, state_name):
    cluster = start_cluster(3, data_path=DataPath.LOOPBACK)
    shared_receiver, later_receiver, wiped_receiver = cluster.receivers
    push_versions(cluster, 1)
    source = generate_small_source(cluster, 2)
    shared_receiver.kill()
    options = ("--version", "v2", "--max-ejected", "1", *EJECT_SOON, *select_members(shared_receiver, wiped_receiver))
    cluster.start_send(source, DATASET, *options).wait_for_report(3)
    wiped_receiver.kill()
    cluster.start_receivers([shared_receiver])
    arguments = ["send", source, "--dataset", DATASET, "--version", "v2"]
    arguments += select_members(shared_receiver, later_receiver)
    cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / state_name).wait_for_report()

    wipe_receivers(cluster, [wiped_receiver])

    wait_for_equal_records(cluster.receivers)
    wait_for_current_label(wiped_receiver, "v2")
