"""With host keys, no host acts in another's name, and deleting a row shuts its host out."""

import csv
import json
import os
import shutil

import pytest

from operations_support import run_doctor
from stream_support import STREAM_NAME, run_tail, wait_for_offset
from support import DATASET, MB, generate_source, get_ejections, probe_gate, push_dataset, start_operation
from support import wait_for_version
from take_over_support import SHORT_TIMEOUT, run_take_over, start_confirmed_stream, write_and_confirm
from test_doctor import get_findings
from test_standby import produce_and_confirm, start_stream_hosts
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.replaying_producer import ReplaySchedule
from tools.testbed.spec import DataPath

ONE_EJECTION = ("--max-ejected", "1", "--eject-after", "10s")


def get_identity_path(cluster, name):
    return cluster.key_directory / f"{name}.key"


def generate_host_key(cluster, name):
    result = run_treecast("keygen", "--member", name, "--output-dir", cluster.key_directory)
    result.check_returncode()
    return result.stdout.removesuffix("\n")


def write_keyed_roster(cluster, receivers, public_keys):
    with cluster.roster_path.open("w") as roster:
        writer = csv.writer(roster)
        writer.writerow(["name", "address", "site", "rack", "public_key"])
        for receiver in receivers:
            placement = receiver.placement
            writer.writerow([receiver.name, receiver.address, placement.site, placement.rack,
                             public_keys.get(receiver.name, "")])


def start_with_identity(cluster, receiver, name=None, *options):
    receiver.start("--identity", get_identity_path(cluster, name or receiver.name), *options)
    receiver.wait_until_ready()


def reload_stream(sender):
    result = run_treecast("reload", STREAM_NAME, "--stream", "--state-dir", sender.state_directory)
    result.check_returncode()
    return result.stdout


def verify_reports(cluster, *options, key_path=None):
    return run_treecast("reports", "--verify", "--key", key_path or cluster.key_directory / "receiver.key",
                        "--state-dir", cluster.directory / "state", *options)


@pytest.fixture
def start_keyed_cluster(create_cluster):
    """Returns a function that returns a running cluster with a key in every row, and those keys by name."""

    def start(receiver_count=4, **fields):
        cluster = create_cluster(receiver_count, **fields)
        public_keys = {receiver.name: generate_host_key(cluster, receiver.name) for receiver in cluster.receivers}
        write_keyed_roster(cluster, cluster.receivers, public_keys)
        for receiver in cluster.receivers:
            start_with_identity(cluster, receiver)
        return cluster, public_keys

    return start


def test_keygen_prints_only_the_public_key_and_overwrites_nothing(tmp_path):
    result = run_treecast("keygen", "--member", "an0001", "--output-dir", tmp_path / "keys")
    path = tmp_path / "keys" / "an0001.key"
    text = path.read_text()

    assert (result.returncode, result.stderr) == (0, "")
    assert len(bytes.fromhex(result.stdout)) == 32
    assert result.stdout.strip() != text.split()[-1]
    assert path.stat().st_mode & 0o777 == 0o600
    for options in (["an0001"], [""], ["../an0002"], ["an0002", "--scope", "a*"]):
        assert run_treecast("keygen", "--output-dir", tmp_path / "keys", "--member", *options).returncode == 2
    assert list(tmp_path.rglob("*.key")) == [path] and path.read_text() == text


def test_bad_identity_and_bad_public_keys_are_usage_errors(create_cluster):
    cluster = create_cluster(2)
    first, second = cluster.receivers
    first.start("--identity", cluster.key_directory / "receiver.key")
    assert first.process.wait_for_exit() == 2
    assert "expected a host key" in first.process.read_log()

    public_key = generate_host_key(cluster, first.name)
    for other_key, message in [(public_key, "duplicate public_key"), (public_key[1:], "line 3: the public_key must")]:
        write_keyed_roster(cluster, cluster.receivers, {first.name: public_key, second.name: other_key})
        sender = cluster.start_send(generate_source(cluster, seed=len(other_key)), DATASET)
        assert sender.wait_for_exit() == 2
        assert message in sender.read_log()


