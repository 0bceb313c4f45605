"""Transfers finish after a failed sync or an unreadable record."""

import re

import pytest
from decision_support import generate_small_source, get_record_path, push_versions
from known_bugs import expect_bug
from storage_support import requires_root
from stream_support import STREAM_NAME
from support import DATASET, MB, ONE_MB_PER_S, build_preload_wrapper, get_dataset_directory, get_ejections
from test_unreadable_blocks import BtrfsDisk

from tools.testbed.datasets import invert_bytes, write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

pytestmark = requires_root


# The label's vote is synced 2 s before the end, so with 3 MB it can be the first sync that fails.
@pytest.mark.parametrize("size_mb", [3, 10])
@pytest.mark.parametrize("has_inotify", [True, False])
def test_push_is_published_after_a_failed_sync(create_cluster, system_call_faults, has_inotify, size_mb):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    trigger_path = cluster.directory / "fail-sync"
    wrapper = ["strace", "-D", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=inotify_add_watch"]
    wrapper += [] if has_inotify else ["-e", "inject=inotify_add_watch:error=ENOSPC"]
    receiver.start(wrapper=[*wrapper, *build_preload_wrapper(system_call_faults, FAULT_SYNC_TRIGGER_FILE=trigger_path)])
    receiver.wait_until_ready()
    source = write_seeded_file(cluster.directory / "source/file", size_mb * MB, "file").parent
    sender = cluster.start_send(source, DATASET, "--version", "v1", *ONE_MB_PER_S)
    wait_until(lambda: receiver.get_transfer(DATASET).get("durable_offset"), "a part is stored")
    trigger_path.touch()
    if size_mb == 3:
        wait_until(lambda: re.search("sync .*Input/output error", receiver.process.read_log()), "a sync has failed")
    else:
        wait_until(lambda: any(get_dataset_directory(receiver).glob("logs/*/sync-failed")), "a data sync has failed")
    sender.wait_for_exit(60)
    trigger_path.unlink()
    receiver.kill()
    receiver.start(wrapper=wrapper)
    sender = cluster.start_send(source, DATASET, "--version", "v1", "--deadline", "60s" if has_inotify else "10s")
    exit_code = sender.wait_for_exit(90)
    with expect_bug():
        assert exit_code == 0, sender.read_log()


@pytest.mark.parametrize("fault", ["changed", "unreadable"])
def test_damaged_desired_state_ejects_no_member(create_cluster, fault):
    cluster = create_cluster(data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    disk = BtrfsDisk(cluster, receiver)
    cluster.start_receivers()
    push_versions(cluster, 2)
    receiver.process.terminate()
    path = get_record_path(receiver)
    disk.corrupt_block(path) if fault == "unreadable" else invert_bytes(path, 30)
    sender = cluster.start_send(generate_small_source(cluster, 3), DATASET, "--version", "v3")
    wait_until(sender.get_status, "the sender is running")
    receiver.start()
    sender.wait_for_exit(60)
    assert get_ejections(sender.read_report()) == {}


@pytest.mark.parametrize("fault", ["changed", "unreadable"])
def test_damaged_synced_end_of_a_sender_stops_no_resume(create_cluster, fault):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    disk = BtrfsDisk(cluster, cluster.create_impostor(cluster.receivers[0], "sender-disk"))
    cluster.start_receivers()

    def start_stream(*producer):
        arguments = ["stream", STREAM_NAME, "--input-offset", "spooled", "--", *producer]
        return cluster.start_sender(STREAM_NAME, arguments, state_directory=disk.directory)

    sender = start_stream("sh", "-c", 'echo first; while kill -0 "$PPID"; do sleep 0.1; done')
    wait_until(lambda: cluster.receivers[0].get_transfer(STREAM_NAME).get("durable_offset"), "the line is stored")
    sender.kill()
    [path] = disk.directory.glob(f"streams/{STREAM_NAME}/transfers/*/*.synced")
    disk.corrupt_block(path) if fault == "unreadable" else invert_bytes(path, 12)
    sender = start_stream("echo", "second")
    exit_code = sender.wait_for_exit(60)
    with expect_bug():
        assert exit_code == 0, sender.read_log()
