"""`rollback --min-rate` ejects a member whose disk hangs."""

import pytest
from decision_support import EJECT_SOON, push_versions, run_operation
from storage_support import mount_data_disk, requires_root
from support import get_ejections
from test_hung_file_systems import freeze_file_system

from tools.testbed.spec import DataPath

pytestmark = requires_root


@pytest.mark.slow
def test_rollback_waits_for_the_rate_floor_to_eject_a_member_whose_disk_hangs(create_cluster):
    cluster = create_cluster(4, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[1]
    mount_data_disk(cluster, receiver, "ext4")
    cluster.start_receivers()
    push_versions(cluster, 2)
    freeze_file_system(cluster, receiver.data_directory)

    options = ("--version", "v1", "--min-rate", "1mbit", "--rate-window", "6s", *EJECT_SOON)
    report = run_operation(cluster, "rollback", *options, expected_exit_code=3)

    assert get_ejections(report) == {receiver.name: "below_rate_floor"}
