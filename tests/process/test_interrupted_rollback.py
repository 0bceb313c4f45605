"""A sender without state repeats a rollback while members still fetch the version."""

from support import DATASET, MB, generate_source, get_dataset_directory, start_operation

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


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
    assert exit_code == 0, sender.read_log()


def test_sender_without_state_imports_the_log_from_an_intact_copy(start_cluster):
    cluster = start_cluster(7, data_path=DataPath.LOOPBACK)
    for number in (1, 2):
        cluster.start_send(generate_source(cluster, seed=number), DATASET, "--version", f"v{number}").wait_for_report()
    for member in cluster.receivers[:3]:  # Any majority has an intact copy.
        for path in get_dataset_directory(member).glob("logs/*/frames"):
            path.write_bytes(bytes(path.stat().st_size))

    start_operation(cluster, "rollback", "--version", "v1", state_name="empty-state").wait_for_report()
