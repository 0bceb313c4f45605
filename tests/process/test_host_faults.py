"""Hosts that are cloned, overloaded, out of disk space or out of date, and senders that overlap."""

import datetime
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from support import (
    DATASET,
    MB,
    ONE_MB_PER_S,
    build_preload_wrapper,
    check_delivery,
    generate_source,
    get_ejections,
    probe_gate,
    push_dataset,
    skip_unless_mounting_is_allowed,
    start_slow_push,
    wait_for_version,
)
from tools.testbed.datasets import hash_files
from tools.testbed.polling import wait_until
from tools.testbed.ports import reserve_port
from tools.testbed.spec import DataPath
from tools.testbed.tmpfs import mount_tmpfs


def test_rebooted_receiver_meets_a_different_transfer(cluster):
    """The second transfer has the same label, file names and sizes, but other contents."""
    first_sender, source = start_slow_push(cluster, 8, "--version", "v1")
    cluster.receivers[0].kill()
    first_sender.kill()
    for path in source.rglob("*.bin"):
        path.write_bytes(path.read_bytes()[::-1])
    arguments = ["send", source, "--dataset", DATASET, "--version", "v1"]
    second_sender = cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / "fresh-state")
    cluster.receivers[0].start()
    check_delivery(cluster, second_sender, source)


@pytest.mark.parametrize("data_path", [DataPath.FANOUT, DataPath.LOOPBACK])
def test_sender_resumes_at_another_address(start_cluster, data_path):
    cluster = start_cluster(data_path=data_path)
    with reserve_port() as port:
        sender, source = start_slow_push(cluster, 8, "--listen", f"127.2.0.1:{port}")
        wait_until(lambda: sender.get_status()["confirmed_offset"] >= 4 * MB, "half is confirmed")
        sender.kill()
        report = push_dataset(cluster, source, "--listen", f"127.2.0.2:{port}")
    assert report["counters"]["data_bytes_sent"] < 6 * MB


def test_older_of_two_senders_is_fenced(cluster):
    options = ["--version", "v1", "--eject-after", "10s"]
    older_sender, source = start_slow_push(cluster, 20, *options)
    older_sender.pause()
    cloned_state = cluster.directory / "cloned-state"
    subprocess.run(["cp", "--archive", older_sender.state_directory, cloned_state], check=True)
    older_sender.resume()
    arguments = ["send", source, "--dataset", DATASET, *options]
    check_delivery(cluster, cluster.start_sender(DATASET, arguments, state_directory=cloned_state), source)
    assert older_sender.wait_for_report(expected_exit_code=1, timeout_s=60)["ejected"] == []


@pytest.mark.parametrize("is_original_running", [True, False])
def test_cloned_host_confirms_for_nobody_else(create_cluster, is_original_running):
    cluster = create_cluster(5)
    original, replaced, *others = cluster.receivers
    clone = cluster.create_impostor(replaced, original.name)
    healthy_receivers = [original, *others] if is_original_running else others
    cluster.start_receivers([clone, *healthy_receivers])
    source = generate_source(cluster)
    report = cluster.start_send(source, DATASET, "--eject-after", "6s").wait_for_report(expected_exit_code=3)
    assert sorted(report["delivered"]) == [receiver.name for receiver in healthy_receivers]
    assert get_ejections(report)[replaced.name] == "wrong_name"
    assert cluster.find_wrong_copies(source, DATASET, healthy_receivers) == {}


def test_wall_clock_steps_have_no_effect(create_cluster, system_call_faults):
    cluster = create_cluster(loss=0.01)
    libraries = f"{system_call_faults}:{next(Path('/usr/lib').glob('*/faketime/libfaketimeMT.so.1'))}"
    events_path = cluster.directory / "events.jsonl"

    def set_clock_offset(node_name, offset):
        """Returns the wrapper that makes a process follow the offset."""
        path = cluster.directory / f"{node_name}.clock"
        path.with_suffix(".tmp").write_text(offset)
        path.with_suffix(".tmp").replace(path)
        switches = {"DONT_FAKE_MONOTONIC": 1, "FAKETIME_FORCE_MONOTONIC_FIX": 0, "NO_FAKE_STAT": 1}
        return build_preload_wrapper(libraries, FAKETIME_TIMESTAMP_FILE=path, FAKETIME_NO_CACHE=1, **switches)

    def start_send(source, version, clock_offset):
        arguments = ["send", source, "--dataset", DATASET, "--version", version, "--deadline", "1h", *ONE_MB_PER_S]
        arguments += ["--events", events_path]
        return cluster.start_sender(DATASET, arguments, wrapper=set_clock_offset("sender", clock_offset))

    for receiver in cluster.receivers:
        receiver.start(wrapper=set_clock_offset(receiver.name, "+0"))
    source = generate_source(cluster, 6 * MB)
    sender = start_send(source, "v1", "+0")
    wait_until(lambda: sender.get_status().get("confirmed_offset"), "a part is confirmed")
    set_clock_offset("sender", "+800d")
    for receiver, offset in zip(cluster.receivers, ("-400d", "+400d")):
        set_clock_offset(receiver.name, offset)
    report = check_delivery(cluster, sender, source)
    last_event = json.loads(events_path.read_text().splitlines()[-1])
    assert datetime.datetime.fromisoformat(last_event["time"]).timestamp() > time.time() + 799 * 86400
    assert report["duration_s"] < 3600

    newer_source = generate_source(cluster, seed=2)
    check_delivery(cluster, start_send(newer_source, "v2", "-800d"), newer_source)


