"""`send --standby` and `stream --standby`. The fault scenario `standby` kills, pauses and partitions leaders."""

import os
import re
import shutil
import subprocess

import pytest

from stream_support import STREAM_NAME, run_tail, wait_for_offset
from support import DATASET, MB, generate_source, get_ejections, probe_gate, push_dataset, start_operation
from systemd_support import boot_host
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.replaying_producer import ReplaySchedule
from tools.testbed.seeded_bytes import SeededBytes

SEED = 1
PERMANENT_EXIT_CODE = 9
SLOW_PUSH_BYTES = 24 * MB
SLOW_RATE = ("--max-rate", "4mbit")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(sender_options=("--permanent-failure-exit-code", str(PERMANENT_EXIT_CODE)))


@pytest.fixture
def schedule(cluster):
    return ReplaySchedule(cluster.directory / "schedule.json")


def wait_for_log(sender, text):
    wait_until(lambda: text in sender.read_log() or sender.check_running(), f"the sender logs {text!r}", 120)


def start_stream(cluster, schedule, host, *options, seed=SEED):
    arguments = ["stream", STREAM_NAME, "--standby", *options, "--", *schedule.get_command(seed)]
    return cluster.start_sender(STREAM_NAME, arguments, state_directory=cluster.directory / host)


def start_push(cluster, source, host, *options):
    arguments = ["send", source, "--dataset", DATASET, "--standby", *options]
    return cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / host)


def wait_as_standby(sender):
    wait_for_log(sender, "standby: the leader is")
    return sender


def produce_and_confirm(schedule, sender, offset):
    schedule.set_offset(offset)
    wait_until(lambda: sender.get_status().get("confirmed_offset") == offset, f"offset {offset} is confirmed", 120)


def start_stream_hosts(cluster, schedule, *options, offset=MB):
    leader = start_stream(cluster, schedule, "first", *options)
    produce_and_confirm(schedule, leader, offset)
    return leader, wait_as_standby(start_stream(cluster, schedule, "second", *options))


def start_slow_leader(cluster, source, *options):
    leader = start_push(cluster, source, "first", *SLOW_RATE, *options)
    version = wait_until(leader.get_status, "the leader runs")["version"]
    for receiver in cluster.receivers:
        wait_until(lambda: receiver.get_transfer(DATASET, version).get("durable_offset"), "a part is stored")
    return leader


def run_request(sender, command, *arguments):
    is_stream = ["--stream"] if sender.transfer_name == STREAM_NAME else []
    arguments = [command, sender.transfer_name, *arguments, *is_stream, "--state-dir", sender.state_directory]
    run_treecast(*arguments).check_returncode()


def check_output(tail, size):
    assert tail.stdout_pipe.read() == SeededBytes(SEED).read(size)
    assert tail.wait_for_exit(60) == 0


def list_streams(receiver):
    return receiver.run_command("tail", STREAM_NAME, "--list").stdout.splitlines()


def test_simultaneous_starts_elect_one_leader(cluster, schedule):
    tail = cluster.start_tail(cluster.receivers[0], STREAM_NAME)
    source = generate_source(cluster)
    streams = [start_stream(cluster, schedule, f"host{index}") for index in range(3)]
    pushes = [start_push(cluster, source, f"host{index}", "--version", "v1") for index in range(3)]
    for sender in streams:
        wait_for_log(sender, "standby: ")
    schedule.set_offset(1000, is_end=True)

    check_output(tail, 1000)
    for senders in (streams, pushes):
        reports = [sender.wait_for_report(timeout_s=120) for sender in senders]
        assert sorted(len(report["delivered"]) for report in reports) == [0, 0, 3]
        assert sum(report["leader"] is not None for report in reports) == 2
        assert sum("so this one does" in sender.read_log() for sender in senders) == 1
    assert len(list_streams(cluster.receivers[0])) == 1
    assert cluster.find_wrong_copies(source, DATASET) == {}


