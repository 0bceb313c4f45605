"""The decisions that releases since 0.2.0 stored keep their meaning. generate_stored_release.py lists them."""

import subprocess

import pytest
from stored_release import StoredCluster
from support import check_delivery, get_ejections

from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.removal import remove_path

pytestmark = [pytest.mark.slow, pytest.mark.xdist_group("stored-cluster")]
# For each dataset, the sources of the versions whose gates are open on each receiver, the current one first.
STORED_VERSIONS = {
    "rolled-back": ["v1 v2"] * 3,
    "cancelled": ["v1"] * 3,
    "revoked": ["v1"] * 3,
    "retired": [""] * 3,
    "recreated": ["v2"] * 3,
    "canary": ["v2 v1", "v1", "v1"],
    "generated": ["v2 v1", "v1", "v1"],
    "partial-rollback": ["v1 v2", "v2 v1", "v2 v1"],
    "conflicted": ["v1"] * 3,
    "proposed": [""] * 3,
    "missed-rollback": ["v1 v2", "v1 v2", "v2 v1"],
    "missed-revocation": ["v2", "v2", "v2 v1"],
    "missed-retirement": ["", "", "v1"],
}


@pytest.fixture(params=["0.2.0", "0.3.0", "0.4.0"])
def cluster(request, tmp_path):
    with StoredCluster(tmp_path) as stored_cluster:
        stored_cluster.unpack_archive(request.param)
        yield stored_cluster


def run_gate(receiver, dataset, *options):
    return receiver.run_command("wait", dataset, "--timeout", "0s", *options)


def compute_checksums(*command):
    """Hashes the files in $TREECAST_PATH under the wrapper `command`. Returns None if a gate stays closed."""
    script = 'cd "$TREECAST_PATH" && find . -type f -exec sha256sum {} + | sort'
    result = subprocess.run([*command, "sh", "-c", script], capture_output=True)
    assert result.returncode in (0, 1), result
    return result.stdout if result.returncode == 0 else None


def identify_source(cluster, receiver, dataset, *options):
    """Returns the name of the source that equals the version, which a job holds meanwhile, or None if it is closed."""
    gate = [get_binary_path(), "wait", dataset, "--data-dir", receiver.data_directory, "--timeout", "0s", *options]
    sources = {compute_checksums("env", f"TREECAST_PATH={cluster.get_source(name)}"): name for name in ("v1", "v2")}
    checksums = compute_checksums(*gate, "--")
    return None if checksums is None else sources[checksums]


def list_open_versions(cluster, receiver, dataset):
    current = identify_source(cluster, receiver, dataset, "--any-version")
    directories = receiver.data_directory.glob(f"datasets/{dataset}/versions/*")
    names = {identify_source(cluster, receiver, dataset, "--version", path.name) for path in directories}
    return [current, *sorted(names - {current, None})] if names - {None} else []


def wait_for_open_versions(cluster, receiver, dataset, expected):
    description = f"{receiver.name} has the versions {expected} of {dataset}"
    wait_until(lambda: list_open_versions(cluster, receiver, dataset) == expected, description)


def read_stream(cluster, receiver, name, *options):
    reader = cluster.start_tail(receiver, name, *options)
    return reader.stdout_pipe.read(), reader.wait_for_exit()


def test_gates_stay_as_they_were_and_the_absent_member_learns_what_it_missed(cluster):
    for dataset, versions in STORED_VERSIONS.items():
        for receiver, expected in zip(cluster.receivers, versions):
            assert list_open_versions(cluster, receiver, dataset) == expected.split(), (dataset, receiver.name)
    for dataset in ("revoked", "revoked-canary"):
        assert "was revoked" in run_gate(cluster.receivers[0], dataset, "--version", "v2").stderr

    cluster.start_receivers()

    for dataset, (first, second, _) in reversed(STORED_VERSIONS.items()):
        for receiver, expected in zip(cluster.receivers, (first, second, second)):
            wait_for_open_versions(cluster, receiver, dataset, expected.split())
    for dataset, label in (("revoked", "v2"), ("revoked-canary", "v2"), ("missed-revocation", "v1")):
        for receiver in cluster.receivers:
            assert "was revoked" in run_gate(receiver, dataset, "--version", label).stderr


def test_wiped_member_gets_its_versions_and_the_revocations_from_its_neighbours(cluster):
    wiped = cluster.receivers[-1]
    remove_path(wiped.data_directory)

    cluster.start_receivers()

    for dataset in ("rolled-back", "revoked", "recreated", "canary", "generated", "partial-rollback"):
        wait_for_open_versions(cluster, wiped, dataset, STORED_VERSIONS[dataset][-1].split()[:1])
    wait_until(lambda: "was revoked" in run_gate(wiped, "revoked", "--version", "v2").stderr, "v2 is revoked")


