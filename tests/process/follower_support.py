"""Steps that the tests of followers share."""

from support import DATASET, wait_for_version
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

FOLLOW_DATASET = ("--dataset", DATASET)


def create_fleet(create_cluster, member_count=3, follower_count=1, data_path=DataPath.LOOPBACK):
    """Returns a cluster, not started, and further hosts that its roster lacks."""
    cluster = create_cluster(member_count + follower_count, data_path=data_path)
    followers = cluster.receivers[member_count:]
    del cluster.receivers[member_count:]
    cluster.write_roster(cluster.receivers)
    return cluster, followers


def start_fleet(create_cluster, **fields):
    cluster, followers = create_fleet(create_cluster, **fields)
    cluster.start_receivers()
    return cluster, followers


def start_follower(follower, member, *options):
    follower.start("--follow", member.address, *options)
    follower.wait_until_ready()


def wait_for_log(receiver, text):
    wait_until(lambda: text in receiver.process.read_log(), f"{receiver.name} logs {text!r}")


def wait_for_warning(receiver, text):
    wait_until(lambda: any(text in warning for warning in receiver.get_status().get("warnings", [])),
               f"{receiver.name} has the warning {text!r}")


def wait_for_current(cluster, follower, version, source):
    wait_for_version(follower, version)
    wait_until(lambda: follower.get_current_directory(DATASET).resolve().name == version, f"{version} is current")
    assert cluster.find_wrong_copies(source, DATASET, [follower]) == {}


def sum_sent_bytes(receivers):
    return sum(receiver.get_counter(name) for receiver in receivers
               for name in ("relay_bytes_sent", "repair_bytes_sent"))
