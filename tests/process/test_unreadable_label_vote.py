"""A member that cannot read its vote on a label abstains only while the read error lasts."""

from decision_support import push_versions
from support import DATASET, build_preload_wrapper, start_operation

from tools.testbed.polling import wait_until
from tools.testbed.removal import remove_path


def test_push_finishes_once_the_vote_is_readable_again(start_cluster, decision_faults):
    cluster = start_cluster(1)
    [receiver] = cluster.receivers
    [source] = push_versions(cluster, 1)
    receiver.kill()
    # The member keeps only its vote, as if it had published nothing and its record had dropped the label.
    for name in ("datasets", "desired", "transfers"):
        remove_path(receiver.data_directory / name)
    link = cluster.directory / "unreadable"
    link.symlink_to(receiver.data_directory / "bindings" / DATASET / "v1")
    assert link.exists()
    receiver.start(wrapper=build_preload_wrapper(decision_faults, FAULT_UNREADABLE_LINK=link))
    receiver.wait_until_ready()
    sender = start_operation(cluster, "send", source, "--version", "v1", "--deadline", "30s", state_name="other")
    wait_until(lambda: "cannot read their stored vote" in sender.read_log(), "the member abstains")

    link.unlink()

    assert sender.wait_for_report()["delivered"] == [receiver.name]