def test_labels_stay_bound_or_revoked_for_every_sender(cluster):
    cluster.start_receivers()
    for state_name in ("empty-state", "state"):
        pushes = [("revoked", "v2", "v2"), ("revoked-canary", "v2", "v2"), ("missed-revocation", "v1", "v1")]
        pushes += [("retired", "v1", "v2"), ("recreated", "v1", "v2"), ("canary", "v2", "v1")]
        senders = [
            cluster.start_operation("send", name, cluster.get_source(source), "--version", label, state_name=state_name)
            for name, label, source in pushes
        ]
        for sender, (dataset, label, _) in zip(senders, pushes):
            assert sender.wait_for_exit(60) in (1, 2), dataset
            assert run_gate(cluster.receivers[1], dataset, "--version", label).returncode == 1, dataset
        sender = cluster.start_operation("rollback", "revoked", "--version", "v2", state_name=state_name)
        assert sender.wait_for_exit(60) in (1, 2)


def test_stored_votes_count_while_the_holders_of_the_data_are_absent(cluster):
    for dataset, label, source, voter in (("canary", "v2", "v1", 1), ("proposed", "v1", "v2", 0)):
        members = [cluster.receivers[voter], cluster.receivers[-1]]
        cluster.start_receivers(members)
        options = (cluster.get_source(source), "--version", label, "--deadline", "9s")
        assert cluster.start_operation("send", dataset, *options, state_name="empty-state").wait_for_exit(60) in (1, 2)
        for member in members:
            assert run_gate(member, dataset, "--version", label).returncode == 1
            member.kill()


def test_canaries_are_promoted_and_other_commands_continue_from_the_stored_state(cluster):
    cluster.start_receivers()
    canary_label = cluster.receivers[0].get_current_directory("generated").resolve().name
    first, second = cluster.get_source("v1"), cluster.get_source("v2")
    assert check_delivery(cluster, cluster.start_send(second, "generated"), second)["version"] == canary_label
    for dataset, label in (("canary", "v2"), ("proposed", "v1"), ("retired", "v2"), ("missed-retirement", "v2")):
        source = cluster.get_source(label)
        check_delivery(cluster, cluster.start_send(source, dataset, "--version", label), source)
    check_delivery(cluster, cluster.start_operation("rollback", "revoked-canary", "--version", "v1"), first)
    check_delivery(cluster, cluster.start_operation("rollback", "partial-rollback", "--version", "v2"), second)
    cluster.start_operation("revoke", "rolled-back", "--version", "v2").wait_for_report()
    cluster.start_operation("retire", "recreated").wait_for_report()
    for receiver in cluster.receivers:
        for dataset in ("rolled-back", "recreated"):
            assert run_gate(receiver, dataset, "--version", "v2").returncode == 1


def test_ended_and_replaced_streams_are_readable(cluster):
    receiver = cluster.receivers[0]
    for _ in range(2):
        assert read_stream(cluster, receiver, "taken-over-ended") == (b"abcd", 0)
        assert read_stream(cluster, receiver, "replaced") == (b"second", 0)
        assert read_stream(cluster, receiver, "replaced", "--base", "reference@v1") == (b"first", 0)
        assert read_stream(cluster, receiver, "replaced", "--from-offset", 1) == (b"", 2)
        cluster.start_receivers([member for member in cluster.receivers if not member.is_running()])


def test_taken_over_stream_continues_only_from_its_new_sender(cluster):
    *members, forked = cluster.receivers
    cluster.start_receivers()
    assert read_stream(cluster, forked, "taken-over", "--from-offset", 4) == (b"", 1)
    old_sender, _ = cluster.start_stream("taken-over", "--input-offset", 4)
    assert "taken over" in old_sender.wait_for_report(1, timeout_s=60)["error"]

    sender, sender_input = cluster.start_other_stream("taken-over", "--input-offset", 6)
    sender_input.write(b"GH")
    sender_input.close()

    assert get_ejections(sender.wait_for_report(3, timeout_s=60)) == {forked.name: "version_conflict"}
    for member in members:
        assert read_stream(cluster, member, "taken-over") == (b"abCDEFGH", 0)


def test_stored_streams_can_be_taken_over(cluster):
    remove_path(cluster.receivers[-1].data_directory)
    cluster.start_receivers()

    sender, sender_input = cluster.start_stream("taken-over", "--take-over", "--input-offset", 6)
    sender_input.write(b"gh")
    sender_input.close()

    sender.wait_for_report(timeout_s=60)
    for receiver in cluster.receivers:
        assert read_stream(cluster, receiver, "taken-over") == (b"abCDEFgh", 0)
