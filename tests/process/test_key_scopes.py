"""A scoped sender key changes only the datasets and streams that the receivers' key files allow."""

import json
import signal

import pytest

from decision_support import generate_small_source, list_current_labels, push_versions
from stream_support import STREAM_NAME, run_tail, send_stream, wait_for_offset
from support import DATASET, check_delivery, get_ejections, probe_gate, start_slow_push
from test_inventory import run_inventory
from tools.testbed.datasets import hash_files
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

TEAM_SCOPE = ("--scope", "team-*", "--scope", "index")
TWO_EJECTIONS = ("--max-ejected", "2")


def generate_keys(directory, *options):
    run_treecast("keygen", "--output-dir", directory, *options).check_returncode()
    return directory


def remove_scope(line):
    return " ".join(line.replace("scoped-", "").split()[:3]) + "\n"


def reload_keys(receiver, key_path, text):
    key_path.write_text(text)
    reload_count = receiver.process.read_log().count("reloaded")
    receiver.process.send_signal(signal.SIGHUP)
    wait_until(lambda: receiver.process.read_log().count("reloaded") > reload_count, "the keys are reloaded")


class TeamFleet:
    """Receivers that accept the cluster's key and a team's. The first `unscoped_count` give the latter every name."""

    def __init__(self, create_cluster, receiver_count=3, unscoped_count=0):
        self.cluster = cluster = create_cluster(receiver_count, data_path=DataPath.LOOPBACK)
        directory = generate_keys(cluster.directory / "team", *TEAM_SCOPE)
        self.team_key, self.widened_key = directory / "sender.key", directory / "widened.key"
        self.widened_key.write_text(remove_scope(self.team_key.read_text()))
        self.cluster_line = (cluster.key_directory / "receiver.key").read_text()
        self.team_line = (directory / "receiver.key").read_text()
        self.accepting, self.refusing = cluster.receivers[:unscoped_count], cluster.receivers[unscoped_count:]
        for receiver in cluster.receivers:
            line = remove_scope(self.team_line) if receiver in self.accepting else self.team_line
            self.get_key_path(receiver).write_text(self.cluster_line + line)
        self.start_receivers()

    def get_key_path(self, receiver):
        return self.cluster.directory / f"{receiver.name}.key"

    def start_receivers(self):
        for receiver in self.cluster.receivers:
            receiver.start("--key", self.get_key_path(receiver))
        for receiver in self.cluster.receivers:
            receiver.wait_until_ready()

    def add_earlier_key(self):
        """Lets the widened key's sender use the logs that the cluster's key has signed."""
        with self.widened_key.open("a") as key_file:
            key_file.write((self.cluster.key_directory / "sender.key").read_text())

    def start_command(self, key_path, name, *arguments):
        state_directory = self.cluster.directory / "team-state"
        return self.cluster.start_sender(name, [*arguments, "--key", key_path], state_directory=state_directory)

    def check_refusals(self, sender):
        report = sender.wait_for_report(3, 30)
        assert get_ejections(report) == {receiver.name: "out_of_scope" for receiver in self.refusing}


@pytest.mark.parametrize("pattern", ["", "a,b", "a b", "a/*", "a[", "a\ntreecast"])
def test_keygen_refuses_an_invalid_pattern_and_writes_nothing(tmp_path, pattern):
    result = run_treecast("keygen", "--output-dir", tmp_path / "keys", "--scope", "a*", "--scope", pattern)
    assert result.returncode == 2 and "scope pattern 2 is invalid" in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_scoped_key_runs_every_command_within_its_scope(create_cluster):
    fleet = TeamFleet(create_cluster)
    cluster, key = fleet.cluster, ("--key", fleet.team_key)
    sources = [generate_small_source(cluster, seed) for seed in (1, 2)]
    for number, source in enumerate(sources, 1):
        check_delivery(cluster, cluster.start_send(source, "team-a", "--version", f"v{number}", *key), source)
    sender, sender_input = cluster.start_stream("index", *key)
    sender_input.write(b"records")
    sender_input.close()
    sender.wait_for_report()
    for receiver in cluster.receivers:
        receiver.kill()
    fleet.start_receivers()

    assert [receiver.run_command("tail", "index").stdout for receiver in cluster.receivers] == ["records"] * 3
    for command in ["rollback", "--version", "v1"], ["revoke", "--version", "v2"]:
        cluster.start_sender("team-a", [*command, "--dataset", "team-a", *key]).wait_for_report()
    assert cluster.find_wrong_copies(sources[0], "team-a") == {}
    cluster.start_sender("team-a", ["retire", "--dataset", "team-a", *key]).wait_for_report()
    assert not any(receiver.get_current_directory("team-a").exists() for receiver in cluster.receivers)
    doctor = run_treecast("doctor", "--roster", cluster.roster_path, *key, "--json")
    assert all(member["software_version"] for member in json.loads(doctor.stdout)["members"])


