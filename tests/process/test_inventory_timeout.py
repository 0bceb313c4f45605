"""The duration of an inventory that includes a member whose disk does not respond."""

import contextlib
import json
import subprocess

from operations_support import run_doctor
from support import build_preload_wrapper, skip_unless_mounting_is_allowed

from tools.testbed.loop_disk import mount_loop_disk
from tools.testbed.nodes import run_treecast
from tools.testbed.spec import DataPath


@contextlib.contextmanager
def freeze_file_system(mount_point):
    assert mount_point.is_mount()
    subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=True)


def list_reachable_names(cluster, timeout_s):
    """Returns None if `inventory` does not exit within `timeout_s`."""
    options = ["--roster", cluster.roster_path, "--key", cluster.key_directory / "receiver.key", "--json"]
    try:
        inventory = json.loads(run_treecast("inventory", *options, timeout_s=timeout_s).stdout)
    except subprocess.TimeoutExpired:
        return None
    return [member["name"] for member in inventory["members"] if member["reachable"]]


def test_member_with_a_hung_disk_does_not_delay_the_inventory(create_cluster, tmp_path):
    skip_unless_mounting_is_allowed()
    cluster = create_cluster(2, data_path=DataPath.LOOPBACK)
    healthy, hung = cluster.receivers
    with mount_loop_disk(hung.data_directory, tmp_path / "disk.img", "ext4", 256 << 20):
        cluster.start_receivers()
        with freeze_file_system(hung.data_directory):
            assert "the measurement timed out" in run_doctor(cluster, expected_exit_code=1)
            reachable_names = list_reachable_names(cluster, timeout_s=20)
        hung.kill()
    assert reachable_names and healthy.name in reachable_names


def test_member_whose_reads_block_does_not_delay_the_inventory(start_cluster, input_faults):
    cluster = start_cluster(2, data_path=DataPath.LOOPBACK)
    healthy, hung = cluster.receivers
    hung.kill()
    hung.start(wrapper=build_preload_wrapper(input_faults, FAULT_BLOCKED_READ="dataset-blocked"))
    hung.wait_until_ready()
    (hung.data_directory / "desired").mkdir(exist_ok=True)
    (hung.data_directory / "desired/dataset-blocked").write_bytes(bytes(100))

    reachable_names = list_reachable_names(cluster, timeout_s=20)

    hung.kill()
    assert reachable_names == [healthy.name]
