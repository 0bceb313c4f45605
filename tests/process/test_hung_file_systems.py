"""A frozen file system gets its member ejected if it holds the data directory, and not if it holds the log."""

import subprocess

from storage_support import mount_data_disk
from support import DATASET, generate_source, get_ejections, push_dataset

from tools.testbed.spec import DataPath


def freeze_file_system(cluster, directory):
    subprocess.run(["fsfreeze", "--freeze", directory], check=True)
    cluster.resources.callback(subprocess.run, ["fsfreeze", "--unfreeze", directory], check=True)


def test_rate_floor_ejects_a_member_whose_disk_hangs_before_the_push(create_cluster):
    cluster = create_cluster(4, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[1]
    mount_data_disk(cluster, receiver, "ext4")
    cluster.start_receivers()
    push_dataset(cluster, generate_source(cluster))
    freeze_file_system(cluster, receiver.data_directory)
    options = ["--min-rate", "1mbit", "--rate-window", "3s", "--deadline", "40s"]
    report = cluster.start_send(generate_source(cluster, seed=2), DATASET, *options).wait_for_report(3)
    assert get_ejections(report) == {receiver.name: "below_rate_floor"}


def test_log_on_a_hung_file_system_does_not_stop_a_receiver(create_cluster):
    cluster = create_cluster(4, data_path=DataPath.LOOPBACK)
    receiver, *others = cluster.receivers
    log_disk_owner = cluster.create_impostor(receiver, "log-disk")
    mount_data_disk(cluster, log_disk_owner, "ext4")
    log_directory = log_disk_owner.data_directory
    receiver.start(wrapper=["sh", "-c", 'exec "$@" 2> "$0"', log_directory / "stderr"])
    cluster.resources.callback(receiver.kill)
    receiver.wait_until_ready()
    cluster.start_receivers(others)
    freeze_file_system(cluster, log_directory)
    push_dataset(cluster, generate_source(cluster), "--eject-after", "20s")
