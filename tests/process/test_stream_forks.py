"""Two copies of a sender's state have continued one stream differently."""

import shutil

from stream_support import STREAM_NAME, run_tail, wait_for_offset
from support import get_ejections
from take_over_support import (
    copy_directory, get_transfer_id, kill_and_eject, lose_sender_with_ahead_member, run_take_over,
    start_confirmed_stream, wait_for_take_over_offset, write_and_confirm,
)
from test_stale_stream_sender import resume_stream
from test_stream_take_over import start_take_over

from tools.testbed.polling import wait_until


def resume_with_text(cluster, state_name, text, *options):
    return resume_stream(cluster, state_name, *options, command=("sh", "-c", f"printf {text}; exec sleep 300"))


def test_longer_state_of_another_branch_can_only_take_the_stream_over(cluster):
    sender, sender_input = start_confirmed_stream(cluster, b"ab")
    copy_directory(sender, sender.state_directory, cluster.directory / "backup")
    for receiver in cluster.receivers:
        receiver.kill()
    sender_input.write(b"XXXXXX")
    wait_until(lambda: sender.get_status()["spooled_offset"] == 8, "the input is spooled")
    sender.kill()
    cluster.start_receivers()
    live_sender = resume_with_text(cluster, "backup", "cd")
    wait_until(lambda: live_sender.get_status().get("confirmed_offset") == 4, "the other branch is confirmed")

    report = resume_with_text(cluster, "state", "YY").wait_for_report(1, timeout_s=60)

    assert "other stream contents" in report["error"] and report["bytes"] == 8
    assert live_sender.is_running()
    live_sender.kill()
    assert run_take_over(cluster, host="state") == 4
    assert list(sender.state_directory.glob("streams/*/unsent-*"))


def test_fork_on_a_minority_ejects_it_and_keeps_the_stream(cluster):
    ahead_receiver, *other_receivers = cluster.receivers
    sender, sender_input = start_confirmed_stream(cluster, b"ab")
    copy_directory(sender, sender.state_directory, cluster.directory / "backup")
    lose_sender_with_ahead_member(cluster, sender, sender_input, b"cd", 4)
    shutil.rmtree(sender.state_directory)
    (cluster.directory / "backup").rename(sender.state_directory)
    sender, sender_input = cluster.start_stream(STREAM_NAME, "--input-offset", 2)
    sender_input.write(b"CD")
    wait_for_offset(other_receivers[0], 4)

    cluster.start_receivers([ahead_receiver])

    wait_until(lambda: not sender.is_running() or sender.get_status().get("ejected_count"), "the fork is proven")
    assert sender.is_running()
    sender_input.write(b"EF")
    sender_input.close()
    assert get_ejections(sender.wait_for_report(3, timeout_s=60)) == {ahead_receiver.name: "version_conflict"}
    assert run_tail(cluster, other_receivers[0])[:2] == (0, b"abCDEF")
    assert run_tail(cluster, ahead_receiver)[:2] == (3, b"abcd")


def test_overlapping_take_overs_do_not_share_a_suffix(cluster):
    first_receiver, *other_receivers = cluster.receivers
    start_confirmed_stream(cluster, b"ab")[0].kill()
    for receiver in other_receivers:
        copy_directory(receiver.process, receiver.data_directory, cluster.directory / receiver.name)
    sender, _ = start_take_over(cluster, "--input-offset", 2, host="first")
    wait_until(lambda: get_transfer_id(first_receiver).endswith(".1"), "the first take-over has resumed")
    sender.kill()
    # The second take-over finds the members as they were before the first one's fence.
    first_receiver.kill()
    for receiver in other_receivers:
        receiver.kill()
        shutil.rmtree(receiver.data_directory)
        (cluster.directory / receiver.name).rename(receiver.data_directory)
    cluster.start_receivers(other_receivers)
    record_path = next(other_receivers[0].data_directory.glob(f"transfers/*{STREAM_NAME}"))
    unfenced_record = record_path.read_bytes()
    options = ("--input-offset", 2, "--", "printf", "cd")
    sender, _ = start_take_over(cluster, *options, host="second")
    wait_until(lambda: record_path.read_bytes() != unfenced_record, "the second fence is stored", timeout_s=60)
    cluster.start_receivers([first_receiver])

    assert sender.wait_for_exit(60) == 1 and "concurrent take-over" in sender.read_log()
    start_take_over(cluster, *options, host="second")[0].wait_for_report(timeout_s=60)
    assert get_transfer_id(first_receiver).endswith(".2")


def start_take_over_until_fence(cluster, host, transfer_id):
    """Returns a sender that has stopped between finding the stream and fencing it."""
    state_directory = cluster.directory / host
    import_path = state_directory / "streams" / STREAM_NAME / "transfers" / f"{transfer_id}.import"
    tracer = ["strace", "-D", "-P", import_path, "-e", "inject=mkdir,mkdirat:signal=SIGSTOP:when=1"]
    arguments = ["stream", STREAM_NAME, "--take-over", "--", "true"]
    sender = cluster.start_sender(STREAM_NAME, arguments, state_directory=state_directory, wrapper=tracer)
    wait_until(lambda: "stopped by SIGSTOP" in sender.read_log(), f"{host} has found the stream")
    return sender


def test_members_accept_one_fence_per_term(cluster):
    start_confirmed_stream(cluster, b"ab")[0].kill()
    transfer_id = get_transfer_id(cluster.receivers[0])
    first, second = (start_take_over_until_fence(cluster, host, transfer_id) for host in ("first", "second"))
    first.resume()
    assert wait_for_take_over_offset(first) == 2

    second.resume()

    assert wait_for_take_over_offset(second) is None and "concurrent take-over" in second.read_log()


def test_resume_does_not_wait_for_the_ejected_half_of_the_roster(start_cluster):
    cluster = start_cluster(2)
    sender, _ = start_confirmed_stream(cluster, b"ab")
    kill_and_eject(sender, cluster.receivers[1])
    sender.kill()

    sender = resume_stream(cluster, "state", "--eject-after", "10m", command=("printf", "cd"))

    assert sender.wait_for_report(3, timeout_s=40)["bytes"] == 4


def test_wiped_members_do_not_let_a_restored_sender_resume(cluster):
    holder, *wiped_receivers = cluster.receivers
    sender, sender_input = start_confirmed_stream(cluster, b"a")
    write_and_confirm(sender, sender_input, b"b", 2)  # The spool stores the first release point before this byte.
    copy_directory(sender, sender.state_directory, cluster.directory / "backup")
    write_and_confirm(sender, sender_input, b"cd", 4)
    sender.kill()
    holder.kill()
    for receiver in wiped_receivers:
        receiver.kill()
        shutil.rmtree(receiver.data_directory)
    cluster.start_receivers(wiped_receivers)

    sender = resume_with_text(cluster, "backup", "XX", "--eject-after", "2s", "--deadline", "8s")

    assert sender.wait_for_report(1, timeout_s=60)["bytes"] == 2