def test_busy_cores_cause_no_ejection(create_cluster):
    cluster = create_cluster(loss=0.01)
    one_core = ["taskset", "--cpu-list", max(os.sched_getaffinity(0))]
    for _ in range(4):
        cluster.start_process("job", [*one_core, sys.executable, "-c", "while True: pass"])
    for receiver in cluster.receivers:
        receiver.start(wrapper=one_core)
    check_delivery(cluster, *start_slow_push(cluster, 12, "--eject-after", "10s", "--min-rate", "1mbit"))


def check_storage_ejection(cluster, sender, published_source):
    """The first receiver's disk fails in the push of v2."""
    receiver = cluster.receivers[0]
    report = sender.wait_for_report(expected_exit_code=3, timeout_s=120)
    assert get_ejections(report) == {receiver.name: "storage_error"}
    assert (probe_gate(receiver, "v1"), probe_gate(receiver, "v2")) == (0, 3)
    assert hash_files(receiver.get_current_directory(DATASET)) == hash_files(published_source)


def test_full_disk_is_ejected_and_keeps_the_published_version(create_cluster):
    skip_unless_mounting_is_allowed()
    cluster = create_cluster()
    cluster.resources.enter_context(mount_tmpfs(cluster.receivers[0].data_directory, 8 * MB))
    cluster.start_receivers()
    published_source = generate_source(cluster)
    push_dataset(cluster, published_source, "--version", "v1")
    sender = cluster.start_send(generate_source(cluster, 16 * MB, seed=2), DATASET, "--version", "v2")
    check_storage_ejection(cluster, sender, published_source)


def test_failed_sync_is_ejected_and_keeps_the_published_version(create_cluster, system_call_faults):
    cluster = create_cluster()
    trigger_path = cluster.directory / "fail-sync"
    cluster.receivers[0].start(wrapper=build_preload_wrapper(system_call_faults, FAULT_SYNC_TRIGGER_FILE=trigger_path))
    cluster.start_receivers(cluster.receivers[1:])
    published_source = generate_source(cluster)
    push_dataset(cluster, published_source, "--version", "v1")
    sender, _ = start_slow_push(cluster, 6, "--version", "v2", seed=2)
    trigger_path.touch()
    check_storage_ejection(cluster, sender, published_source)


@pytest.mark.parametrize("file_count, variables", [(3, {}), (300, {}), (300, {"FAULT_OVERLAY": 1})])
def test_write_back_error_that_another_process_saw_first_is_ejected(
    create_cluster, system_call_faults, file_count, variables
):
    cluster = create_cluster()
    wrapper = build_preload_wrapper(system_call_faults, FAULT_WRITE_BACK_FILE=f"part{file_count // 2}", **variables)
    cluster.receivers[0].start(wrapper=wrapper)
    cluster.start_receivers(cluster.receivers[1:])
    published_source = generate_source(cluster)
    push_dataset(cluster, published_source, "--version", "v1")
    source = cluster.directory / "parts"
    source.mkdir()
    for index in range(file_count):
        (source / f"part{index}").write_text(f"contents {index}")
    sender = cluster.start_send(source, DATASET, "--version", "v2")
    check_storage_ejection(cluster, sender, published_source)
    assert "cannot sync" in sender.read_log()


def test_dropped_receiver_gets_the_notice_every_time_and_a_way_back(start_cluster):
    cluster = start_cluster(4)
    receiver = cluster.receivers[-1]
    sender, source = start_slow_push(cluster, 12, "--version", "v1", "--eject-after", "4s", "--catch-up-rate", "16mbit")
    wait_until(lambda: sender.get_status()["confirmed_offset"], "a part is confirmed")
    receiver.kill()
    report = sender.wait_for_report(expected_exit_code=3)
    assert get_ejections(report) == {receiver.name: "unreachable"}
    assert not report["ejected"][0]["notice_acknowledged"]
    for _ in range(3):
        receiver.kill()
        receiver.start()
        wait_until(lambda: receiver.get_transfer(DATASET).get("ejection_reason") == "unreachable", "it has the notice")
    wait_for_version(receiver, "v1")
    assert cluster.find_wrong_copies(source, DATASET) == {}
