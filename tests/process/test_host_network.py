"""A host's own addresses, routes and interfaces are wrong, or change under a running daemon."""

import json
import time

import pytest

from operations_support import read_roster, run_doctor, write_roster
from support import DATASET, build_preload_wrapper, check_delivery, generate_source, push_dataset, start_slow_push
from test_doctor import get_findings, write_binary_of_other_version
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(data_path=DataPath.MULTICAST)


def add_filter_rule(host, hook, rule):
    host.run_script("nft add table ip test", f"nft 'add chain ip test rules {{ type {hook} priority 0; {rule}; }}'")


def wait_for_warning(receiver, text):
    wait_until(lambda: text in str(receiver.get_status()["warnings"]), f"{receiver.name} warns: {text}")


@pytest.mark.parametrize("address, expected_text", [("127.0.0.1:0", "loopback address"), ("[::1]:0", "IP versions")])
def test_sender_address_that_no_member_can_reach_is_refused(create_cluster, address, expected_text):
    cluster = create_cluster(1, data_path=DataPath.NAMESPACE_RELAY)
    for arguments in ["send", cluster.roster_path, "--dataset", DATASET], ["stream", DATASET], ["doctor"]:
        sender = cluster.start_sender(DATASET, [*arguments, "--listen", address])
        assert sender.wait_for_exit(30) == 2 and expected_text in sender.read_log()


def test_doctor_finds_a_sender_behind_nat(cluster):
    host = cluster.get_network()["sender"]
    host.run_script("ip address add 10.202.0.2/32 dev eth0")
    add_filter_rule(host, "nat hook postrouting", f"ip saddr 10.202.0.2 snat to {host.address}")
    findings = get_findings(run_doctor(cluster, "--json", "--listen", "10.202.0.2:0", expected_exit_code=1))
    assert set(findings) == {(receiver.name, "sender_unreachable") for receiver in cluster.receivers}
    assert all(f"arrive from {host.address}" in detail for detail in findings.values())


def test_doctor_finds_a_firewall_between_members(cluster):
    _, first, second, _ = cluster.get_network().hosts
    first.block_from(second)
    assert get_findings(run_doctor(cluster, "--json", expected_exit_code=1)) == {
        (first.name, "peer_unreachable"): f"no reply from {second.name}",
        (second.name, "peer_unreachable"): f"no reply from {first.name}",
    }


def test_doctor_blames_the_senders_route_firewall_or_link(cluster):
    host, unrouted, filtered, _ = cluster.get_network().hosts
    host.run_script(f"ip route add unreachable {unrouted.address}")
    add_filter_rule(host, "filter hook output", f"ip daddr {filtered.address} drop")
    assert get_findings(run_doctor(cluster, "--json", expected_exit_code=1)) == {
        (unrouted.name, "local_network"): "No route to host",
        (filtered.name, "local_network"): "this host's firewall rejects the packets",
    }
    host.set_link_up(False)
    assert get_findings(run_doctor(cluster, "--json", expected_exit_code=1)) == {
        (receiver.name, "local_network"): "interface eth0 has no carrier" for receiver in cluster.receivers
    }


def add_dead_members(cluster, count):
    """Adds addresses of the sender's subnet that no host has, in a rack that sorts before the real members."""
    addresses = [f"10.201.{100 + index // 250}.{index % 250 + 1}" for index in range(count)]
    rows = [{"name": f"dead{index}", "address": ip, "site": "site0", "rack": "a"} for index, ip in enumerate(addresses)]
    write_roster(cluster, [*read_roster(cluster), *rows])


@pytest.mark.parametrize("prefix_length", [16, 32])
def test_doctor_is_right_with_2000_dead_neighbours_on_a_default_kernel(cluster, system_call_faults, prefix_length):
    host, unresolved_counts = cluster.get_network()["sender"], []
    host.run_script(
        "ip address flush dev eth0",
        f"ip address add {host.address}/{prefix_length} dev eth0",
        "ip route replace 10.201.0.0/16 dev eth0",
    )
    add_dead_members(cluster, 2000)
    wrapper = build_preload_wrapper(system_call_faults, FAULT_SOCKET_BUFFER_LIMIT=212992)
    options = ["--json", "--min-free-space", "100MB", "--min-disk-rate", "1mbit"]
    doctor = cluster.start_sender(DATASET, ["doctor", *options], wrapper=wrapper)
    while doctor.is_running():
        unresolved_counts.append(host.run_script("ip neighbour show nud incomplete").count("\n"))
        time.sleep(0.2)
    assert 0 < max(unresolved_counts) < 1024
    expected_findings = {(f"dead{index}", "unreachable") for index in range(2000)}
    assert set(get_findings(json.loads(doctor.read_output()))) == expected_findings
    assert "gc_thresh3" in doctor.read_log()


