"""The current binary opens the transfers that earlier releases stored. generate_stored_release.py lists them."""

import json

import pytest
from stored_release import STREAM_CONTENT, StoredCluster, generate_content, write_source
from support import check_delivery, get_ejections

from tools.testbed.datasets import count_file_bytes, hash_files, invert_bytes
from tools.testbed.polling import wait_until

pytestmark = [pytest.mark.slow, pytest.mark.xdist_group("stored-cluster")]
PUBLISHED_VERSIONS = [(name, label) for name in ("reference", "rolled-back") for label in ("v1", "v2")]
PUBLISHED_VERSIONS.append(("cancelled", "v1"))
STORED_NAMES = {"0.1.0": {"reference", "rolled-back", "cancelled", "interrupted", "finished", "unfinished"}}
# The status omits the two datasets that the first receiver has retired.
STORED_NAMES["0.2.0"] = STORED_NAMES["0.1.0"] | {
    *("revoked", "recreated", "canary", "generated", "revoked-canary", "partial-rollback", "conflicted"),
    *("proposed", "missed-rollback", "missed-revocation"),
    *("replaced", "taken-over", "taken-over-ended"),
}
STORED_NAMES["0.3.0"] = STORED_NAMES["0.4.0"] = STORED_NAMES["0.2.0"]


@pytest.fixture(params=STORED_NAMES)
def cluster(request, tmp_path):
    with StoredCluster(tmp_path) as stored_cluster:
        stored_cluster.unpack_archive(request.param)
        yield stored_cluster


def check_stored_data(cluster):
    receiver = cluster.receivers[0]
    for dataset, label in PUBLISHED_VERSIONS:
        gate = receiver.run_command("wait", dataset, "--version", label, "--timeout", "0s")
        assert gate.returncode == 0, gate.stderr
        assert hash_files(cluster.directory / gate.stdout.strip()) == hash_files(cluster.get_source(label))
        verification = receiver.run_command("verify", dataset, "--version", label)
        assert verification.returncode == 0, verification.stdout + verification.stderr
    for dataset, label in (("reference", "v2"), ("rolled-back", "v1"), ("cancelled", "v1")):
        assert receiver.run_command("wait", dataset, "--any-version", "--timeout", "0s").stdout.endswith(f"/{label}\n")
    for dataset, label in (("cancelled", "v2"), ("interrupted", "v1")):
        assert receiver.run_command("wait", dataset, "--version", label, "--timeout", "0s").returncode == 1

    finished = cluster.start_tail(receiver, "finished", "--from-offset", "8000")
    assert finished.stdout_pipe.read() == STREAM_CONTENT[8000:] and finished.wait_for_exit() == 0
    unfinished = cluster.start_tail(receiver, "unfinished")
    assert unfinished.stdout_pipe.read(len(STREAM_CONTENT)) == STREAM_CONTENT and unfinished.is_running()
    unfinished.kill()
    if receiver.is_running() and cluster.release != "0.1.0":
        # The receiver answers before it has loaded the version that replaces a revoked canary.
        wait_until(lambda: receiver.get_transfer("revoked-canary", "v1"), "v1 of revoked-canary is open")
    names = {transfer["name"] for transfer in receiver.read_stored_status()["transfers"]}
    assert names == STORED_NAMES[cluster.release]


def test_gates_and_streams_stay_open_before_and_after_the_receiver_restarts(cluster):
    check_stored_data(cluster)
    for _ in range(2):
        cluster.start_receivers()
        check_stored_data(cluster)
        assert cluster.receivers[-1].get_transfer("interrupted")["ejection_reason"] == "operator"
        # A stopped receiver's status comes from this file, which is written in the background.
        path = cluster.receivers[0].data_directory / "receiver.status"
        names = [json.dumps(name).encode() for name in STORED_NAMES[cluster.release]]
        wait_until(lambda: all(map(path.read_bytes().count, names)), "the status file lists every name")
        for receiver in cluster.receivers:
            receiver.kill()
    check_stored_data(cluster)


