"""Networks that are misconfigured or that fail."""

import time

import pytest

from support import DATASET, MB, build_preload_wrapper, check_delivery, generate_source, push_dataset, start_slow_push
from tools.testbed.datasets import write_seeded_file
from tools.testbed.layout import SENDER_NAME
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def test_interface_is_chosen_by_route_and_logged(create_cluster):
    cluster = create_cluster(data_path=DataPath.MULTICAST, second_interface=True)
    for host in cluster.get_network().hosts:
        host.run_script(f"ip route replace 224.0.0.0/4 dev {host.second_interface}")
    for receiver in cluster.receivers:
        receiver.start("--listen", f"0.0.0.0:{receiver.address.split(':')[1]}")
        receiver.wait_until_ready()
    sender, source = start_slow_push(cluster, 3)
    check_delivery(cluster, sender, source)
    assert "eth0" in sender.read_log()
    for receiver in cluster.receivers:
        assert receiver.get_counter("group_bytes_received") > 0
        assert "eth0" in receiver.process.read_log()


def test_unknown_interface_is_refused_at_once(create_cluster):
    cluster = create_cluster(data_path=DataPath.LOOPBACK)
    cluster.receivers[0].start("--interface", "missing0")
    sender = cluster.start_send(generate_source(cluster), DATASET, "--interface", "missing0")
    for process in cluster.receivers[0].process, sender:
        assert process.wait_for_exit(20) == 1
        assert "missing0" in process.read_log()


@pytest.mark.parametrize("data_path", [DataPath.FANOUT, DataPath.MULTICAST])
def test_rack_without_multicast_is_relayed_and_shown_and_rejoins(start_cluster, data_path):
    cluster = start_cluster(6, rack_size=3, data_path=data_path)
    rack_receivers = cluster.receivers[3:]
    rack = f"{rack_receivers[0].placement.site}/{rack_receivers[0].placement.rack}"

    def set_group_forwarding(is_enabled):
        if data_path is DataPath.FANOUT:
            cluster.get_fanout().update_links({f'rack."{rack}"': {"group": is_enabled}})
            return
        for host in (cluster.get_network()[receiver.name] for receiver in rack_receivers):
            (host.remove_blocks if is_enabled else host.block_multicast)()

    def count_relayed_stripes():
        return sum(receiver.get_transfer(DATASET)["relayed_stripes"] for receiver in rack_receivers)

    def is_rack_shown_in_relay():
        status = sender.get_status()
        names = {member["name"] for member in status.get("members", []) if "no_group_data" in member["conditions"]}
        return status.get("racks_in_relay") == [rack] and names == {receiver.name for receiver in rack_receivers}

    sender, source = start_slow_push(cluster, 16)
    set_group_forwarding(False)
    wait_until(is_rack_shown_in_relay, "the sender shows the rack in relay", 20)
    assert count_relayed_stripes() > 0
    set_group_forwarding(True)
    wait_until(lambda: count_relayed_stripes() == 0, "the rack uses the group again")
    assert sender.get_status().get("state") == "sending"
    report = check_delivery(cluster, sender, source)
    assert set(report["conditions"]["no_group_data"]) >= {receiver.name for receiver in rack_receivers}


def test_multicast_that_stops_at_site_routers_is_relayed_between_sites(start_cluster):
    cluster = start_cluster(12, site_count=3, loss=0.01, site_round_trip_s=0.02)
    cluster.get_fanout().update_links({"defaults.site": {"group": False}})
    check_delivery(cluster, *start_slow_push(cluster, 6))
    assert all(receiver.get_counter("group_bytes_received") > 0 for receiver in cluster.receivers)


def test_stock_socket_buffer_still_delivers_and_counts_kernel_drops(create_cluster, system_call_faults):
    cluster = create_cluster()
    for receiver in cluster.receivers:
        receiver.start(wrapper=build_preload_wrapper(system_call_faults, FAULT_SOCKET_BUFFER_LIMIT=212992))
        receiver.wait_until_ready()
    sender, source = start_slow_push(cluster, 60, "--max-rate", "80mbit")
    paused_receiver = cluster.receivers[-1]
    paused_receiver.process.pause()
    time.sleep(2)
    paused_receiver.process.resume()
    check_delivery(cluster, sender, source)
    assert paused_receiver.get_counter("kernel_drops") > 0
    assert "net.core.rmem_max" in paused_receiver.process.read_log()


