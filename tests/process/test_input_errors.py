"""An error in a sender's source, name service or state is never taken for an empty input or for a usage error."""

import errno
import os
import socket
import struct

import pytest
from support import (
    DATASET,
    MB,
    build_preload_wrapper,
    check_delivery,
    generate_source,
    probe_gate,
    push_dataset,
    start_slow_push,
)

from tools.testbed.datasets import invert_bytes, write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(2, data_path=DataPath.LOOPBACK, mtu=60000)


@pytest.fixture
def start_faulty_send(cluster, input_faults):
    def start(source, *options, state_name="state", **faults):
        arguments = ["send", source, "--dataset", DATASET, "--version", "v1", *options]
        wrapper = build_preload_wrapper(input_faults, **faults)
        return cluster.start_sender(DATASET, arguments, wrapper=wrapper, state_directory=cluster.directory / state_name)

    return start


def test_directory_whose_listing_fails_with_enoent_fails_the_send(cluster, start_faulty_send):
    source = generate_source(cluster)
    write_seeded_file(source / "automount/file", 1000, seed=1)
    sender = start_faulty_send(source, FAULT_UNLISTABLE_NAME="automount")
    assert sender.wait_for_exit(60) == 1
    assert "automount: No such file" in sender.read_log()
    push_dataset(cluster, source, "--version", "v1")


def test_excluded_directory_may_vanish_during_the_scan(cluster, start_faulty_send):
    source = generate_source(cluster)
    (source / "scratch").mkdir()
    check_delivery(cluster, start_faulty_send(source, "--exclude", "/scratch/", FAULT_REMOVED_NAME="scratch"), source)


@pytest.mark.parametrize("option", ["--roster", "--listen", "--metrics"])
@pytest.mark.parametrize("status, expected_exit_code", [(socket.EAI_AGAIN, 1), (socket.EAI_NONAME, 2)])
def test_only_an_unknown_host_is_a_usage_error(cluster, start_faulty_send, option, status, expected_exit_code):
    roster_path = cluster.directory / "names.csv"
    roster_path.write_text("name,address\nfirst,localhost\n")
    value = roster_path if option == "--roster" else "localhost:0"
    sender = start_faulty_send(generate_source(cluster), option, value, FAULT_RESOLVER_STATUS=status)
    assert sender.wait_for_exit(60) == expected_exit_code
    assert "cannot resolve host" in sender.read_log()


def test_failed_group_lookup_fails_the_send_and_leaves_the_label_free(cluster, start_faulty_send):
    source = generate_source(cluster)
    source.chmod(0o750)
    sender = start_faulty_send(source, FAULT_GROUP_ERROR=errno.EIO)
    assert sender.wait_for_exit(60) == 1
    assert "cannot look up the group" in sender.read_log()
    push_dataset(cluster, source, "--version", "v1")
    assert cluster.receivers[0].get_current_directory(DATASET).stat().st_mode & 0o777 == 0o550
    masked = start_faulty_send(source, "--version", "v2", FAULT_GROUP_ERROR=0)
    assert masked.wait_for_exit(60) == 1
    assert "cannot look up the group" in masked.read_log()


def test_sender_without_state_refuses_a_group_that_has_lost_its_name(cluster, start_faulty_send):
    source = generate_source(cluster)
    source.chmod(0o750)
    push_dataset(cluster, source, "--version", "v1")
    for _ in range(2):  # The second run has the manifest of the first.
        sender = start_faulty_send(source, "--version", "v2", state_name="new", FAULT_GROUP_ERROR=0)
        assert sender.wait_for_exit(60) == 1
        assert "cannot look up the group" in sender.read_log()
    start_faulty_send(source, "--version", "v2", state_name="new").wait_for_report()
    assert cluster.receivers[0].get_current_directory(DATASET).stat().st_mode & 0o777 == 0o550


def encode_nfs4_acl(entries):
    """Takes entries in the notation of nfs4_acl(5), with the flag "i" and the permissions "r", "w" and "x"."""
    encoded = struct.pack(">I", len(entries))
    for kind, flags, name, permissions in (entry.split(":") for entry in entries):
        access = sum({"r": 0x1, "w": 0x2, "x": 0x20}[permission] for permission in permissions)
        encoded += struct.pack(">4I", "AD".index(kind), 0x8 if "i" in flags else 0, access, len(name))
        encoded += name.encode() + bytes(-len(name) % 4)
    return encoded


