"""A member that published a push before it was resumed with `--only` restores a deleted directory or record."""

import pytest
from decision_support import wait_for_equal_records
from storage_support import get_version_directory
from support import DATASET, get_dataset_directory
from test_deselected_member_repair import resume_with_last_member

from tools.testbed.removal import remove_path
from tools.testbed.spec import DataPath


@pytest.mark.parametrize("deleted_entry", ["link", "directory", "record"])
def test_deselected_member_restores_its_current_version(start_cluster, deleted_entry):
    cluster = start_cluster(4, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    resume_with_last_member(cluster)
    wait_for_equal_records(cluster.receivers)

    # A running receiver may still list the version as stored when it restores it.
    receiver.kill()
    if deleted_entry == "link":
        receiver.get_current_directory(DATASET).unlink()
    elif deleted_entry == "directory":
        remove_path(get_version_directory(receiver, "v2"))
    else:
        next(get_dataset_directory(receiver).glob("*/v2/record")).unlink()
    cluster.start_receivers([receiver])

    result = receiver.run_command("wait", DATASET, "--version", "v2", "--timeout", "15s")
    assert result.returncode == 0, result.stderr
