"""Repairs on a member that published a push before it was resumed with `--only` of other members."""

from decision_support import generate_small_source, push_versions, run_operation, select_members, wait_for_current_label
from known_bugs import expect_bug, mark_open_bug
from support import DATASET, start_operation


@mark_open_bug("deselected-member-never-repairs")
def test_deselected_member_repairs_its_current_version(start_cluster):
    cluster = start_cluster(4)
    *published_receivers, absent_receiver = cluster.receivers
    damaged_receiver = published_receivers[0]
    push_versions(cluster, 1)
    absent_receiver.kill()
    arguments = ("send", generate_small_source(cluster, 2), "--version", "v2")
    sender = start_operation(cluster, *arguments)
    for receiver in published_receivers:
        wait_for_current_label(receiver, "v2")
    sender.terminate()
    cluster.start_receivers([absent_receiver])
    run_operation(cluster, *arguments, *select_members(absent_receiver))

    paths = damaged_receiver.get_current_directory(DATASET).rglob("*")
    next(path for path in paths if path.is_file() and path.stat().st_size > 0).unlink()
    damaged_receiver.run_command("verify", DATASET)

    result = damaged_receiver.run_command("wait", DATASET, "--version", "v2", "--timeout", "15s")
    with expect_bug():
        assert result.returncode == 0, result.stderr