def test_returning_leader_becomes_a_standby_and_can_lead_again(cluster, schedule):
    leader, standby = start_stream_hosts(cluster, schedule)
    tail = cluster.start_tail(cluster.receivers[0], STREAM_NAME)
    leader.pause()
    produce_and_confirm(schedule, standby, 2 * MB)
    assert int(re.search(r"the producer starts at offset (\d+)", standby.read_log())[1]) < MB
    leader.resume()
    wait_for_log(leader, "this host is a standby again")
    produce_and_confirm(schedule, standby, 3 * MB)

    standby.kill()
    schedule.set_offset(4 * MB, is_end=True)
    check_output(tail, 4 * MB)
    assert len(leader.wait_for_report(timeout_s=120)["delivered"]) == 3
    assert not list(leader.state_directory.glob("streams/*/unsent-*"))

    returned = start_stream(cluster, schedule, "second")
    assert returned.wait_for_report(timeout_s=60)["leader"]
    newcomer = start_stream(cluster, schedule, "third")
    assert "had ended" in newcomer.wait_for_report(PERMANENT_EXIT_CODE, timeout_s=60)["error"]
    assert "the producer starts" not in returned.read_log() + newcomer.read_log()
    assert len(list_streams(cluster.receivers[0])) == 1


def test_stream_without_data_is_continued(cluster, schedule):
    tail = cluster.start_tail(cluster.receivers[0], STREAM_NAME)
    leader, standby = start_stream_hosts(cluster, schedule, offset=0)
    leader.kill()
    schedule.set_offset(1000, is_end=True)
    check_output(tail, 1000)
    assert len(standby.wait_for_report(timeout_s=120)["delivered"]) == 3
    assert len(list_streams(cluster.receivers[0])) == 1


def test_mismatching_overlap_adds_no_byte_and_leaves_the_stream_to_another_standby(cluster, schedule):
    tail = cluster.start_tail(cluster.receivers[0], STREAM_NAME)
    leader = start_stream(cluster, schedule, "first")
    produce_and_confirm(schedule, leader, 10_000)
    wrong_standby = wait_as_standby(start_stream(cluster, schedule, "second", seed=SEED + 1))
    leader.kill()
    schedule.set_offset(20_000, is_end=True)
    assert "the input differs" in wrong_standby.wait_for_report(PERMANENT_EXIT_CODE, timeout_s=120)["error"]

    start_stream(cluster, schedule, "third").wait_for_report(timeout_s=120)
    check_output(tail, 20_000)


def test_cancelled_stream_is_not_revived(cluster, schedule):
    leader, standby = start_stream_hosts(cluster, schedule)
    run_request(leader, "cancel")
    leader.wait_for_report(PERMANENT_EXIT_CODE, timeout_s=60)
    for sender in (standby, start_stream(cluster, schedule, "first"), start_stream(cluster, schedule, "third")):
        assert "was cancelled" in sender.wait_for_report(PERMANENT_EXIT_CODE, timeout_s=60)["error"]
        assert "the producer starts" not in sender.read_log()


def test_cancel_at_a_replaced_leader_fails(cluster, schedule):
    leader, standby = start_stream_hosts(cluster, schedule, offset=1000)
    leader.pause()
    produce_and_confirm(schedule, standby, 2000)
    arguments = ["cancel", STREAM_NAME, "--stream", "--state-dir", leader.state_directory]
    cancel = cluster.start_process("cancel", [get_binary_path(), *arguments])
    command = ["find", f"/proc/{cancel.pid}/fd", "-lname", "socket:*"]
    wait_until(lambda: subprocess.run(command, capture_output=True).stdout or not cancel.is_running(), "cancel waits")
    leader.resume()
    assert cancel.wait_for_exit(60) == 1
    produce_and_confirm(schedule, standby, 3000)


def test_ejections_outlast_two_leaders_and_delay_no_take_over(start_cluster):
    cluster = start_cluster(5)
    schedule = ReplaySchedule(cluster.directory / "schedule.json")
    running, dead = cluster.receivers[-2:]
    leader = start_stream(cluster, schedule, "first", "--eject-after", "3s")
    produce_and_confirm(schedule, leader, 1000)
    dead.kill()
    produce_and_confirm(schedule, leader, 2000)
    run_request(leader, "eject", running.name)
    for index, host in enumerate(["second", "third"]):
        leader.kill()
        leader = start_stream(cluster, schedule, host, "--eject-after", "1h")
        produce_and_confirm(schedule, leader, 3000 + index)

    schedule.end_stream()
    report = leader.wait_for_report(3, timeout_s=60)
    assert get_ejections(report) == {running.name: "operator", dead.name: "unreachable"}


