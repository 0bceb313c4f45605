"""A sender without state repeats a rollback while members still fetch the version."""

from known_bugs import expect_bug, mark_open_bug
from support import DATASET, MB, generate_source, get_dataset_directory, start_operation

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@mark_open_bug("repeated-rollback-imports-partial-log")
def test_sender_without_state_finishes_an_interrupted_rollback(create_cluster):
    cluster = create_cluster(9, data_path=DataPath.LOOPBACK)
    fetching_members = cluster.receivers[:7]  # Most members of any majority.
    for receiver in cluster.receivers:
        receiver.start("--keep-versions", 1 if receiver in fetching_members else 2)
        receiver.wait_until_ready()
    cluster.start_send(generate_source(cluster, 30 * MB), DATASET, "--version", "v1").wait_for_report()
    cluster.start_send(generate_source(cluster, seed=2), DATASET, "--version", "v2").wait_for_report()
    for member in fetching_members:
        wait_until(lambda: len(list(get_dataset_directory(member).glob("logs/*"))) == 1, "v1 is deleted")

    sender = start_operation(cluster, "rollback", "--version", "v1", "--max-rate", "4mbit")
    for member in fetching_members:
        wait_until(lambda: member.get_transfer(DATASET, "v1").get("durable_offset"), "a part is stored")
    sender.kill()
    sender = start_operation(cluster, "rollback", "--version", "v1", state_name="empty-state")

    exit_code = sender.wait_for_exit(120)
    with expect_bug():
        assert exit_code == 0, sender.read_log()
