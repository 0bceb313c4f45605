"""`receive --follow --dataset` keeps a host without a roster row at the fleet's version."""

import os
import shutil

import pytest

from follower_support import FOLLOW_DATASET, start_follower, sum_sent_bytes, wait_for_current, wait_for_log
from follower_support import create_fleet, start_fleet, wait_for_warning
from support import DATASET, MB, generate_source, get_dataset_directory, probe_gate, push_dataset, start_operation
from support import start_slow_push
from take_over_support import flip_bit
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

ONE_EJECTION = ("--max-ejected", "1", "--eject-after", "5s")


def push_version(cluster, number, total_bytes=MB, *options):
    source = generate_source(cluster, total_bytes, seed=number)
    push_dataset(cluster, source, "--version", f"v{number}", *options)
    return source


def build_logging_hook(path):
    path.touch()
    return "--on-complete", f"echo $TREECAST_VERSION >> {path}"


def wait_for_part(receiver, size=MB):
    wait_until(lambda: receiver.get_transfer(DATASET).get("durable_offset", 0) >= size, "a part is stored")


def test_follower_obeys_pushes_rollbacks_revocations_and_retirements(create_cluster):
    cluster, [follower] = start_fleet(create_cluster)
    hook_log = cluster.directory / "hook.log"
    start_follower(follower, cluster.receivers[1], *FOLLOW_DATASET, *build_logging_hook(hook_log))
    cluster.start_send(generate_source(cluster, seed=9), "other").wait_for_report()
    first_source = push_version(cluster, 1)
    wait_for_current(cluster, follower, "v1", first_source)
    wait_for_current(cluster, follower, "v2", push_version(cluster, 2))
    wait_until(lambda: hook_log.read_text() == "v1\nv2\n", "the hook has run for both versions")
    assert [transfer["name"] for transfer in follower.get_status()["transfers"]] == [DATASET]

    start_operation(cluster, "rollback", "--version", "v1").wait_for_report()
    wait_for_current(cluster, follower, "v1", first_source)
    follower.kill()
    start_operation(cluster, "revoke", "--version", "v2").wait_for_report()
    assert probe_gate(follower, "v2") == 0
    start_follower(follower, cluster.receivers[2], *FOLLOW_DATASET)
    wait_until(lambda: "was revoked" in follower.run_command("wait", DATASET, "--version", "v2", "--timeout=0s").stderr,
               "v2 is revoked")

    start_operation(cluster, "retire").wait_for_report()
    wait_until(lambda: not get_dataset_directory(follower).exists(), "the dataset is deleted")
    wait_for_current(cluster, follower, "v3", push_version(cluster, 3))


def test_follower_publishes_neither_a_canary_nor_a_cancelled_push(create_cluster):
    cluster, [follower, late_follower] = start_fleet(create_cluster, follower_count=2)
    canary = cluster.receivers[0]
    start_follower(follower, canary, *FOLLOW_DATASET)
    source = push_version(cluster, 1)
    wait_for_current(cluster, follower, "v1", source)
    cluster.start_send(generate_source(cluster, seed=2), DATASET, "--version", "v2", "--only",
                       f"name={canary.name}").wait_for_report()
    start_follower(late_follower, canary, *FOLLOW_DATASET)
    wait_for_current(cluster, late_follower, "v1", source)

    sender, _ = start_slow_push(cluster, 30, "--version", "v3", seed=3)
    run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).check_returncode()
    sender.wait_for_exit()
    source = push_version(cluster, 4)
    for host in (follower, late_follower):
        wait_for_current(cluster, host, "v4", source)
        assert "v2" not in host.process.read_log().split('"') and "v3" not in host.process.read_log().split('"')


def test_follower_of_a_stale_member_publishes_no_revoked_version(create_cluster):
    cluster, [follower] = start_fleet(create_cluster)
    stale_member, *other_members = cluster.receivers
    push_version(cluster, 1)
    stale_member.kill()
    source = generate_source(cluster, seed=2)
    cluster.start_send(source, DATASET, "--version", "v2", *ONE_EJECTION).wait_for_report(3)
    start_operation(cluster, "revoke", "--version", "v1", *ONE_EJECTION).wait_for_report(3)
    for member in other_members:
        member.kill()
    cluster.start_receivers([stale_member])
    start_follower(follower, stale_member, *FOLLOW_DATASET)
    wait_for_log(follower, "cannot read the records of a majority")
    assert probe_gate(stale_member, "v1") == 0 and probe_gate(follower, "v1") == 1
    cluster.start_receivers(other_members)
    wait_for_current(cluster, follower, "v2", source)
    assert probe_gate(follower, "v1") == 1


