"""`rollback --only` as the first command of a new key."""

import shutil

from decision_support import kill_receivers, push_versions, select_members
from support import start_operation

from tools.testbed.nodes import run_treecast
from tools.testbed.spec import DataPath


def test_rollback_of_one_member_gets_a_majority_after_a_key_rotation(start_cluster):
    cluster = start_cluster(4, data_path=DataPath.LOOPBACK)
    push_versions(cluster, 2)
    kill_receivers(cluster.receivers)
    shutil.rmtree(cluster.key_directory)
    run_treecast("keygen", "--output-dir", cluster.key_directory).check_returncode()
    cluster.start_receivers()

    options = ("--version", "v1", "--deadline", "12s", *select_members(cluster.receivers[0]))
    sender = start_operation(cluster, "rollback", *options)

    exit_code = sender.wait_for_exit(60)
    assert exit_code == 0, sender.describe_log()