def test_take_over_waits_for_a_silent_member_that_is_not_ejected(cluster, schedule):
    leader, standby = start_stream_hosts(cluster, schedule, "--eject-after", "1h", offset=1000)
    ahead, *others = cluster.receivers
    for receiver in others:
        receiver.kill()
    schedule.set_offset(2000)
    wait_for_offset(ahead, 2000)
    leader.kill()
    ahead.kill()
    cluster.start_receivers(others)
    wait_until(lambda: "resuming version" in others[0].process.read_log(), "the members are fenced")

    cluster.start_receivers([ahead])
    wait_for_log(standby, "continues at offset 2000")
    schedule.end_stream()
    assert len(standby.wait_for_report(timeout_s=60)["delivered"]) == 3


def test_new_base_ends_the_stream_and_a_host_with_the_old_base_yields(cluster, schedule):
    old_options, new_options = (("--end-previous", "--base", f"{DATASET}@{label}") for label in ("v1", "v2"))
    leader = start_stream(cluster, schedule, "first", *old_options)
    produce_and_confirm(schedule, leader, 1000)
    old_tail = cluster.start_tail(cluster.receivers[0], STREAM_NAME, *old_options[1:])
    refused = start_stream(cluster, schedule, "second", *new_options[1:])
    assert "--end-previous" in refused.wait_for_report(1, timeout_s=60)["error"]
    standby = wait_as_standby(start_stream(cluster, schedule, "second", *new_options))
    leader.kill()
    check_output(old_tail, 1000)
    produce_and_confirm(schedule, standby, 2000)

    returned = start_stream(cluster, schedule, "first", *old_options)
    assert "a later stream" in returned.wait_for_report(PERMANENT_EXIT_CODE, timeout_s=60)["error"]
    updated = wait_as_standby(start_stream(cluster, schedule, "first", *new_options))
    standby.kill()
    schedule.set_offset(3000, is_end=True)
    assert updated.wait_for_report(timeout_s=120)["base"] == f"{DATASET}@v2"
    assert run_tail(cluster, cluster.receivers[0], *new_options[1:])[:2] == (0, SeededBytes(SEED).read(3000))


def test_push_keeps_the_generated_label_and_the_operators_ejection(cluster):
    source = generate_source(cluster, SLOW_PUSH_BYTES)
    leader = start_slow_leader(cluster, source)
    version = leader.get_status()["version"]
    standby = wait_as_standby(start_push(cluster, shutil.copytree(source, cluster.directory / "copy"), "second"))
    run_request(leader, "eject", cluster.receivers[-1].name)
    leader.pause()

    report = standby.wait_for_report(3, timeout_s=120)
    assert (report["version"], get_ejections(report)) == (version, {cluster.receivers[-1].name: "operator"})
    leader.resume()
    assert leader.wait_for_report(timeout_s=60)["checksum"] == report["checksum"]
    assert cluster.find_wrong_copies(source, DATASET, cluster.receivers[:-1]) == {}


def test_push_is_not_continued_with_another_label_or_other_contents(cluster):
    source = generate_source(cluster, SLOW_PUSH_BYTES)
    leader = start_slow_leader(cluster, source, "--version", "v1")
    other_label = start_push(cluster, source, "second", "--version", "v2")
    assert "runs another command, for version v1" in other_label.wait_for_report(1, timeout_s=60)["error"]
    leader.kill()

    same_times = shutil.copytree(source, cluster.directory / "same-times")
    for path in filter(os.path.isfile, same_times.rglob("*")):
        path.write_bytes(path.read_bytes()[::-1])
        shutil.copystat(source / path.relative_to(same_times), path)
    for other_source, difference in ((same_times, "its bytes"), (generate_source(cluster, seed=2), "its files' names")):
        standby = start_push(cluster, other_source, other_source.name + "-state", "--version", "v1")
        assert standby.wait_for_exit(120) == 2
        assert f"the source differs in {difference}" in standby.read_log()

    start_push(cluster, source, "third", "--version", "v1").wait_for_report(timeout_s=120)
    assert cluster.find_wrong_copies(source, DATASET) == {}


@pytest.mark.parametrize("is_delivered", [False, True])
def test_push_yields_to_a_later_rollback(cluster, is_delivered):
    old_source = generate_source(cluster, seed=2)
    push_dataset(cluster, old_source, "--version", "v1")
    source = generate_source(cluster, SLOW_PUSH_BYTES)
    leader = start_slow_leader(cluster, source, "--version", "v2")
    standby = wait_as_standby(start_push(cluster, source, "second", "--version", "v2"))
    standby.pause()
    leader.kill()
    if is_delivered:
        start_push(cluster, source, "first", "--version", "v2").wait_for_report(timeout_s=120)
    start_operation(cluster, "rollback", "--version", "v1").wait_for_report(timeout_s=60)

    standby.resume()
    for sender in (standby, start_push(cluster, source, "first", "--version", "v2")):
        sender.wait_for_report(PERMANENT_EXIT_CODE, timeout_s=120)
    assert cluster.find_wrong_copies(old_source, DATASET) == {}


