"""Unicast data travels by TCP, and by UDP to a peer that TCP cannot reach."""

import json

import pytest

from support import MB, generate_source, push_dataset
from test_host_network import add_filter_rule
from tools.testbed.spec import DataPath


@pytest.fixture(autouse=True)
def select_tcp(monkeypatch):
    monkeypatch.setenv("TREECAST_ENGINE", "tcp")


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


def test_unicast_that_the_fanout_layer_carries_does_not_bypass_it(start_cluster):
    cluster = start_cluster(2)
    fanout = cluster.get_fanout()
    fanout.update_links({"defaults.receiver": {"group": False}})
    push_dataset(cluster, generate_source(cluster, 8 * MB))
    for link in fanout.read_statistics()["links"]["receiver"].values():
        assert link["down"]["unicast"]["delivered_bytes"] > 7 * MB
