"""A dataset moves to a roster that shares no name with the recorded one."""

from decision_support import generate_small_source, kill_receivers, push_versions
from support import start_operation

from tools.testbed.spec import DataPath


def test_force_roster_accepts_a_fleet_whose_members_were_all_renamed(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    push_versions(cluster, 1)
    kill_receivers(cluster.receivers)
    roster_text = cluster.roster_path.read_text()
    for receiver in cluster.receivers:
        receiver.start("--name", f"east-{receiver.name}")
        receiver.wait_until_ready()
        roster_text = roster_text.replace(f"\n{receiver.name},", f"\neast-{receiver.name},")
    cluster.roster_path.write_text(roster_text)

    sender = start_operation(cluster, "send", generate_small_source(cluster, 2), "--version", "v2", "--force-roster")

    exit_code = sender.wait_for_exit(60)
    assert exit_code == 0, sender.describe_log()