@pytest.mark.parametrize("is_widened, expected_text", [(False, "first key in --key"), (True, "receivers' key files")])
def test_every_command_for_another_name_is_a_usage_error(create_cluster, is_widened, expected_text):
    fleet = TeamFleet(create_cluster)
    cluster, key_path = fleet.cluster, fleet.widened_key if is_widened else fleet.team_key
    sources = push_versions(cluster, 2)
    send_stream(cluster, b"records")
    send = ["send", generate_small_source(cluster, 3), "--dataset", DATASET]

    for arguments in (
        send,
        [*send, "--only", f"name={cluster.receivers[0].name}"],
        ["rollback", "--dataset", DATASET, "--version", "v1"],
        ["revoke", "--dataset", DATASET, "--version", "v1"],
        ["retire", "--dataset", DATASET],
        ["stream", STREAM_NAME],
        ["stream", STREAM_NAME, "--take-over"],
    ):
        sender = fleet.start_command(key_path, DATASET, *arguments)
        assert sender.wait_for_exit(30) == 2, sender.describe_log()
        assert "outside the scope" in sender.read_log() and expected_text in sender.read_log()
    options = ["--roster", cluster.roster_path, "--key", key_path, "--state-dir", cluster.directory / "team-state"]
    dry_run = run_treecast(*send, *options, "--dry-run")

    assert dry_run.returncode == 2 and expected_text in dry_run.stderr
    assert cluster.find_wrong_copies(sources[1], DATASET) == {}
    assert [probe_gate(receiver, "v1") for receiver in cluster.receivers] == [0] * 3
    assert run_tail(cluster, cluster.receivers[0])[:2] == (0, b"records")


@pytest.mark.parametrize(
    "arguments, expected_label",
    [(["send", "--version", "v3"], "v3"), (["revoke", "--version", "v1"], "v2"), (["retire"], None)],
    ids=["send", "revoke", "retire"],
)
def test_receiver_refuses_a_command_that_its_neighbours_accept(create_cluster, arguments, expected_label):
    """A majority lets the command run, and passes its entries on in the desired-state record."""
    fleet = TeamFleet(create_cluster, 5, unscoped_count=3)
    cluster = fleet.cluster
    push_versions(cluster, 2)
    source = [generate_small_source(cluster, 3)] if arguments[0] == "send" else []

    sender = fleet.start_command(fleet.widened_key, DATASET, *arguments, *source, "--dataset", DATASET, *TWO_EJECTIONS)

    fleet.check_refusals(sender)
    assert list_current_labels(fleet.accepting) == [expected_label] * 3
    assert list_current_labels(fleet.refusing) == ["v2"] * 2
    assert [probe_gate(receiver, "v1") for receiver in fleet.refusing] == [0] * 2
    # Only the scope holds the command back: once it is lifted, the neighbours' records bring it.
    lifted, scoped = fleet.refusing
    reload_keys(lifted, fleet.get_key_path(lifted), fleet.cluster_line + remove_scope(fleet.team_line))
    expected_state = (expected_label, probe_gate(fleet.accepting[0], "v1"))
    wait_until(lambda: (*list_current_labels([lifted]), probe_gate(lifted, "v1")) == expected_state, "it is applied")
    assert (*list_current_labels([scoped]), probe_gate(scoped, "v1")) == ("v2", 0)


def test_receiver_refuses_a_rollback_that_its_neighbours_accept(create_cluster):
    fleet = TeamFleet(create_cluster, 5, unscoped_count=3)
    push_versions(fleet.cluster, 2)
    fleet.add_earlier_key()

    arguments = ["rollback", "--dataset", DATASET, "--version", "v1", *TWO_EJECTIONS]
    fleet.check_refusals(fleet.start_command(fleet.widened_key, DATASET, *arguments))

    assert list_current_labels(fleet.cluster.receivers) == ["v1"] * 3 + ["v2"] * 2


