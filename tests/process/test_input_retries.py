"""What a sender accepts after an earlier run or an error in its inputs, and the exit code that decides on a retry."""

import fcntl
import os
import struct

import pytest
from storage_support import mount_data_disk
from support import DATASET, generate_source, push_dataset, skip_unless_mounting_is_allowed, wait_for_version

from tools.testbed.datasets import write_seeded_file
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

XFS_IOC_GOINGDOWN = 0x8004587D
XFS_FSOP_GOING_FLAGS_LOGFLUSH = 1


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, data_path=DataPath.LOOPBACK)


def test_generated_label_that_a_member_has_published_refuses_other_contents(create_cluster):
    cluster = create_cluster(3, data_path=DataPath.LOOPBACK)
    cluster.start_receivers()
    push_dataset(cluster, generate_source(cluster, seed=3))
    cluster.receivers[2].kill()
    sender = cluster.start_send(generate_source(cluster), DATASET)
    version = wait_until(sender.get_status, "the sender is running")["version"]
    wait_for_version(cluster.receivers[0], version)
    sender.terminate()

    sender = cluster.start_send(generate_source(cluster, seed=2), DATASET, "--version", version, "--eject-after", "3s")

    exit_code = sender.wait_for_exit(60)
    assert exit_code == 2


def test_label_accepts_a_source_whose_directory_time_was_corrected(cluster):
    directory = write_seeded_file(cluster.directory / "source/index/file", 1000, seed=1).parent

    def start_standby():
        arguments = ["send", directory.parent, "--dataset", DATASET, "--version", "v1"]
        return cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / "standby")

    push_dataset(cluster, directory.parent, "--version", "v1")
    time_ns = directory.stat().st_mtime_ns
    os.utime(directory, (1, 1))
    for receiver in cluster.receivers:  # Otherwise the sender takes the times from the members.
        receiver.kill()
    sender = start_standby()
    wait_until(sender.get_status, "the sender is running")
    sender.terminate()
    cluster.start_receivers()
    assert "only modification times differ" in start_standby().wait_for_report(1)["error"]
    os.utime(directory, ns=(time_ns, time_ns))

    exit_code = start_standby().wait_for_exit(60)
    assert exit_code == 0


@pytest.mark.parametrize("title", ["Servers, London", "Host,Network,Location,"])
def test_roster_title_may_have_a_word_in_the_address_column(cluster, title):
    cluster.roster_path.write_text(f"{title}\n{cluster.roster_path.read_text()}")
    exit_code = cluster.start_send(generate_source(cluster), DATASET).wait_for_exit(60)
    assert exit_code == 0


def test_source_with_an_unnamed_group_is_sent_after_another_group_is_renamed(cluster):
    skip_unless_mounting_is_allowed()
    source, group_path = cluster.directory / "source", cluster.directory / "group"
    wrapper = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/group && exec "$@"', group_path]
    for group_id in (5001, 5002):
        path = write_seeded_file(source / str(group_id), 100, group_id)
        os.chown(path, -1, group_id)
        path.chmod(0o640)

    def send_version(version):
        arguments = ["send", source, "--dataset", DATASET, "--version", version]
        return cluster.start_sender(DATASET, arguments, wrapper=wrapper).wait_for_exit(60)

    group_path.write_text("root:x:0:\nanalysts:x:5001:\n")
    assert send_version("v1") == 0
    group_path.write_text("root:x:0:\nresearchers:x:5001:\n")

    exit_code = send_version("v2")
    assert exit_code == 0


@pytest.mark.parametrize("option", ["--report", "--events", "--config"])
def test_io_error_on_the_path_of_an_option_has_exit_code_1(create_cluster, option):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    mount_data_disk(cluster, cluster.receivers[0], "xfs")
    path = cluster.receivers[0].data_directory / "file"
    with path.open("wb") as file:
        fcntl.ioctl(file, XFS_IOC_GOINGDOWN, struct.pack("I", XFS_FSOP_GOING_FLAGS_LOGFLUSH))
    options = ["--roster", cluster.roster_path, "--key", cluster.key_directory / "sender.key", option, path]
    options += ["--state-dir", cluster.directory / "state", "--deadline", "1s"]

    result = run_treecast("send", generate_source(cluster), "--dataset", DATASET, *options)

    assert result.returncode == 1, result.stderr


def test_producer_that_is_being_written_has_exit_code_1(cluster):
    path = cluster.directory / "producer"
    path.write_text("#!/bin/sh\necho content\n")
    path.chmod(0o755)
    arguments = ["stream", "updates", "--", path]
    with path.open("a"):
        assert cluster.start_sender("updates", arguments).wait_for_exit(60) == 1
    assert cluster.start_sender("updates", arguments).wait_for_exit(60) == 0
