"""What the sender's first data, the gates and the verdict do not wait for."""

import pytest
from support import DATASET, MB, build_preload_wrapper, check_delivery, probe_gate, push_dataset, start_operation

from tools.testbed.datasets import hash_files, write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(2, data_path=DataPath.LOOPBACK, mtu=60000)


@pytest.fixture
def start_faulty_send(cluster, input_faults):
    def start(source, *options, **faults):
        arguments = ["send", source, "--dataset", DATASET, "--version", "v1", *options]
        return cluster.start_sender(DATASET, arguments, wrapper=build_preload_wrapper(input_faults, **faults))

    return start


def get_file_digests(report):
    return {file["path"]: file["sha256"] for file in report["files"]}


@pytest.mark.parametrize("ending", ["release", "sigterm", "sigkill"])
def test_gates_and_the_verdict_do_not_wait_for_a_file_digest(cluster, start_faulty_send, ending):
    source = write_seeded_file(cluster.directory / "source/large", 10 * MB, seed=1).parent
    write_seeded_file(source / "small", 1000, seed=2)
    release_path = cluster.directory / "release"
    sender = start_faulty_send(source, FAULT_LONG_HASH_RELEASE=release_path)

    wait_until(lambda: "the report waits" in sender.read_log(), "only the digest is pending")
    assert sender.get_status()["state"] == "delivered"
    assert [probe_gate(receiver, "v1") for receiver in cluster.receivers] == [0, 0]

    if ending == "release":
        release_path.touch()
        assert get_file_digests(check_delivery(cluster, sender, source)) == hash_files(source)
    elif ending == "sigterm":
        sender.terminate()
        assert get_file_digests(check_delivery(cluster, sender, source)) == hash_files(source) | {"large": None}
    else:
        sender.kill()
        assert push_dataset(cluster, source)["version"] != "v1"  # An unfinished send would keep its label.


def test_switch_omits_the_digests_and_a_later_push_computes_them(cluster):
    source = write_seeded_file(cluster.directory / "source/large", 10 * MB, seed=1).parent
    config_path = cluster.directory / "send.toml"
    config_path.write_text("[send]\nno-file-digests = true\n")
    first = push_dataset(cluster, source, "--version", "v1", "--no-file-digests")
    second = push_dataset(cluster, source, "--version", "v2", "--config", config_path)
    third = push_dataset(cluster, source, "--version", "v3")

    assert get_file_digests(first) == get_file_digests(second) == {"large": None}
    assert get_file_digests(third) == hash_files(source)
    assert first["checksum"] == third["checksum"] and third["counters"]["data_bytes_sent"] < MB
    for version, report in (("v2", second), ("v3", third)):
        sender = start_operation(cluster, "rollback", "--version", version)
        assert check_delivery(cluster, sender, source)["files"] == report["files"]


def test_resumed_push_sends_before_it_has_read_the_sent_bytes_again(cluster, start_faulty_send):
    source = cluster.directory / "source"
    for name, size in (("first", 80 * MB), ("middle", 1000), ("rest", 100 * MB)):
        write_seeded_file(source / name, size, seed=name)
    sender = start_faulty_send(source, "--max-rate", "200mbit")
    for receiver in cluster.receivers:
        wait_until(lambda: receiver.get_transfer(DATASET).get("durable_offset", 0) > 85 * MB, "`middle` is stored")
    sender.kill()

    sender = start_faulty_send(source, FAULT_BLOCKED_READ="middle")
    for receiver in cluster.receivers:
        wait_until(lambda: receiver.get_transfer(DATASET)["durable_offset"] > 175 * MB, "`rest` is stored")
    wait_until(lambda: "the call is blocked" in sender.read_log(), "the sender compares `middle`")
    assert probe_gate(cluster.receivers[0], "v1") == 1
    sender.kill()

    assert get_file_digests(push_dataset(cluster, source, "--version", "v1")) == hash_files(source)


def test_requests_to_a_remote_source_overlap(cluster, start_faulty_send):
    source = cluster.directory / "source"
    for index in range(300):
        write_seeded_file(source / f"remote{index}", 10_000, seed=index)
    sender = start_faulty_send(source, FAULT_SLOW_PREFIX="remote")
    check_delivery(cluster, sender, source)
    assert "8 calls of fstatfs overlap" in sender.read_log()
    assert "8 calls of pread overlap" in sender.read_log()
