"""Records and datagrams of another release are tolerated or named, and never cost stored data."""

import socket
import zlib

import pytest

from stored_release import encode_varints, read_record
from support import DATASET, generate_source, probe_gate, push_dataset
from tools.testbed.datasets import hash_files
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.fixture
def cluster(start_cluster):
    """One stopped receiver that holds two versions and a stream."""
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK)
    for seed in (1, 2):
        push_dataset(cluster, generate_source(cluster, seed=seed), "--version", f"v{seed}")
    sender, sender_input = cluster.start_stream("updates")
    sender_input.write(b"records")
    sender_input.close()
    sender.wait_for_report()
    cluster.receivers[0].process.terminate()
    return cluster


def list_records(directory):
    paths = [path for path in directory.rglob("*") if path.is_file() and path.read_bytes().startswith(b"TCR2")]
    assert len(paths) >= 6
    return paths


def test_each_record_of_an_unknown_format_is_an_error_and_nothing_is_deleted(cluster):
    receiver, source = cluster.receivers[0], generate_source(cluster, seed=3)

    def start_receiver():
        receiver.start()
        return receiver.process

    for directory, start_process in (
        (receiver.data_directory, start_receiver),
        (cluster.directory / "state" / "datasets", lambda: cluster.start_send(source, DATASET)),
    ):
        for path in list_records(directory):
            original = path.read_bytes()
            path.write_bytes(b"TCR3" + zlib.crc32(b"TCR3" + original[8:]).to_bytes(4, "little") + original[8:])
            digests = hash_files(directory)
            process = start_process()
            assert process.wait_for_exit(30) == 1 and f"{path}: it has format version 3" in process.read_log()
            assert hash_files(directory) == digests
            if path.match("labels/v1/record"):
                gate = receiver.run_command("wait", DATASET, "--version", "v1")
                assert gate.returncode == 1 and "format version 3" in gate.stderr
            path.write_bytes(original)


def test_unknown_field_in_every_record_is_skipped(cluster):
    receiver = cluster.receivers[0]
    for path in list_records(cluster.directory):
        if path.name != "receiver.status":  # Its body is JSON.
            body = read_record(path) + encode_varints(1000 << 3, 7)
            checksum = (zlib.crc32(body) ^ 0xFFFFFFFF).to_bytes(4, "little")
            path.write_bytes(b"TCR2" + checksum + encode_varints(len(body)) + body)
    assert (probe_gate(receiver, "v1"), probe_gate(receiver, "v2")) == (0, 0)
    assert receiver.run_command("tail", "updates").stdout == "records"
    cluster.start_receivers()
    wait_until(lambda: receiver.get_transfer(DATASET, "v2"), "the stored transfer is open")
    cluster.start_sender(DATASET, ["rollback", "--dataset", DATASET, "--version", "v1"]).wait_for_report()
    assert cluster.find_wrong_copies(cluster.directory / "source1", DATASET) == {}


def test_datagram_of_another_wire_version_is_named(create_cluster):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    ip_address, port = receiver.address.split(":")
    with socket.socket(type=socket.SOCK_DGRAM) as listener:
        listener.bind((ip_address, int(port)))
        sender = cluster.start_send(generate_source(cluster), DATASET)
        datagram = listener.recv(2000)
        sender.kill()
    cluster.start_receivers()
    with socket.socket(type=socket.SOCK_DGRAM) as old_sender:
        old_sender.sendto(b"\1" + datagram[1:], (ip_address, int(port)))
    wait_until(lambda: receiver.get_counter("wrong_version_packets") == 1, "the datagram is counted")
    assert "uses wire version 1 and this host uses 5" in receiver.run_command("status").stdout
    assert receiver.get_counter("authentication_failures") == 0