@pytest.mark.parametrize("cause", ["has no carrier", "is down"])
def test_sender_pauses_and_blames_nobody_while_its_link_is_down(cluster, cause):
    host = cluster.get_network()["sender"]

    def set_link_up(is_up):
        if cause == "is down":
            host.run_script(f"ip link set eth0 {'up' if is_up else 'down'}")
        else:
            host.set_link_up(is_up)

    sender, source = start_slow_push(cluster, 5)
    set_link_up(False)
    wait_until(lambda: sender.get_status()["limit"]["cause"] == "local_network", "the sender names the cause")
    sent_offset = sender.get_status()["sent_offset"]
    time.sleep(3)
    status = sender.get_status()
    assert (status["sent_offset"], status["limit"]["member"]) == (sent_offset, None)
    assert f"local network failure: interface eth0 {cause}" in sender.read_log()
    set_link_up(True)
    check_delivery(cluster, sender, source)


def test_push_fails_with_the_local_cause(cluster):
    cluster.get_network()["sender"].set_link_up(False)
    report = cluster.start_send(generate_source(cluster), DATASET, "--eject-after", "3s").wait_for_report(1)
    assert "interface eth0 has no carrier" in report["error"] and report["ejected"] == []


def test_receiver_names_its_own_network_failures(create_cluster):
    cluster = create_cluster(2, data_path=DataPath.MULTICAST)
    bound, wildcard = cluster.receivers
    _, bound_host, wildcard_host = cluster.get_network().hosts
    wildcard.start("--listen", f"0.0.0.0:{wildcard.address.split(':')[1]}")
    cluster.start_receivers([bound])
    sender, source = start_slow_push(cluster, 5)
    bound_host.run_script(f"ip address delete {bound_host.address}/16 dev eth0")
    wildcard_host.set_link_up(False)
    wait_for_warning(bound, f"{bound_host.address} is no longer an address of this host")
    wait_for_warning(wildcard, "interface eth0 has no carrier")
    bound_host.run_script(f"ip address add {bound_host.address}/16 dev eth0")
    wildcard_host.set_link_up(True)
    check_delivery(cluster, sender, source)
    for receiver in cluster.receivers:
        wait_until(lambda: "the local network works again" in receiver.process.read_log(), "the recovery is logged")


def test_receiver_follows_its_address_to_a_new_interface(cluster):
    receiver, host = cluster.receivers[0], cluster.get_network().hosts[1]
    host.run_script(
        "ip link add bridge0 up type bridge mcast_snooping 0",
        "ip link set eth0 master bridge0",
        f"ip address delete {host.address}/16 dev eth0",
        f"ip address add {host.address}/16 dev bridge0",
    )
    push_dataset(cluster, generate_source(cluster), "--max-rate", "8mbit")
    assert receiver.get_counter("group_bytes_received") > 0


@pytest.mark.parametrize("options", [[], ["--listen", "0.0.0.0:7399"]])
def test_sender_follows_its_new_address(cluster, options):
    host = cluster.get_network()["sender"]
    sender, source = start_slow_push(cluster, 5, *options)
    cluster.receivers[-1].process.pause()  # The push cannot end before a delayed script has run.
    host.run_script(f"ip address delete {host.address}/16 dev eth0", "ip address add 10.201.9.9/16 dev eth0")
    cluster.receivers[-1].process.resume()
    check_delivery(cluster, sender, source)
    assert "new address 10.201.9.9" in sender.read_log()


def test_member_of_another_wire_version_is_named(create_cluster, monkeypatch):
    """A filter stands in for the other release: it drops the datagrams whose first byte is this wire version."""
    cluster = create_cluster(1, data_path=DataPath.MULTICAST)
    receiver, (_, host) = cluster.receivers[0], cluster.get_network().hosts
    binary_path, other_version = write_binary_of_other_version(cluster.directory)
    with monkeypatch.context() as patch:
        patch.setenv("TREECAST_BINARY", str(binary_path))
        cluster.start_receivers([cluster.create_impostor(receiver, receiver.name)])
    add_filter_rule(host, "filter hook input", "meta l4proto udp @th,64,8 2 drop")
    findings = get_findings(run_doctor(cluster, "--json", expected_exit_code=1))
    assert list(findings) == [(receiver.name, "wrong_version")] and other_version in str(findings)