@pytest.mark.parametrize("data_path", [DataPath.FANOUT, DataPath.RELAY, DataPath.MULTICAST])
def test_path_with_small_mtu_gets_smaller_packets(start_cluster, data_path):
    cluster = start_cluster(4, data_path=data_path)
    name = cluster.receivers[1].name
    if data_path.uses_namespaces():
        cluster.get_network()[name].set_mtu(1300)
    else:
        cluster.get_fanout().update_links({f"receiver.{name}": {"mtu": 1300}})
    report = check_delivery(cluster, *start_slow_push(cluster, 4))
    assert name in report["conditions"]["small_packets"]


def test_link_goes_down_and_returns(start_cluster):
    cluster = start_cluster(data_path=DataPath.MULTICAST)
    receiver = cluster.receivers[0]
    host = cluster.get_network()[receiver.name]
    sender, source = start_slow_push(cluster, 8)
    host.run_script(f"ip link set {host.interface} down")
    time.sleep(3)
    host.run_script(f"ip link set {host.interface} up")
    check_delivery(cluster, sender, source)
    assert len(receiver.process.read_log().splitlines()) < 100
    group_bytes = receiver.get_counter("group_bytes_received")
    check_delivery(cluster, *start_slow_push(cluster, 3, "--version", "next", seed=2))
    assert receiver.get_counter("group_bytes_received") > group_bytes


def test_receiver_restarts_at_once_on_its_port(cluster):
    sender, source = start_slow_push(cluster, 5)
    for _ in range(10):
        cluster.receivers[0].kill()
        cluster.start_receivers(cluster.receivers[:1])
    check_delivery(cluster, sender, source)


def test_receivers_and_groups_share_a_host_and_port(start_cluster):
    cluster = start_cluster(4, receivers_per_host=2, data_path=DataPath.MULTICAST)
    sources = [generate_source(cluster, 8 * MB, seed) for seed in (1, 2)]
    senders = [
        cluster.start_send(source, source.name, "--multicast", f"239.77.1.{index}:7500", "--max-rate", "20mbit")
        for index, source in enumerate(sources, start=1)
    ]
    for sender, source in zip(senders, sources):
        check_delivery(cluster, sender, source)
    for receiver in cluster.receivers:
        assert 0 < receiver.get_counter("group_bytes_received") < 17 * MB


@pytest.mark.parametrize("faults", [{"loss": 0.3}, {"reorder": 0.5, "reorder_delay": "30ms"}], ids=["lost", "early"])
def test_last_packet_is_lost_or_early(start_cluster, faults):
    """Of the 32 last packets, 4 to each of 8 receivers, about 10 meet the fault."""
    cluster = start_cluster(8)
    cluster.get_fanout().update_links({"defaults.receiver.down": faults})
    for seed in range(4):
        push_dataset(cluster, write_seeded_file(cluster.directory / "data.bin", 5000, seed), "--version", f"v{seed}")


def test_missing_feedback_is_a_clear_error(cluster):
    cluster.fabric.set_inbound_loss(SENDER_NAME, 1.0)
    sender = cluster.start_send(generate_source(cluster), DATASET, "--eject-after", "3s")
    report = sender.wait_for_report(expected_exit_code=1, timeout_s=60)
    assert (report["result"], report["ejected"], len(report["unconfirmed"])) == ("failed", [], 3)
    assert "firewall" in report["error"] and "key" in report["error"]
    assert report["error"] in sender.read_log() + sender.read_output()


def test_paused_sender_ejects_nobody(cluster):
    sender, source = start_slow_push(cluster, 5, "--eject-after", "4s")
    sender.pause()
    time.sleep(6)
    sender.resume()
    check_delivery(cluster, sender, source)
