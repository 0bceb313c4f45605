"""A sender whose state is behind the members' neither forks their stream nor displaces another sender."""

import shutil

import pytest

from stream_support import STREAM_NAME, run_tail, wait_for_offset
from take_over_support import (
    SHORT_TIMEOUT, copy_directory, flip_bit, generate_key, get_transfer_id, install_keys, kill_and_eject, run_take_over,
    start_confirmed_stream, write_and_confirm,
)
from test_stream_take_over import start_take_over, write_and_wait
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path


def resume_stream(cluster, state_name, *options, command=("sleep", 300)):
    arguments = ["stream", STREAM_NAME, "--input-offset", "spooled", *options, "--", *command]
    return cluster.start_sender(STREAM_NAME, arguments, state_directory=cluster.directory / state_name)


def start_stream_with_backup(cluster):
    """Confirms b"abcd". The state directory `backup` has b"ab"."""
    sender, sender_input = start_confirmed_stream(cluster, b"ab")
    copy_directory(sender, sender.state_directory, cluster.directory / "backup")
    write_and_confirm(sender, sender_input, b"cd", 4)
    return sender, sender_input


def check_next_stream_survives(cluster, live_state_name, stale_state_name):
    live_sender = resume_stream(cluster, live_state_name, command=("sh", "-c", "printf x; exec sleep 300"))
    for receiver in cluster.receivers:
        wait_for_offset(receiver, 1)
    for _ in range(2):
        report = resume_stream(cluster, stale_state_name).wait_for_report(1, timeout_s=30)
        assert "a newer sender has taken over" in report["error"]
    assert live_sender.is_running()
    assert [receiver.get_transfer(STREAM_NAME)["durable_offset"] for receiver in cluster.receivers] == [1, 1, 1]


def test_taken_over_sender_without_released_bytes_does_not_displace_the_next_stream(create_cluster):
    cluster = create_cluster()
    cluster.start_receivers(cluster.receivers[:2])
    sender, sender_input = cluster.start_stream(STREAM_NAME)
    write_and_wait(sender_input, b"ab", cluster.receivers[:2], 2)
    sender.kill()
    cluster.start_receivers(cluster.receivers[2:])
    start_take_over(cluster, "--end")[0].wait_for_report(timeout_s=60)

    check_next_stream_survives(cluster, "standby", "state")


def test_restored_sender_does_not_reopen_a_delivered_stream(cluster):
    sender, sender_input = start_stream_with_backup(cluster)
    sender_input.close()
    sender.wait_for_report(timeout_s=60)

    check_next_stream_survives(cluster, "state", "backup")


@pytest.mark.parametrize("receiver_keys", [("new",), ("original", "new")])
def test_restored_sender_with_a_new_key_fails_before_it_signs_a_frame(cluster, receiver_keys):
    start_stream_with_backup(cluster)[0].kill()
    generate_key(cluster, "new")
    install_keys(cluster, "receiver.key", *receiver_keys)
    install_keys(cluster, "sender.key", "new")

    for _ in range(2):
        report = resume_stream(cluster, "backup", command=("printf", "XX")).wait_for_report(1, timeout_s=30)
        assert "other stream contents" in report["error"] and report["bytes"] == 2


def test_take_over_with_restored_state_imports_the_later_bytes(cluster):
    start_stream_with_backup(cluster)[0].kill()

    assert run_take_over(cluster, host="backup") == 4


def test_resume_with_an_edited_roster_after_a_take_over_needs_the_previous_majority(cluster):
    *holders, lagging_receiver = cluster.receivers
    sender, sender_input = start_confirmed_stream(cluster, b"ab")
    kill_and_eject(sender, lagging_receiver)
    write_and_confirm(sender, sender_input, b"cd", 4)
    sender.kill()
    assert run_take_over(cluster, *SHORT_TIMEOUT) == 4
    for receiver in holders:
        receiver.kill()
    cluster.start_receivers([lagging_receiver])
    cluster.write_roster([lagging_receiver])
    resume_stream(cluster, "standby", "--deadline", "3s").wait_for_report(1, timeout_s=60)
    lagging_receiver.kill()
    cluster.start_receivers()
    cluster.write_roster(cluster.receivers)

    assert run_take_over(cluster, host="third") == 4


