"""An absent member's notice outlasts restarts of the neighbours that hold it."""

import contextlib

from support import DATASET, generate_source, get_ejections, wait_for_version

from tools.testbed.polling import wait_until


def test_notice_outlasts_a_rolling_restart_of_the_neighbours(create_cluster):
    cluster = create_cluster()
    *neighbours, member = cluster.receivers
    cluster.start_receivers(neighbours)
    sender = cluster.start_send(generate_source(cluster), DATASET, "--version", "v1", "--eject-after", "4s")
    assert get_ejections(sender.wait_for_report(3)) == {member.name: "never_seen"}
    for neighbour in neighbours:
        neighbour.process.terminate()
        cluster.start_receivers([neighbour])

    cluster.start_receivers([member])
    wait_for_version(member, "v1")
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: member.get_transfer(DATASET)["ejection_reason"], "the member has its notice", 8)
    assert member.get_transfer(DATASET)["ejection_reason"] == "never_seen"