def test_receiver_refuses_a_stream_that_its_neighbours_accept(create_cluster):
    fleet = TeamFleet(create_cluster, 5, unscoped_count=3)
    cluster = fleet.cluster
    send_stream(cluster, b"records")
    state_options = ("--key", fleet.widened_key, *TWO_EJECTIONS)
    source = cluster.directory / "input"
    source.write_bytes(b"other")

    arguments = ["stream", STREAM_NAME, "--base", f"{DATASET}@v1", *state_options]
    sender = cluster.start_sender(STREAM_NAME, arguments, source.open("rb"), cluster.directory / "team-state")

    fleet.check_refusals(sender)
    assert [run_tail(cluster, receiver)[1] for receiver in cluster.receivers] == [b"other"] * 3 + [b"records"] * 2


def test_receiver_refuses_a_take_over_that_its_neighbours_accept(create_cluster):
    fleet = TeamFleet(create_cluster, 5, unscoped_count=3)
    cluster = fleet.cluster
    old_sender, old_input = cluster.start_stream(STREAM_NAME)
    old_input.write(b"records")
    for receiver in cluster.receivers:
        wait_for_offset(receiver, 7)
    old_sender.kill()
    generation = fleet.refusing[0].get_transfer(STREAM_NAME)["generation"]
    fleet.add_earlier_key()
    source = cluster.directory / "input"
    source.write_bytes(b" and more")

    arguments = ["stream", STREAM_NAME, "--take-over", "--input-offset", "7", "--key", fleet.widened_key]
    arguments += ["--eject-after", "5s", *TWO_EJECTIONS]
    sender = cluster.start_sender(STREAM_NAME, arguments, source.open("rb"), cluster.directory / "team-state")

    fleet.check_refusals(sender)
    transfers = [receiver.get_transfer(STREAM_NAME) for receiver in cluster.receivers]
    assert [transfer["durable_offset"] for transfer in transfers] == [16] * 3 + [7] * 2
    assert [transfer["generation"] for transfer in transfers[3:]] == [generation] * 2


def test_narrowing_a_scope_stops_a_running_push_and_its_cancellation(create_cluster):
    fleet = TeamFleet(create_cluster, 5, unscoped_count=5)
    cluster, narrowed = fleet.cluster, fleet.accepting[-1]
    push_versions(cluster, 1)
    sender, _ = start_slow_push(cluster, 60, "--key", fleet.widened_key, *TWO_EJECTIONS, seed=2)

    reload_keys(narrowed, fleet.get_key_path(narrowed), fleet.cluster_line + fleet.team_line)

    wait_until(lambda: "out_of_scope" in sender.read_log(), "the member is ejected")
    transfer_digests = hash_files(narrowed.data_directory / "transfers")
    run_treecast("cancel", DATASET, "--state-dir", sender.state_directory)
    assert get_ejections(sender.wait_for_report(1)) == {narrowed.name: "out_of_scope"}
    wait_until(lambda: all(member.get_transfer(DATASET)["cancelled"] for member in fleet.accepting[:-1]), "others stop")
    assert hash_files(narrowed.data_directory / "transfers") == transfer_digests
    assert list_current_labels([narrowed]) == ["v1"]


def test_scoped_key_does_not_sign_the_retirements_of_other_names_again(create_cluster):
    fleet = TeamFleet(create_cluster)
    cluster = fleet.cluster
    (source,) = push_versions(cluster, 1)
    cluster.start_sender(DATASET, ["retire", "--dataset", DATASET]).wait_for_report()

    sender = cluster.start_send(source, "team-a", "--key", fleet.team_key)

    check_delivery(cluster, sender, source)
    assert "retirement" not in sender.read_log()


def test_inventory_shows_each_receivers_keys_and_scopes(create_cluster):
    fleet = TeamFleet(create_cluster, unscoped_count=1)
    cluster_key, team_key = fleet.cluster_line.split()[2], fleet.team_line.split()[2]

    members = run_inventory(fleet.cluster, "--json")
    text = run_inventory(fleet.cluster, key=fleet.team_key)

    assert [member["keys"] for member in members] == [
        [{"public_key": cluster_key, "scope": []}, {"public_key": team_key, "scope": scope}]
        for scope in ([], ["index", "team-*"], ["index", "team-*"])
    ]
    summary, exceptions = text.split("exceptions:")
    assert f"{team_key[:12]} for index team-*" in summary and f"{cluster_key[:12]} for all names" in summary
    assert f"{team_key[:12]} for all names" in exceptions and exceptions.endswith(f": {fleet.accepting[0].name}\n")