def test_cancelled_push_is_not_revived(cluster):
    source = generate_source(cluster, SLOW_PUSH_BYTES)
    leader = start_slow_leader(cluster, source, "--version", "v1")
    standby = wait_as_standby(start_push(cluster, source, "second", "--version", "v1"))
    run_request(leader, "cancel")
    leader.wait_for_report(PERMANENT_EXIT_CODE, timeout_s=60)
    for sender in (standby, start_push(cluster, source, "third", "--version", "v1")):
        assert "was cancelled" in sender.wait_for_report(PERMANENT_EXIT_CODE, timeout_s=60)["error"]
    assert probe_gate(cluster.receivers[0], "v1") != 0


def test_config_file_selects_standby_and_a_signal_or_deadline_ends_the_wait(cluster, schedule):
    config_path = cluster.directory / "treecast.toml"
    config_path.write_text("standby = true\n")
    leader = start_stream(cluster, schedule, "first")
    produce_and_confirm(schedule, leader, 1000)
    arguments = ["stream", STREAM_NAME, "--config", config_path, "--input-offset", "spooled", "--end-previous"]
    arguments += ["--stop-exit-code", "4", "--", *schedule.get_command(SEED)]
    standby = wait_as_standby(cluster.start_sender(STREAM_NAME, arguments))
    assert standby.terminate() == 4
    late = start_stream(cluster, schedule, "third", "--deadline", "1s")
    assert "--deadline" in late.wait_for_report(1, timeout_s=60)["error"]

    leader.terminate()
    arguments = ["stream", STREAM_NAME, "--config", config_path, "--end", "--no-standby"]
    cluster.start_sender(STREAM_NAME, arguments, state_directory=leader.state_directory).wait_for_report(timeout_s=60)


@pytest.mark.parametrize(("arguments", "message"), [
    (["stream", STREAM_NAME, "--standby"], "needs a COMMAND"),
    (["stream", STREAM_NAME, "--standby", "--take-over", "--", "true"], "--standby excludes"),
    (["stream", STREAM_NAME, "--standby", "--input-offset", "0", "--", "true"], "--standby excludes"),
    (["stream", STREAM_NAME, "--standby", "--force-roster", "--", "true"], "--standby excludes"),
    (["send", "missing-source", "--dataset", DATASET, "--standby"], "does not exist"),
])
def test_usage_errors(create_cluster, arguments, message):
    sender = create_cluster().start_sender(arguments[1], arguments)
    assert sender.wait_for_exit(30) == 2
    assert message in sender.read_log()


def test_packaged_units_wait_as_standbys_and_then_take_over(tmp_path):
    with boot_host(tmp_path) as host:
        host.write_file("/srv/treecast/reference/file", "content")
        producer = 'echo first | tail -c "+$((TREECAST_INPUT_OFFSET + 1))"\n'
        host.write_file("/etc/treecast/producers/updates", f"#!/bin/sh\n{producer}")
        host.run_script("""
            sed -i 's/^# standby = true/standby = true/' /etc/treecast/treecast.toml
            chmod +x /etc/treecast/producers/updates
            systemd-run --unit leader treecast stream updates --config /etc/treecast/treecast.toml \\
                --state-dir /run/leader -- sh -c 'printf fir; exec sleep infinity'
            until treecast status --state-dir /run/leader --json | grep -q '"confirmed_offset": *3'; do sleep 0.1; done
            systemctl start treecast-stream@updates treecast-send@reference
        """)
        log_path = host.root_directory / "var/log/units.log"
        wait_until(lambda: "updates: standby: the leader is" in log_path.read_text(), "the unit is a standby")
        host.run_script("systemctl kill --signal KILL leader")
        assert host.run_script("treecast tail updates --data-dir /var/lib/treecast") == "first\n"
        wait_until((host.root_directory / "var/lib/treecast/datasets/reference/current/file").exists, "it is pushed")
        assert "reference: standby: no other host leads" in log_path.read_text()