def test_only_the_later_of_two_take_overs_in_one_term_resumes(cluster):
    start_confirmed_stream(cluster, b"ab")[0].kill()
    for receiver in cluster.receivers:
        copy_directory(receiver.process, receiver.data_directory, cluster.directory / receiver.name)
    assert run_take_over(cluster, host="first") == 2
    # The second take-over finds the members as they were before the first one's fence.
    for receiver in cluster.receivers:
        receiver.kill()
        shutil.rmtree(receiver.data_directory)
        (cluster.directory / receiver.name).rename(receiver.data_directory)
    cluster.start_receivers()
    assert run_take_over(cluster, host="second") == 2

    assert "taken over" in resume_stream(cluster, "first", command=("printf", "XX")).wait_for_report(1, 60)["error"]

    resume_stream(cluster, "second", command=("printf", "cd")).wait_for_report(timeout_s=60)
    assert run_tail(cluster, cluster.receivers[0])[:2] == (0, b"abcd")


def test_take_over_keeps_the_input_that_the_members_never_got(cluster):
    sender, sender_input = start_confirmed_stream(cluster, b"ab")
    transfer_id = get_transfer_id(cluster.receivers[0])
    for receiver in cluster.receivers:
        receiver.kill()
    sender_input.write(b"cd")
    wait_until(lambda: sender.get_status()["spooled_offset"] == 4, "the input is spooled")
    sender.kill()
    cluster.start_receivers()
    assert run_take_over(cluster) == 2

    sender, _ = start_take_over(cluster, "--input-offset", 4, host="state")

    assert sender.wait_for_exit(60) == 2
    [directory] = sender.state_directory.glob("streams/*/unsent-*")
    assert str(directory) in sender.read_log()
    command = [get_binary_path(), "tail", STREAM_NAME, "--data-dir", directory]
    tail = cluster.start_process("tail", [*command, "--transfer", transfer_id, "--from-offset", 2], pipe_stdout=True)
    assert tail.stdout_pipe.read(2) == b"cd"


def test_sender_with_a_damaged_checkpoint_can_only_take_the_stream_over(cluster):
    sender, _ = start_confirmed_stream(cluster, b"ab")
    sender.kill()
    flip_bit(next(sender.state_directory.rglob("*.checkpoint")))

    sender = resume_stream(cluster, "state", command=("true",))

    assert sender.wait_for_exit(60) == 1 and "is damaged" in sender.read_log()
    assert run_take_over(cluster, host="state") == 2


def test_cancel_fails_unless_the_cancellation_is_stored(cluster):
    sender, sender_input = start_confirmed_stream(cluster, b"ab")
    (sender.state_directory / "streams" / STREAM_NAME / ".transfer.tmp" / "obstacle").mkdir(parents=True)

    assert run_treecast("cancel", STREAM_NAME, "--stream", "--state-dir", sender.state_directory).returncode == 1

    write_and_confirm(sender, sender_input, b"cd", 4)


def test_restored_sender_does_not_continue_a_cancelled_stream(cluster):
    sender, _ = start_confirmed_stream(cluster, b"ab")
    copy_directory(sender, sender.state_directory, cluster.directory / "backup")
    run_treecast("cancel", STREAM_NAME, "--stream", "--state-dir", sender.state_directory).check_returncode()
    for receiver in cluster.receivers:
        assert run_tail(cluster, receiver)[:2] == (1, b"ab")

    report = resume_stream(cluster, "backup", command=("printf", "cd")).wait_for_report(1, timeout_s=60)

    assert "was cancelled" in report["error"]
    assert run_tail(cluster, cluster.receivers[0])[:2] == (1, b"ab")