@pytest.mark.parametrize("data_path", [DataPath.FANOUT, DataPath.LOOPBACK])
def test_keyed_fleet_takes_a_push_a_catch_up_and_a_revocation(start_keyed_cluster, data_path):
    cluster, _ = start_keyed_cluster(data_path=data_path)
    push_dataset(cluster, generate_source(cluster, seed=1), "--version", "v1")
    source = generate_source(cluster, 8 * MB, seed=2)
    push_dataset(cluster, source, "--version", "v2")
    assert (cluster.sum_counter("group_bytes_received") > 0) == (data_path is DataPath.FANOUT)
    assert cluster.sum_counter("wrong_key_packets") + cluster.sum_counter("invalid_messages") == 0

    wiped = cluster.receivers[-1]
    wiped.kill()
    shutil.rmtree(wiped.data_directory)
    start_with_identity(cluster, wiped)
    wait_for_version(wiped, "v2")

    assert cluster.find_wrong_copies(source, DATASET) == {}
    assert len(start_operation(cluster, "revoke", "--version", "v1").wait_for_report()["delivered"]) == 4


def test_sender_without_state_imports_the_encrypted_frame_headers(start_keyed_cluster):
    cluster, _ = start_keyed_cluster(3)
    source = generate_source(cluster, seed=1)
    push_dataset(cluster, source, "--version", "v1")
    push_dataset(cluster, generate_source(cluster, seed=2), "--version", "v2")

    start_operation(cluster, "rollback", "--version", "v1", state_name="other").wait_for_report()

    assert cluster.find_wrong_copies(source, DATASET) == {}


def test_removed_host_gets_no_later_push_under_the_name_of_a_member_that_is_down(start_keyed_cluster):
    cluster, public_keys = start_keyed_cluster(5)
    *healthy, down, removed = cluster.receivers
    push_dataset(cluster, generate_source(cluster, seed=1), "--version", "v1")
    down.kill()
    removed.kill()
    write_keyed_roster(cluster, [*healthy, down], public_keys)
    impostor = cluster.create_impostor(down, down.name)
    impostor.data_directory.parent.joinpath(removed.data_directory.name).rename(impostor.data_directory)
    start_with_identity(cluster, impostor, removed.name)

    source = generate_source(cluster, seed=2)
    report = cluster.start_send(source, DATASET, "--version", "v2", *ONE_EJECTION).wait_for_report(3)

    assert report["delivered"] == [receiver.name for receiver in healthy]
    assert get_ejections(report) == {down.name: "wrong_name"}
    assert "without the host key" in report["ejected"][0]["detail"]
    assert "is not that of --identity" in impostor.get_transfer(DATASET)["detail"]
    assert impostor.get_counter("payload_bytes_received") == 0
    assert probe_gate(impostor, "v2") != 0
    assert cluster.find_wrong_copies(source, DATASET, healthy) == {}


def test_receivers_with_another_identity_or_none_do_not_vote(start_keyed_cluster):
    cluster, _ = start_keyed_cluster(3)
    honest, swapped, anonymous = cluster.receivers
    push_dataset(cluster, generate_source(cluster, seed=1), "--version", "v1")
    push_dataset(cluster, generate_source(cluster, seed=2), "--version", "v2")
    swapped.kill()
    start_with_identity(cluster, swapped, honest.name)
    anonymous.kill()
    cluster.start_receivers([anonymous])

    findings = get_findings(run_doctor(cluster, "--json", expected_exit_code=1))
    revocation = start_operation(cluster, "revoke", "--version", "v1", "--eject-after", "3s")

    assert set(findings) == {(swapped.name, "wrong_host_key"), (anonymous.name, "wrong_host_key")}
    assert "set --identity" in anonymous.process.read_log()
    assert revocation.wait_for_exit(60) == 1
    assert "1 of 3 members" in revocation.read_log() + revocation.read_output()


def test_fleet_adopts_keys_row_by_row_during_a_stream_and_then_shuts_a_host_out(start_cluster):
    cluster = start_cluster(4)
    *remaining, removed = cluster.receivers
    content = os.urandom(6 * MB)
    sender, sender_input = start_confirmed_stream(cluster, content[:MB])
    public_keys = {}
    for index, receiver in enumerate(cluster.receivers, 1):
        public_keys[receiver.name] = generate_host_key(cluster, receiver.name)
        receiver.kill()
        start_with_identity(cluster, receiver)
        write_keyed_roster(cluster, cluster.receivers, public_keys)
        assert "1 with another public_key" in reload_stream(sender)
        write_and_confirm(sender, sender_input, content[index * MB:(index + 1) * MB], (index + 1) * MB)
        if index == 2:
            findings = get_findings(run_doctor(cluster, "--json", expected_exit_code=1))
            assert set(findings) == {(other.name, "no_host_key") for other in cluster.receivers[2:]}

    write_keyed_roster(cluster, remaining, public_keys)
    reload_stream(sender)
    sender_input.write(content[5 * MB:])
    sender_input.close()

    assert sender.wait_for_report()["delivered"] == [receiver.name for receiver in remaining]
    assert all(run_tail(cluster, receiver)[:2] == (0, content) for receiver in remaining)
    assert removed.get_transfer(STREAM_NAME)["durable_offset"] == 5 * MB


