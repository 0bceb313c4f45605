"""A follower key can only read, and only where a member's key file admits it."""

import signal

from follower_support import FOLLOW_DATASET, start_follower, wait_for_current, wait_for_log, wait_for_warning
from follower_support import create_fleet, start_fleet
from support import DATASET, generate_source, get_dataset_directory, probe_gate
from test_followers import push_version
from test_host_keys import generate_host_key, start_with_identity, write_keyed_roster
from tools.testbed.nodes import run_treecast

NOT_ADMITTED = "does not admit this key"


def generate_follower_key(cluster, name, *options, key_path=None):
    """Returns the key's path, and the line that admits it."""
    result = run_treecast("keygen", "--follower", name, "--key", key_path or cluster.key_directory / "receiver.key",
                          "--output-dir", cluster.key_directory, *options)
    result.check_returncode()
    return cluster.key_directory / f"{name}.key", result.stdout


def reload_members(cluster, key_text):
    (cluster.key_directory / "receiver.key").write_text(key_text)
    for member in cluster.receivers:
        member.process.send_signal(signal.SIGHUP)


def test_fleet_with_host_keys_serves_only_an_admitted_key_until_its_line_is_removed(create_cluster):
    cluster, [host, other_host, removed_host] = create_fleet(create_cluster, member_count=2, follower_count=3)
    member = cluster.receivers[0]
    write_keyed_roster(cluster, cluster.receivers,
                       {receiver.name: generate_host_key(cluster, receiver.name) for receiver in cluster.receivers})
    for receiver in cluster.receivers:
        start_with_identity(cluster, receiver)
    source = push_version(cluster, 1)
    key_path, admission = generate_follower_key(cluster, "cloud")
    followers = [cluster.create_impostor(template, template.name, key_path) for template in (host, other_host)]
    start_follower(followers[0], member, *FOLLOW_DATASET)
    wait_for_warning(followers[0], NOT_ADMITTED)

    key_text = (cluster.key_directory / "receiver.key").read_text()
    reload_members(cluster, key_text + admission)
    wait_for_current(cluster, followers[0], "v1", source)
    start_follower(followers[1], member, *FOLLOW_DATASET)
    wait_for_current(cluster, followers[1], "v1", source)
    # It has all that a member's key file holds, the admission included.
    start_follower(removed_host, member, *FOLLOW_DATASET)
    wait_for_warning(removed_host, NOT_ADMITTED)
    assert not get_dataset_directory(removed_host).exists()

    reload_members(cluster, key_text)
    push_version(cluster, 2)
    for follower in followers:
        wait_for_warning(follower, NOT_ADMITTED)
        assert (probe_gate(follower, "v1"), probe_gate(follower, "v2")) == (0, 1)


def test_admission_limits_the_names_even_without_host_keys(create_cluster):
    cluster, [host] = start_fleet(create_cluster, member_count=1)
    key_path, admission = generate_follower_key(cluster, "cloud", "--scope", "ref*")
    reload_members(cluster, (cluster.key_directory / "receiver.key").read_text() + admission)
    cluster.start_send(generate_source(cluster, seed=9), "secret").wait_for_report()
    follower = cluster.create_impostor(host, host.name, key_path)
    start_follower(follower, cluster.receivers[0], *FOLLOW_DATASET, "--dataset", "secret")
    wait_for_current(cluster, follower, "v1", push_version(cluster, 1))
    wait_for_warning(follower, "admits this key only for other names")
    assert not (follower.data_directory / "datasets" / "secret").exists()


def test_follower_key_holds_no_cluster_key_and_serves_no_other_command(create_cluster):
    cluster, [host] = create_fleet(create_cluster, member_count=1)
    key_path, admission = generate_follower_key(cluster, "cloud", key_path=cluster.key_directory / "sender.key")
    _, cluster_key, signing_seed = (cluster.key_directory / "sender.key").read_text().split()
    assert cluster_key not in key_path.read_text() and signing_seed not in key_path.read_text()
    assert key_path.stat().st_mode & 0o777 == 0o600 and key_path.read_text().split()[-1] not in admission
    for arguments in [("receive", "--listen", host.address, "--data-dir", host.data_directory),
                      ("inventory", "--roster", cluster.roster_path),
                      ("retire", "--dataset", DATASET, "--roster", cluster.roster_path, "--state-dir",
                       cluster.directory / "state")]:
        result = run_treecast(*arguments, "--key", key_path)
        assert result.returncode == 2 and "found a follower key" in result.stderr
    for options in [("--follower", "cloud", "--key", cluster.key_directory / "receiver.key"), ("--follower", "other")]:
        assert run_treecast("keygen", "--output-dir", cluster.key_directory, *options).returncode == 2


def test_follower_secret_is_no_cluster_key_for_a_roster_row(create_cluster):
    cluster, _ = create_fleet(create_cluster, member_count=3, follower_count=0)
    key_path, _ = generate_follower_key(cluster, "cloud")
    _, secret, public_key, _ = key_path.read_text().splitlines()[-1].split()
    edited_path = cluster.directory / "edited.key"
    edited_path.write_text(f"treecast-receiver-key-v1 {secret} {public_key}\n")
    *members, row = cluster.receivers
    impostor = cluster.create_impostor(row, row.name, edited_path)
    cluster.start_receivers([*members, impostor])
    sender = cluster.start_send(generate_source(cluster), DATASET, "--max-ejected", "1", "--eject-after", "5s")
    assert [entry["name"] for entry in sender.wait_for_report(3)["ejected"]] == [row.name]
    assert not get_dataset_directory(impostor).exists()


def test_follower_tries_each_key_of_its_file_and_rejects_bad_files(create_cluster):
    cluster, [host] = start_fleet(create_cluster, member_count=1)
    [member] = cluster.receivers
    source = push_version(cluster, 1)
    run_treecast("keygen", "--output-dir", cluster.directory / "other").check_returncode()
    key_path = cluster.directory / "follower.key"
    other_text = (cluster.directory / "other" / "receiver.key").read_text()
    key_path.write_text(other_text)
    follower = cluster.create_impostor(host, host.name, key_path)
    start_follower(follower, member, *FOLLOW_DATASET)
    wait_for_warning(follower, "accepts no TCP connection with this key")
    key_path.write_bytes(b"\xef\xbb\xbf" + (other_text + (cluster.key_directory / "receiver.key").read_text())
                         .replace("\n", "\r\n").encode())
    follower.process.send_signal(signal.SIGHUP)
    wait_for_current(cluster, follower, "v1", source)

    follower_text = generate_follower_key(cluster, "cloud")[0].read_text()
    for text, message in [(follower_text[:-10], "line 2: expected"),
                          (follower_text + other_text, "line 3: a file with")]:
        key_path.write_text(text)
        follower.process.send_signal(signal.SIGHUP)
        wait_for_log(follower, message)