def test_hung_follower_neither_delays_nor_appears_in_a_verdict(create_cluster):
    cluster, [follower] = start_fleet(create_cluster)
    push_version(cluster, 1, 4 * MB, "--catch-up-rate", "4mbit")
    start_follower(follower, cluster.receivers[0], *FOLLOW_DATASET)
    wait_for_part(follower)
    follower.process.pause()
    source = generate_source(cluster, seed=2)
    sender = cluster.start_send(source, DATASET, "--version", "v2", "--max-ejected", "0", "--eject-after", "1h")
    sender.wait_for_report(timeout_s=120)
    assert follower.name not in sender.report_path.read_text()
    follower.process.resume()
    wait_for_current(cluster, follower, "v2", source)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_follower_survives_the_loss_of_its_member_and_then_a_restart(create_cluster, fault):
    cluster, [follower] = start_fleet(create_cluster)
    member = cluster.receivers[0]
    source = push_version(cluster, 1, 6 * MB, "--catch-up-rate", "16mbit")
    start_follower(follower, member, *FOLLOW_DATASET)
    wait_for_part(follower)
    getattr(member.process, fault)()
    wait_for_current(cluster, follower, "v1", source)
    assert follower.get_counter("payload_bytes_received") < 7 * MB

    follower.process.terminate()
    source = generate_source(cluster, seed=2)
    cluster.start_send(source, DATASET, "--version", "v2", *ONE_EJECTION).wait_for_report(3)
    start_follower(follower, member, *FOLLOW_DATASET)
    wait_for_current(cluster, follower, "v2", source)


def test_follower_fetches_only_changed_chunks_and_repairs_its_copy(create_cluster):
    cluster, [follower] = start_fleet(create_cluster)
    start_follower(follower, cluster.receivers[0], *FOLLOW_DATASET)
    source = push_version(cluster, 1, 10 * MB)
    wait_for_current(cluster, follower, "v1", source)
    received_size = follower.get_counter("payload_bytes_received")
    (source / "added").write_bytes(os.urandom(100_000))
    push_dataset(cluster, source, "--version", "v2")
    wait_for_current(cluster, follower, "v2", source)
    assert follower.get_counter("payload_bytes_received") - received_size < 2 * MB

    path = follower.get_current_directory(DATASET) / "added"
    path.chmod(0o644)
    flip_bit(path)
    assert follower.run_command("verify", DATASET).returncode == 1
    wait_for_current(cluster, follower, "v2", source)


def test_follower_with_another_base_fetches_the_chunks_that_it_lacks(create_cluster):
    cluster, [follower] = start_fleet(create_cluster)
    start_follower(follower, cluster.receivers[0], *FOLLOW_DATASET)
    wait_for_current(cluster, follower, "v1", push_version(cluster, 1))
    follower.kill()
    source = push_version(cluster, 2, 10 * MB)
    (source / "added").write_bytes(os.urandom(100_000))
    push_dataset(cluster, source, "--version", "v3")
    start_follower(follower, cluster.receivers[0], *FOLLOW_DATASET)
    wait_for_current(cluster, follower, "v3", source)


def test_followers_supply_each_other_and_replace_a_lost_one(create_cluster):
    cluster, followers = start_fleet(create_cluster, member_count=2, follower_count=8)
    for follower in followers:
        start_follower(follower, cluster.receivers[0], *FOLLOW_DATASET)
        wait_for_log(follower, "following the member")
    source = push_version(cluster, 1, 8 * MB, "--catch-up-rate", "24mbit")
    sent_size = sum_sent_bytes(cluster.receivers)
    wait_for_part(followers[-1])
    followers.pop(0).kill()
    for follower in followers:
        wait_for_current(cluster, follower, "v1", source)
    assert sum_sent_bytes(cluster.receivers) - sent_size < 3 * 8 * MB


def test_follower_leaves_a_hung_follower(create_cluster):
    cluster, [supplier, follower] = start_fleet(create_cluster, member_count=1, follower_count=2)
    for host in (supplier, follower):
        start_follower(host, cluster.receivers[0], *FOLLOW_DATASET)
        wait_for_log(host, "following the member")
    source = push_version(cluster, 1, 6 * MB, "--catch-up-rate", "16mbit")
    wait_for_part(follower)
    supplier.process.pause()
    wait_for_current(cluster, follower, "v1", source)


def test_follower_leaves_a_member_with_a_damaged_copy(create_cluster):
    cluster, [follower] = start_fleet(create_cluster)
    member = cluster.receivers[0]
    source = push_version(cluster, 1, 4 * MB)
    member.process.terminate()
    cluster.start_receivers([member])
    wait_until(lambda: member.get_transfer(DATASET).get("state") == "complete", "the copy is verified again")
    for path in member.get_current_directory(DATASET).rglob("*"):
        if path.is_file() and path.stat().st_size > 0:
            path.chmod(0o644)
            flip_bit(path)
    start_follower(follower, member, *FOLLOW_DATASET)
    wait_for_current(cluster, follower, "v1", source)