def test_copy_denies_what_an_nfs4_acl_denies_to_a_named_user(cluster, start_faulty_send):
    cases = {
        "denied": (["D::ann@lab:r", "A::EVERYONE@:r"], 0o400),
        "allowed-first": (["A::EVERYONE@:r", "D::ann@lab:r"], 0o444),
        "group-allowed-first": (["A::GROUP@:r", "D::ann@lab:r", "A::EVERYONE@:r"], 0o440),
        "inherit-only": (["D:i:ann@lab:r", "A::EVERYONE@:r"], 0o444),
        "write-denied": (["D::ann@lab:w", "A::EVERYONE@:r"], 0o444),
    }
    source, acl_directory = cluster.directory / "source", cluster.directory / "acls"
    acl_directory.mkdir()
    for name, (entries, _) in cases.items():
        write_seeded_file(source / name, 100, seed=1).chmod(0o644)
        (acl_directory / name).write_bytes(encode_nfs4_acl(entries))
    start_faulty_send(source, FAULT_NFS4_ACL_DIRECTORY=acl_directory).wait_for_report()
    copies = cluster.receivers[0].get_current_directory(DATASET).iterdir()
    modes = {path.name: path.stat().st_mode & 0o777 for path in copies}
    assert modes == {name: expected_mode for name, (_, expected_mode) in cases.items()}


@pytest.mark.parametrize("fault", ["FAULT_BLOCKED_LSTAT", "FAULT_BLOCKED_READ"])
@pytest.mark.parametrize("options", [["--deadline", "2s"], [], ["--dry-run"]])
def test_blocked_source_defeats_neither_the_deadline_nor_sigterm(cluster, start_faulty_send, fault, options):
    source = write_seeded_file(cluster.directory / "source/remote", 1000, seed=1).parent
    sender = start_faulty_send(source, *options, TMPDIR=cluster.directory, **{fault: "remote"})
    if "--deadline" not in options:
        wait_until(lambda: "the call is blocked" in sender.read_log(), "the sender is blocked")
        sender.terminate()
    assert sender.wait_for_exit(60) == 1
    if "--dry-run" not in options:
        report = sender.read_report()
        assert ("--deadline" if options else "interrupted") in report["error"]
        assert report["unconfirmed"] == [receiver.name for receiver in cluster.receivers]


def test_locked_state_is_a_failure_and_not_a_usage_error(cluster):
    first, source = start_slow_push(cluster, 30)
    second = cluster.start_send(source, DATASET)
    assert second.wait_for_exit(60) == 1
    assert "is locked" in second.read_log()
    first.check_running()


def test_sender_without_state_refuses_a_shrunken_source_on_a_split_fleet(cluster):
    source = write_seeded_file(cluster.directory / "source", 0, seed=1)
    os.truncate(source, 100 * MB)
    push_dataset(cluster, source)
    os.truncate(source, 101 * MB)
    cluster.start_send(source, DATASET, "--only", f"name={cluster.receivers[0].name}").wait_for_report()
    os.truncate(source, 1000)
    arguments = ["send", source, "--dataset", DATASET, "--version", "small"]
    sender = cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / "fresh-state")
    assert sender.wait_for_exit(60) in (1, 2)
    assert "--allow-shrink" in sender.read_log() + sender.read_output()
    assert [probe_gate(receiver, "small") for receiver in cluster.receivers] == [1, 1]


def test_sender_with_a_damaged_summary_takes_the_previous_size_from_the_members(cluster):
    source = write_seeded_file(cluster.directory / "source", 1000, seed=1)
    push_dataset(cluster, source)
    invert_bytes(next((cluster.directory / "state").rglob("summary")), 40)
    os.truncate(source, 0)
    for receiver in cluster.receivers:
        receiver.kill()
    sender = cluster.start_send(source, DATASET, "--version", "empty")
    wait_until(sender.get_status, "the sender is running")
    cluster.start_receivers()
    assert "--allow-shrink" in sender.wait_for_report(expected_exit_code=1)["error"]
    assert [probe_gate(receiver, "empty") for receiver in cluster.receivers] == [1, 1]