def test_host_in_the_multicast_group_cannot_decrypt_a_roster_that_lacks_it(start_keyed_cluster):
    cluster, public_keys = start_keyed_cluster(3, data_path=DataPath.MULTICAST)
    *members, outsider = cluster.receivers
    write_keyed_roster(cluster, [outsider], public_keys)
    start_confirmed_stream(cluster, b"keeps the host in the group")
    write_keyed_roster(cluster, members, public_keys)

    source = generate_source(cluster, 4 * MB)
    cluster.start_send(source, DATASET, "--max-rate", "16mbit").wait_for_report()

    assert cluster.find_wrong_copies(source, DATASET, members) == {}
    assert all(member.get_counter("group_bytes_received") > MB for member in members)
    wait_until(lambda: outsider.get_counter("unknown_session_packets") > 1000, "the outsider fails to open the packets")
    assert not any("wrong key" in warning for warning in outsider.get_status()["warnings"])


def test_take_over_imports_the_encrypted_log_and_a_wiped_member_joins(start_keyed_cluster):
    cluster, _ = start_keyed_cluster(3)
    content = os.urandom(MB)
    sender, _ = start_confirmed_stream(cluster, content)
    wiped = cluster.receivers[-1]
    wiped.kill()
    shutil.rmtree(wiped.data_directory)
    start_with_identity(cluster, wiped)
    wait_for_offset(wiped, MB)
    sender.kill()

    assert run_take_over(cluster, *SHORT_TIMEOUT) == MB


def test_take_over_counts_no_answer_without_the_members_identity(start_keyed_cluster):
    cluster, _ = start_keyed_cluster(3)
    sender, _ = start_confirmed_stream(cluster, b"confirmed")
    sender.kill()
    for receiver in cluster.receivers[1:]:
        receiver.kill()
        start_with_identity(cluster, receiver, cluster.receivers[0].name)

    assert run_take_over(cluster, *SHORT_TIMEOUT) is None


def test_standby_takes_over_a_keyed_stream(start_keyed_cluster):
    cluster, _ = start_keyed_cluster(3)
    schedule = ReplaySchedule(cluster.directory / "schedule.json")
    leader, standby = start_stream_hosts(cluster, schedule)

    leader.kill()
    produce_and_confirm(schedule, standby, 2 * MB)

    assert [receiver.get_transfer(STREAM_NAME)["durable_offset"] for receiver in cluster.receivers] == [2 * MB] * 3


def test_report_has_each_receipt_and_fails_verification_after_any_edit(start_keyed_cluster):
    cluster, public_keys = start_keyed_cluster(3)
    del public_keys[cluster.receivers[0].name]
    write_keyed_roster(cluster, cluster.receivers, public_keys)
    report = push_dataset(cluster, generate_source(cluster), "--version", "v1")
    [path] = [path for path in (cluster.directory / "state").rglob("*.json") if "reports" in path.parts]
    text = path.read_text()

    assert {receipt["name"]: receipt["public_key"] for receipt in report["receipts"]} == public_keys
    result = verify_reports(cluster)
    assert result.returncode == 0 and "receipts of 2 of 3 delivered members\n" in result.stdout
    assert json.loads(verify_reports(cluster, "--json").stdout) == report
    assert verify_reports(cluster, "--version", "v2").returncode == 1
    run_treecast("keygen", "--output-dir", cluster.directory / "other").check_returncode()
    assert verify_reports(cluster, key_path=cluster.directory / "other" / "receiver.key").returncode == 1
    for edited_text in [
        text.replace('"delivered":[', '"delivered":["intruder",'),
        text.replace('"v1"', '"v2"'),
        text.rstrip()[:-1] + ',"delivered":["intruder"]}',
        json.dumps({name: value for name, value in report.items() if name != "signature"}),
        text[:100],
    ]:
        assert edited_text != text
        path.write_text(edited_text)
        result = verify_reports(cluster)
        assert (result.returncode, result.stdout) == (1, "")
        assert f"{path} is not authentic" in result.stderr