def test_follower_of_a_member_that_is_cut_off_still_learns_of_a_push(create_cluster):
    cluster, [follower] = start_fleet(create_cluster, data_path=DataPath.NAMESPACE_RELAY)
    member = cluster.receivers[2]
    start_follower(follower, member, *FOLLOW_DATASET)
    wait_for_current(cluster, follower, "v1", push_version(cluster, 1))
    network = cluster.get_network()
    follower_host = network[follower.placement.host]
    network[member.placement.host].block_from(*(host for host in network.hosts if host is not follower_host))
    source = generate_source(cluster, seed=2)
    cluster.start_send(source, DATASET, "--version", "v2", *ONE_EJECTION).wait_for_report(3)
    wait_for_current(cluster, follower, "v2", source)
    assert probe_gate(member, "v2") == 1


def test_member_refuses_followers_beyond_its_limit(create_cluster):
    cluster, [follower] = start_fleet(create_cluster, member_count=1)
    start_follower(follower, cluster.receivers[0], *(f"--dataset=name{index}" for index in range(257)))
    wait_for_warning(follower, "has no room for another follower")


def test_followers_need_only_outgoing_connections(create_cluster):
    cluster, followers = start_fleet(create_cluster, follower_count=2, data_path=DataPath.NAMESPACE_RELAY)
    source = push_version(cluster, 1)
    for follower in followers:
        cluster.get_network()[follower.placement.host].run_script(
            "nft add table netdev outgoing_only",
            "nft 'add chain netdev outgoing_only input { type filter hook ingress device eth0 priority 0; }'",
            "nft add rule netdev outgoing_only input meta l4proto udp drop",
            "nft 'add rule netdev outgoing_only input tcp flags & (syn | ack) == syn drop'")
        start_follower(follower, cluster.receivers[0], *FOLLOW_DATASET)
    for follower in followers:
        wait_for_current(cluster, follower, "v1", source)
        assert follower.get_counter("packets_sent") == 0


def test_member_serves_a_returning_member_before_a_follower(create_cluster):
    cluster, [follower] = start_fleet(create_cluster, member_count=2, data_path=DataPath.NAMESPACE_RELAY)
    holder, returning_member = cluster.receivers
    source = push_version(cluster, 1, 16 * MB)
    returning_member.kill()
    shutil.rmtree(returning_member.data_directory)
    cluster.fabric.set_rate(holder.placement.host, 20_000_000)
    cluster.start_receivers([returning_member])
    wait_for_part(returning_member)
    sent_size = sum_sent_bytes([holder])
    start_follower(follower, holder, *FOLLOW_DATASET)
    wait_for_part(returning_member, 14 * MB)
    # Equal shares would make this 26 MB.
    assert sum_sent_bytes([holder]) - sent_size < 20 * MB
    cluster.fabric.set_rate(holder.placement.host, None)
    wait_for_current(cluster, follower, "v1", source)


def test_follower_of_a_follower_is_refused(create_cluster):
    cluster, [follower, other_follower] = start_fleet(create_cluster, member_count=1, follower_count=2)
    start_follower(follower, cluster.receivers[0], *FOLLOW_DATASET)
    start_follower(other_follower, follower, *FOLLOW_DATASET)
    wait_for_warning(other_follower, "is not a member")


def test_bad_options_are_usage_errors_and_top_level_keys_of_other_commands_are_not(create_cluster):
    cluster, [follower] = create_fleet(create_cluster, member_count=1)
    [member] = cluster.receivers
    for options, message in [
            (("--follow", member.address), "needs at least one --dataset or --stream"),
            (FOLLOW_DATASET, "need --follow"),
            (("--follow", member.address, "--stream", "a/b"), "--stream"),
            (("--follow", "0.0.0.0:7400", *FOLLOW_DATASET), "is not the address of a member"),
            (("--follow", "", *FOLLOW_DATASET), "--follow"),
            (("--follow", member.address, *FOLLOW_DATASET, "--identity", "host.key"), "excludes --identity")]:
        follower.start(*options)
        assert follower.process.wait_for_exit(30) == 2 and message in follower.process.read_log()

    config_path = cluster.directory / "treecast.toml"
    config_path.write_text(f'dataset = "{DATASET}"\nstream = true\n')
    member.start("--config", config_path)
    member.wait_until_ready()
    config_path = cluster.directory / "follower.toml"
    config_path.write_text(f'[receive]\nfollow = "{member.address}"\ndataset = ["other", "{DATASET}"]\n')
    follower.start("--config", config_path)
    wait_for_current(cluster, follower, "v1", push_version(cluster, 1))
