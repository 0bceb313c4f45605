"""A key rotation forgets no decision."""

import signal
import time

import pytest
from support import DATASET, generate_source, probe_gate, push_dataset, start_operation
from test_keys import generate_foreign_keys
from test_labels import write_generation

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


class KeyFiles:
    """Writes the keys "old" and "new" to the cluster's key files."""

    def __init__(self, cluster):
        self.cluster = cluster
        directories = {"old": cluster.key_directory, "new": generate_foreign_keys(cluster)}
        self.lines = {
            (name, path.name): path.read_text() for name in directories for path in directories[name].iterdir()
        }

    def write_file(self, file_name, names):
        (self.cluster.key_directory / file_name).write_text("".join(self.lines[name, file_name] for name in names))

    def set_sender_keys(self, *names):
        self.write_file("sender.key", names)

    def set_receiver_keys(self, *names):
        self.write_file("receiver.key", names)
        for process in (receiver.process for receiver in self.cluster.receivers if receiver.is_running()):
            reload_count = process.read_log().count("reloaded")
            process.send_signal(signal.SIGHUP)
            wait_until(lambda: process.read_log().count("reloaded") > reload_count, "the keys are reloaded")

    def start_rotation(self, *sender_keys):
        self.set_receiver_keys("old", "new")
        self.set_sender_keys(*sender_keys)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, data_path=DataPath.LOOPBACK, receiver_options=("--stream-retention", "20MB"))


@pytest.fixture
def keys(cluster):
    return KeyFiles(cluster)


@pytest.fixture
def source(cluster):
    return generate_source(cluster, 1000)


def get_current_label(receiver):
    link = receiver.get_current_directory(DATASET)
    return link.resolve().name if link.exists() else None


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("command, expected_label", [(["rollback", "--version", "v1"], "v1"), (["retire"], None)])
def test_decisions_return_with_their_key(cluster, keys, command, expected_label, is_restarted):
    for seed in (1, 2):
        push_dataset(cluster, generate_source(cluster, 1000, seed), "--version", f"v{seed}")
    *informed, stale = cluster.receivers
    stale.process.terminate()
    start_operation(cluster, *command, "--eject-after", "3s").wait_for_report(expected_exit_code=3)
    keys.set_receiver_keys("new")
    for receiver in informed if is_restarted else []:
        receiver.process.terminate()
        cluster.start_receivers([receiver])
    keys.set_receiver_keys("old", "new")
    cluster.start_receivers([stale])
    wait_until(lambda: get_current_label(stale) == expected_label, "the stale member follows the others")
    assert [get_current_label(receiver) for receiver in informed] == [expected_label] * 2


@pytest.mark.parametrize(
    "sender_keys, state_name", [(["new"], "state"), (["new", "old"], "empty-state"), (["new"], "empty-state")]
)
def test_revoke_refuses_the_fleet_version_of_the_old_key(cluster, keys, source, sender_keys, state_name):
    push_dataset(cluster, source, "--version", "v1")
    keys.start_rotation(*sender_keys)
    selectors = [f"--only=name={receiver.name}" for receiver in cluster.receivers[:2]]
    cluster.start_send(generate_source(cluster, 1000, seed=2), DATASET, *selectors).wait_for_report()
    assert start_operation(cluster, "revoke", "--version", "v1", state_name=state_name).wait_for_exit(60) == 2
    assert get_current_label(cluster.receivers[2]) == "v1"


def test_contents_of_the_fleet_version_of_the_old_key_stay_exempt(cluster, keys, source):
    for label in ("v1", "v2"):
        push_dataset(cluster, source, "--version", label)
    keys.start_rotation("new")
    start_operation(cluster, "revoke", "--version", "v1").wait_for_report()
    push_dataset(cluster, source, "--version", "v3")


@pytest.mark.slow
def test_full_record_of_the_old_key_does_not_block_a_commit(cluster, keys, source):
    for index in range(64):
        cluster.start_send(source, DATASET, "--version", f"v{index}").wait_for_report()
    start_operation(cluster, "send", source, "--version", "manual", state_name="other-state").wait_for_report()
    keys.start_rotation("new")
    push_dataset(cluster, source, "--version", "rotated", "--deadline", "30s")
    start_operation(cluster, "revoke", "--version", "v8", "--deadline", "30s").wait_for_report()


def test_member_that_returns_with_only_the_new_key_follows_a_retirement(cluster, keys, source):
    push_dataset(cluster, source, "--version", "v1")
    stale = cluster.receivers[-1]
    stale.process.terminate()
    start_operation(cluster, "retire", "--eject-after", "3s").wait_for_report(expected_exit_code=3)
    keys.start_rotation("new")
    cluster.start_send(source, "other", "--eject-after", "3s").wait_for_report(expected_exit_code=3)
    keys.set_receiver_keys("new")
    cluster.start_receivers([stale])
    wait_until(lambda: probe_gate(stale, "v1") == 1, "the gate of the retired dataset is closed")


@pytest.mark.parametrize("sender_keys", [["new"], ["new", "old"]])
def test_new_key_passes_a_generation_that_is_ahead_of_the_clock(cluster, keys, source, sender_keys):
    write_generation(cluster.directory / "state/datasets" / DATASET, int((time.time() + 600) * 1e6))
    push_dataset(cluster, source)
    keys.start_rotation(*sender_keys)
    start_operation(cluster, "send", source, "--eject-after", "20s", state_name="other-state").wait_for_report()


def test_members_answer_under_the_key_of_the_request(cluster, keys, source):
    for label in ("v1", "v2"):
        push_dataset(cluster, source, "--version", label)
    options = ["--buffer", "20MB", "--max-rate", "100mbit", "--", "cat", "/dev/zero"]
    stream = cluster.start_sender("updates", ["stream", "updates", *options])
    for receiver in cluster.receivers:
        wait_until(lambda: receiver.get_transfer("updates").get("durable_offset"), "the stream is running")
    keys.start_rotation("new")
    sender = start_operation(cluster, "revoke", "--version", "v1", "--eject-after", "20s")
    sender.wait_for_report()
    assert "wrong key" not in sender.read_log()
    stream.check_running()


def test_rollback_accepts_the_log_that_another_host_signed_with_the_old_key(cluster, keys, source):
    for state_name in ("state", "standby"):
        start_operation(cluster, "send", source, "--version", "v1", state_name=state_name).wait_for_report()
    keys.start_rotation("new")
    push_dataset(cluster, generate_source(cluster, 1000, seed=2))
    start_operation(cluster, "rollback", "--version", "v1", "--deadline", "30s").wait_for_report()
    assert cluster.find_wrong_copies(source, DATASET) == {}


def test_sender_names_a_revocation_that_it_cannot_verify(cluster, keys, source):
    for label in ("v1", "v2"):
        push_dataset(cluster, source, "--version", label)
    start_operation(cluster, "revoke", "--version", "v1").wait_for_report()
    keys.start_rotation("new")
    sender = start_operation(cluster, "send", source, "--version", "v1", "--eject-after", "5s", state_name="empty")
    assert "was revoked" in sender.wait_for_report(expected_exit_code=1)["error"]
