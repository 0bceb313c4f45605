"""A push that was resumed with `--only` stays stopped on the other members when receivers restart."""

from decision_support import (
    assert_labels_remain,
    generate_small_source,
    kill_receivers,
    push_versions,
    run_operation,
    select_members,
    wait_for_current_label,
)
from support import DATASET, start_operation
from test_deselection_after_later_commands import OFFER_DURATION_S, wait_for_stored_deselections

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def interrupt_push(cluster, absent_receivers):
    """Returns the arguments of a push of v2 that all members except `absent_receivers` have published."""
    push_versions(cluster, 1)
    kill_receivers(absent_receivers)
    arguments = ("send", generate_small_source(cluster, 2), "--version", "v2")
    sender = start_operation(cluster, *arguments)
    for receiver in cluster.receivers:
        if receiver not in absent_receivers:
            wait_for_current_label(receiver, "v2")
    sender.terminate()
    return arguments


def test_restarted_holder_offers_no_stopped_push_to_its_planned_parent(start_cluster):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    unselected, *holders, selected = cluster.receivers
    arguments = interrupt_push(cluster, [unselected, selected])
    cluster.start_receivers([selected])
    run_operation(cluster, *arguments, *select_members(selected))
    wait_for_stored_deselections(holders)
    kill_receivers(holders)

    cluster.start_receivers([unselected])
    cluster.start_receivers(holders)

    assert_labels_remain([unselected], ["v1"], OFFER_DURATION_S)
    assert unselected.get_transfer(DATASET)["version"] == "v1"


def test_restarted_supplier_of_an_interrupted_rollback_offers_no_stopped_push(start_cluster):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    *holders, unselected, selected = cluster.receivers
    arguments = interrupt_push(cluster, [unselected, selected])
    # Neither run has a verdict, because the selected member is down.
    sender = start_operation(cluster, *arguments, *select_members(selected))
    wait_for_stored_deselections(holders)
    sender.terminate()
    sender = start_operation(cluster, "rollback", "--version", "v2", *select_members(selected))
    wait_until(
        lambda: all("readmitted by the sender" in holder.process.read_log() for holder in holders),
        "the suppliers are readmitted",
    )
    sender.terminate()
    kill_receivers(holders)

    cluster.start_receivers([*holders, unselected])

    assert_labels_remain([unselected], ["v1"], OFFER_DURATION_S)


def test_member_that_missed_its_deselection_does_not_publish_the_stopped_push(start_cluster):
    cluster = start_cluster(5, data_path=DataPath.LOOPBACK)
    *holders, unselected, selected = cluster.receivers
    push_versions(cluster, 1)
    # Without a majority, the unselected member cannot publish before it stops.
    kill_receivers([*holders, selected])
    arguments = ("send", generate_small_source(cluster, 2), "--version", "v2")
    sender = start_operation(cluster, *arguments)
    wait_until(lambda: unselected.get_transfer(DATASET).get("version") == "v2", "the unselected member receives v2")
    unselected.process.terminate()
    cluster.start_receivers(holders)
    for receiver in holders:
        wait_for_current_label(receiver, "v2")
    sender.terminate()
    cluster.start_receivers([selected])
    run_operation(cluster, *arguments, *select_members(selected))

    cluster.start_receivers([unselected])

    assert_labels_remain([unselected], ["v1"], OFFER_DURATION_S)