def test_reports_and_sender_status_are_readable(cluster):
    lines = cluster.run_sender_command("reports", "reference", "--json").stdout.splitlines()
    first, second = map(json.loads, lines)
    assert (first["version"], len(first["delivered"])) == ("v1", 3)
    assert (second["version"], get_ejections(second)) == ("v2", {cluster.receivers[-1].name: "never_seen"})
    gate = cluster.receivers[0].run_command("wait", "reference", "--checksum", first["checksum"], "--timeout", "0s")
    assert gate.stdout.endswith("/v1\n")
    status = cluster.run_sender_command("status", "--json")
    assert status.returncode == 0 and "interrupted" in status.stdout and str(len(STREAM_CONTENT)) in status.stdout


def test_neighbours_repair_a_stored_version_without_a_sender(cluster):
    receiver = cluster.receivers[0]
    for dataset in ("rolled-back", "cancelled"):
        invert_bytes(receiver.get_current_directory(dataset) / "genome", 5000)
    cluster.start_receivers()
    for dataset in ("rolled-back", "cancelled"):
        wait_until(lambda: not cluster.find_wrong_copies(cluster.get_source("v1"), dataset), f"{dataset} is repaired")
        assert receiver.run_command("wait", dataset, "--version", "v1", "--timeout", "60s").returncode == 0


def test_rollback_restores_a_stored_version(cluster):
    for dataset, label in (("reference", "v1"), ("rolled-back", "v2")):
        sender = cluster.start_sender(dataset, ["rollback", "--dataset", dataset, "--version", label])
        cluster.start_receivers([receiver for receiver in cluster.receivers if not receiver.is_running()])
        check_delivery(cluster, sender, cluster.get_source(label))


def test_new_version_reuses_stored_chunks_and_stored_labels_stay_bound(cluster):
    cluster.start_receivers()
    genome = (cluster.get_source("v1") / "genome").read_bytes()
    source = write_source(cluster.get_source("v3"), {"genome": genome, "index": generate_content("third index", 20)})
    assert cluster.start_send(source, "reference", "--version", "v1").wait_for_exit() == 2
    check_delivery(cluster, cluster.start_send(source, "reference", "--version", "v3"), source)
    assert cluster.receivers[0].get_transfer("reference")["reused_bytes"] > 0.8 * len(genome)


def test_stored_label_is_kept_against_a_sender_without_state(cluster):
    cluster.start_receivers()
    arguments = ["send", cluster.get_source("v2"), "--dataset", "reference", "--version", "v1"]
    sender = cluster.start_sender("reference", arguments, state_directory=cluster.directory / "empty-state")
    assert "version_conflict" in sender.wait_for_report(1)["error"]
    for receiver in cluster.receivers:
        assert receiver.run_command("wait", "reference", "--version", "v1", "--timeout", "0s").returncode == 0


def test_repeated_send_reaches_the_member_that_was_down(cluster):
    cluster.start_receivers()
    source = cluster.get_source("v2")
    check_delivery(cluster, cluster.start_send(source, "reference", "--version", "v2"), source)


def test_interrupted_push_resumes_with_its_label_data_and_ejection(cluster):
    *members, ejected = cluster.receivers
    cluster.start_receivers(members)
    source = cluster.get_source("large")
    report = cluster.start_send(source, "interrupted").wait_for_report(3, timeout_s=50)
    assert (report["version"], get_ejections(report)) == ("v1", {ejected.name: "operator"})
    assert cluster.find_wrong_copies(source, "interrupted", members) == {}
    assert report["counters"]["data_bytes_sent"] < 0.7 * count_file_bytes(source)


def test_unfinished_stream_resumes(cluster):
    cluster.start_receivers()
    sender, sender_input = cluster.start_stream("unfinished", "--input-offset", len(STREAM_CONTENT) - 100)
    sender_input.write(STREAM_CONTENT[-100:] + b"after the upgrade")
    sender_input.close()
    assert len(sender.wait_for_report(timeout_s=60)["delivered"]) == 3
    for receiver in cluster.receivers:
        reader = cluster.start_tail(receiver, "unfinished")
        assert reader.stdout_pipe.read() == STREAM_CONTENT + b"after the upgrade" and reader.wait_for_exit() == 0


def test_unfinished_stream_is_taken_over(cluster):
    cluster.start_receivers()
    arguments = ["stream", "unfinished", "--take-over", "--end"]
    sender = cluster.start_sender("unfinished", arguments, state_directory=cluster.directory / "standby")
    assert len(sender.wait_for_report(timeout_s=60)["delivered"]) == 3
    assert cluster.start_tail(cluster.receivers[0], "unfinished").stdout_pipe.read() == STREAM_CONTENT
