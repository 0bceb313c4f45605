"""IPv6, source-specific multicast, TTL, DSCP and the options for several sites."""

import ipaddress
import json

import pytest

from operations_support import open_url, read_roster, reserve_address, run_doctor, write_roster
from support import MB, check_delivery, generate_source, push_dataset, start_slow_push
from tools.testbed.fabrics import sum_counter
from tools.testbed.layout import SENDER_NAME
from tools.testbed.spec import DataPath


@pytest.fixture
def start_namespace_cluster(create_cluster):
    """Returns a function that starts receivers on hosts that have addresses of one IP version."""

    def start(ip_version):
        cluster = create_cluster(data_path=DataPath.NAMESPACE_RELAY, loss=0.01)
        network = cluster.get_network()
        if ip_version == 4:
            cluster.start_receivers()
            return cluster
        for host in network.hosts:
            host.run_script(f"ip -4 address flush dev {host.interface}")
        write_roster(cluster, [row | {"address": network[row["name"]].ipv6_address} for row in read_roster(cluster)])
        for receiver in cluster.receivers:
            receiver.start("--listen", "[::]:7400")
            receiver.wait_until_ready()
        return cluster

    return start


def count_packets(host, protocol="udp", **matches):
    """Counts the packets that `host` sends, for each nftables match. Returns a function that reads the counts."""
    commands = ["add table inet test", "add chain inet test output { type filter hook output priority 0; }"]
    for name, match in matches.items():
        commands += [f"add counter inet test {name}"]
        commands += [f"add rule inet test output meta l4proto {protocol} {match} counter name {name}"]
    host.run_script(*(f"nft '{command}'" for command in commands))

    def read_counts():
        entries = json.loads(host.run_script("nft --json list counters table inet test"))["nftables"]
        return {entry["counter"]["name"]: entry["counter"]["packets"] for entry in entries if "counter" in entry}

    return read_counts


def test_ipv6_relay(start_namespace_cluster):
    cluster = start_namespace_cluster(6)
    assert {member["path_mtu"] for member in run_doctor(cluster, "--json")["members"]} == {1500}
    assert push_dataset(cluster, generate_source(cluster, 4 * MB))["counters"]["oversized_sends"] == 0
    assert cluster.sum_counter("relay_bytes_sent") > 0


@pytest.mark.parametrize("ip_version, group", [(4, "239.77.0.1"), (6, "ff15::77")])
def test_multicast_has_the_ttl_and_every_packet_has_the_dscp(start_namespace_cluster, ip_version, group):
    cluster = start_namespace_cluster(ip_version)
    header, ttl = ("ip", "ip ttl") if ip_version == 4 else ("ip6", "ip6 hoplimit")
    matches = {
        "right_dscp": f"{header} dscp 10",
        "wrong_dscp": f"{header} dscp != 10",
        "right_ttl": f"{header} daddr {group} {ttl} 5",
        "wrong_ttl": f"{header} daddr {group} {ttl} != 5",
        "unicast_with_ttl": f"{header} daddr != {group} {ttl} 5",
    }
    readers = {host.name: count_packets(host, **matches) for host in cluster.get_network().hosts}
    check_delivery(cluster, *start_slow_push(cluster, 3, "--multicast", f"[{group}]:7500", "--ttl", 5, "--dscp", 10))
    assert all(receiver.get_counter("group_bytes_received") > MB for receiver in cluster.receivers)
    assert readers[SENDER_NAME]()["right_ttl"] > 0
    for read_counts in readers.values():
        counts = read_counts()
        assert counts["right_dscp"] > 0
        assert (counts["wrong_dscp"], counts["wrong_ttl"], counts["unicast_with_ttl"]) == (0, 0, 0)


@pytest.mark.parametrize("ip_version", [4, 6])
def test_tcp_segments_with_data_have_the_dscp(start_namespace_cluster, ip_version):
    cluster = start_namespace_cluster(ip_version)
    prefix = f"meta length > 150 {'ip' if ip_version == 4 else 'ip6'} dscp"
    hosts = cluster.get_network().hosts
    readers = [count_packets(host, "tcp", right_dscp=f"{prefix} 10", wrong_dscp=f"{prefix} != 10") for host in hosts]
    push_dataset(cluster, generate_source(cluster, 4 * MB), "--dscp", 10)
    for read_counts in readers:
        counts = read_counts()
        assert counts["right_dscp"] > 0 and counts["wrong_dscp"] == 0


@pytest.mark.parametrize(
    "ip_version, group, filter_file", [(4, "232.77.0.1:7500", "mcfilter"), (6, "[ff35::8000:77]:7500", "mcfilter6")]
)
def test_source_specific_multicast_joins_the_sender_only(start_namespace_cluster, ip_version, group, filter_file):
    cluster = start_namespace_cluster(ip_version)
    sender_host, *receiver_hosts = cluster.get_network().hosts
    sender_address = ipaddress.ip_address(sender_host.address if ip_version == 4 else sender_host.ipv6_address)
    options = ["--multicast", group, "--source-specific"]
    sender, source = start_slow_push(cluster, 5, *options)
    for host in receiver_hosts:
        *_, source_address, include_count, exclude_count = host.run_script(f"cat /proc/net/{filter_file}").split()
        assert (int(source_address, 16), include_count, exclude_count) == (int(sender_address), "1", "0")
    check_delivery(cluster, sender, source)
    assert all(receiver.get_counter("group_bytes_received") > MB for receiver in cluster.receivers)
    assert all(member["receives_multicast"] for member in run_doctor(cluster, "--json", *options)["members"])


@pytest.mark.parametrize("data_path", [DataPath.FANOUT, DataPath.RELAY])
def test_max_site_rate_caps_the_data_that_enters_a_site(start_cluster, data_path):
    cluster = start_cluster(6, site_count=2, data_path=data_path)
    report = push_dataset(cluster, generate_source(cluster, 8 * MB), "--max-site-rate", "16mbit")
    link = cluster.get_fanout().read_statistics()["links"]["site"]["site1"]["down"]
    header_allowance = 1.1
    assert 8 * MB < sum_counter(link, "offered_bytes") < 2 * MB * report["duration_s"] * header_allowance


@pytest.mark.parametrize(
    "options, config, is_chained",
    [
        ([], "", True),
        (["--chain-sites"], "chain-sites = false", True),
        (["--no-chain-sites"], "chain-sites = true", False),
        ([], "chain-sites = false", False),
    ],
)
def test_remote_sites_relay_to_each_other_unless_that_is_disabled(start_cluster, options, config, is_chained):
    cluster = start_cluster(6, site_count=3, data_path=DataPath.LOOPBACK)
    address = reserve_address(cluster)
    config_path = cluster.directory / "treecast.toml"
    config_path.write_text(config)
    sender, source = start_slow_push(cluster, 3, "--metrics", address, "--config", config_path, *options)
    sites = [member["site"] for member in sender.get_status()["members"]]
    site_links = {
        (sites[parent], sites[child])
        for parents in json.load(open_url(address, "/trees.json"))["parents"]
        for child, parent in enumerate(parents)
        if parent is not None
    }
    assert bool(site_links & {("site1", "site2"), ("site2", "site1")}) == is_chained
    check_delivery(cluster, sender, source)
