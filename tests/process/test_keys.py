"""Without the cluster key nobody reads, injects or confirms data. Without the sender key nobody publishes."""

import signal
import stat
import sys
from pathlib import Path

import pytest

from support import DATASET, ONE_MB_PER_S, check_delivery, generate_source, get_ejections, push_dataset, start_slow_push
from tools.testbed.fabrics import MULTICAST_GROUP
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def generate_foreign_keys(cluster):
    directory = cluster.directory / "foreign-keys"
    run_treecast("keygen", "--output-dir", directory).check_returncode()
    return directory


def test_keygen_writes_private_files_and_never_overwrites(tmp_path):
    assert run_treecast("keygen", "--output-dir", tmp_path).returncode == 0
    contents = {path: path.read_bytes() for path in tmp_path.iterdir()}
    assert {path.name: stat.S_IMODE(path.stat().st_mode) for path in contents} == {
        "sender.key": 0o600,
        "receiver.key": 0o600,
    }
    assert run_treecast("keygen", "--output-dir", tmp_path).returncode == 2
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == contents


def test_receiver_with_a_wrong_key_gets_nothing_and_says_so(create_cluster):
    cluster = create_cluster()
    replaced, *others = cluster.receivers
    outsider = cluster.create_impostor(replaced, replaced.name, generate_foreign_keys(cluster) / "receiver.key")
    cluster.start_receivers([outsider, *others])
    sender = cluster.start_send(generate_source(cluster), DATASET, "--eject-after", "5s")
    assert get_ejections(sender.wait_for_report(expected_exit_code=3)) == {outsider.name: "never_seen"}
    status = outsider.get_status()
    assert (status["transfers"], status["counters"]["payload_bytes_received"]) == ([], 0)
    assert any("key" in warning for warning in status["warnings"])


def test_sender_with_a_wrong_key_publishes_nothing(cluster):
    source, other_source = generate_source(cluster), generate_source(cluster, seed=2)
    push_dataset(cluster, source, "--version", "v1")
    foreign_key = generate_foreign_keys(cluster) / "sender.key"
    for key_path, expected_code in (cluster.key_directory / "receiver.key", 2), (foreign_key, 1):
        sender = cluster.start_send(other_source, DATASET, "--key", key_path, "--eject-after", "3s")
        assert sender.wait_for_exit(60) == expected_code
    assert cluster.find_wrong_copies(source, DATASET) == {}


def test_sighup_reloads_the_keys_during_a_push(cluster):
    key_path, new_keys = cluster.key_directory / "receiver.key", generate_foreign_keys(cluster)
    old_line, new_line = key_path.read_text(), (new_keys / "receiver.key").read_text()

    def reload_keys(text, expected_log_text):
        key_path.write_text(text)
        for process in (receiver.process for receiver in cluster.receivers):
            process.send_signal(signal.SIGHUP)
            wait_until(lambda: process.check_running() or expected_log_text in process.read_log(), "keys are reloaded")

    sender, source = start_slow_push(cluster, 3)
    reload_keys("no key", "keeping the previous keys")
    reload_keys(new_line + old_line, "reloaded 2 key")
    check_delivery(cluster, sender, source)
    reload_keys(new_line, "reloaded 1 key")
    new_source = generate_source(cluster, seed=2)
    assert cluster.start_send(new_source, DATASET, "--eject-after", "2s").wait_for_exit(60) == 1
    assert cluster.receivers[0].run_command("wait", DATASET, "--any-version", "--timeout", "0s").returncode == 0
    push_dataset(cluster, new_source, "--key", new_keys / "sender.key")


def test_group_traffic_is_encrypted_and_replayed_or_malformed_datagrams_change_nothing(start_cluster):
    cluster = start_cluster(data_path=DataPath.MULTICAST)
    host, capture_path = cluster.get_network()[cluster.receivers[0].name], cluster.directory / "capture"

    def start_group_tool(action):
        command = [sys.executable, Path(__file__).with_name("group_tool.py"), action, MULTICAST_GROUP, capture_path]
        return cluster.start_process(action, host.wrap_command(command))

    capture = start_group_tool("capture")
    wait_until(capture_path.exists, "the capture has started")
    plaintext_source = cluster.directory / "confidential.txt"
    plaintext_source.write_text("".join(f"confidential {index}\n" for index in range(100_000)))
    push_dataset(cluster, plaintext_source, "--version", "v1", *ONE_MB_PER_S)
    capture.kill()
    datagrams = [bytes.fromhex(line) for line in capture_path.read_text().splitlines()]
    assert len(datagrams) > 100
    assert not any(b"confidential" in datagram for datagram in datagrams)

    sender, source = start_slow_push(cluster, 6, "--version", "v2")
    assert start_group_tool("replay").wait_for_exit() == 0
    check_delivery(cluster, sender, source)
    assert start_group_tool("replay").wait_for_exit() == 0
    assert cluster.find_wrong_copies(source, DATASET) == {}
    assert all(receiver.is_running() for receiver in cluster.receivers)


@pytest.mark.parametrize("mode, has_warning", [(0o640, False), (0o644, True)])
def test_world_readable_key_causes_a_warning(create_cluster, mode, has_warning):
    cluster = create_cluster(1)
    for path in cluster.key_directory.iterdir():
        path.chmod(mode)
    cluster.start_receivers()
    sender = cluster.start_send(generate_source(cluster), DATASET)
    sender.wait_for_report()
    for process in (sender, cluster.receivers[0].process):
        assert (".key is readable by all users" in process.read_log()) == has_warning
