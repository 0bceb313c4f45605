"""Unicast data travels by TCP, and by UDP to a peer that TCP cannot reach."""

import json

import pytest

from operations_support import run_doctor
from support import MB, check_delivery, generate_source, push_dataset, start_slow_push
from test_doctor import get_findings
from test_host_network import add_filter_rule
from tools.testbed.spec import DataPath


def count_received_tcp_segments(host):
    return json.loads(host.run_script("nstat --ignore --noupdate --zeros --json TcpInSegs"))["kernel"]["TcpInSegs"]


def test_relay_uses_tcp(start_cluster):
    cluster = start_cluster(3, data_path=DataPath.NAMESPACE_RELAY)
    push_dataset(cluster, generate_source(cluster, 8 * MB))
    for host in cluster.get_network().hosts[1:]:
        assert count_received_tcp_segments(host) > 50


@pytest.mark.parametrize("rule", ["meta l4proto tcp drop", "meta l4proto tcp meta length > 1000 drop"])
def test_member_behind_a_filter_of_tcp_is_served_by_udp(start_cluster, rule):
    cluster = start_cluster(3, data_path=DataPath.NAMESPACE_RELAY)
    add_filter_rule(cluster.get_network().hosts[1], "filter hook input", rule)
    push_dataset(cluster, generate_source(cluster, 8 * MB))
    assert cluster.receivers[0].get_counter("tcp_fallbacks") > 0


@pytest.mark.parametrize("action", ["drop", "reject with tcp reset"])
def test_doctor_names_a_blocked_tcp_port(start_cluster, action):
    cluster = start_cluster(3, data_path=DataPath.NAMESPACE_RELAY)
    host = cluster.get_network().hosts[1]
    add_filter_rule(host, "filter hook input", f"meta l4proto tcp {action}")
    report = run_doctor(cluster, "--json", expected_exit_code=1)
    assert list(get_findings(report)) == [(host.name, "no_tcp")]
    assert "by UDP instead" in report["remedies"]["no_tcp"]


def test_push_continues_when_a_firewall_starts_to_drop_tcp(start_cluster):
    cluster = start_cluster(4, data_path=DataPath.NAMESPACE_RELAY)
    sender, source = start_slow_push(cluster, 6)
    for host in cluster.get_network().hosts:
        add_filter_rule(host, "filter hook input", "meta l4proto tcp drop")
    check_delivery(cluster, sender, source)
    assert all(receiver.get_counter("tcp_fallbacks") > 0 for receiver in cluster.receivers)


def test_unicast_that_the_fanout_layer_carries_does_not_bypass_it(start_cluster):
    cluster = start_cluster(2)
    fanout = cluster.get_fanout()
    fanout.update_links({"defaults.receiver": {"group": False}})
    push_dataset(cluster, generate_source(cluster, 8 * MB))
    for link in fanout.read_statistics()["links"]["receiver"].values():
        assert link["down"]["unicast"]["delivered_bytes"] > 7 * MB
