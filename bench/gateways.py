"""Pushes a dataset and a stream into sites behind gateway-only firewalls, and kills a gateway. Needs root."""

import argparse
import json
import signal
import socket
import time
from pathlib import Path
from typing import Any

from bench.arguments import parse_rate, parse_size
from tools.testbed.cluster import Cluster
from tools.testbed.datasets import generate_dataset
from tools.testbed.gateways import guard_sites, list_site_members
from tools.testbed.namespaces import Network
from tools.testbed.polling import wait_until
from tools.testbed.spec import ClusterSpec, DataPath, format_rate
from tools.testbed.streams import StreamProducer, StreamReader, StreamSpec, measure_longest_stall

DATASET_NAME = "reference"
SITES = ("site0", "site1", "site2")
FAULT_SIGNALS = {"none": None, "kill": signal.SIGKILL, "hang": signal.SIGSTOP}


def add_static_neighbours(network: Network) -> None:
    """The sites share one broadcast domain, whose ARP requests would keep their links busy for many seconds."""
    hardware_addresses = {host: "02:00:" + socket.inet_aton(host.address).hex(":") for host in network.hosts}
    entries = [f"neighbour add {host.address} lladdr {value} dev eth0" for host, value in hardware_addresses.items()]
    for host, value in hardware_addresses.items():
        host.run_script("ip -batch - <<'END'", f"link set eth0 address {value}", *entries, "END")


def run_transfers(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, Any]:
    sites = guard_sites(cluster, SITES[-arguments.guarded_sites:])
    source = generate_dataset(cluster.directory / "source", arguments.size, seed=1, file_count=16)
    duration_s = arguments.size * 8 / arguments.rate
    stream = StreamSpec("updates", 1, round(arguments.stream_rate / 8 * duration_s), arguments.stream_rate, 4096)
    options = [*sites.options, "--eject-after", "30s"]
    cluster.start_receivers()
    producer = StreamProducer(cluster, stream, *options)
    readers = {site: StreamReader(cluster, list_site_members(cluster, site)[-2], stream) for site in SITES}
    sender = cluster.start_send(source, DATASET_NAME, "--max-rate", format_rate(arguments.rate), *options)

    running = list(cluster.receivers)
    if fault_signal := FAULT_SIGNALS[arguments.fault]:
        gateway = sites.gateways[SITES[-arguments.guarded_sites]][0]
        wait_until(lambda: gateway.get_transfer(DATASET_NAME).get("durable_offset", 0) > arguments.size / 3, "a third")
        gateway.process.send_signal(fault_signal)
        running.remove(gateway)
    for receiver in running:
        directory = receiver.get_current_directory(DATASET_NAME)
        wait_until(directory.exists, f"{receiver.name} has published", duration_s + 60)
    publication_s = time.monotonic() - sender.start_time
    reports = [process.wait_for_report(3 if fault_signal else 0) for process in (sender, producer.sender)]
    for reader in readers.values():
        reader.wait_for_end()
    start_time = time.monotonic()
    inventory = sites.query_inventory()
    return {
        "inventory_s": round(time.monotonic() - start_time, 2),
        "running": len(running),
        "in_inventory": sum(inventory[receiver.name]["reachable"] for receiver in running),
        "push_delivered": len(reports[0]["delivered"]),
        "stream_delivered": len(reports[1]["delivered"]),
        "wrong_copies": len(cluster.find_wrong_copies(source, DATASET_NAME, running)),
        "limit_s": duration_s,
        "publication_s": round(publication_s, 2),
        "stall_s": {site: round(measure_longest_stall(producer, reader), 2) for site, reader in readers.items()},
        "copies_into_site": {
            site: round(cluster.get_network().read_site_input_bytes(site) / (arguments.size + stream.total_bytes), 2)
            for site in SITES
        },
        "forwarded_packets": sum(receiver.get_counter("forwarded_packets") for receiver in running),
        "refused_packets": sites.count_refused_packets(),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--receivers", type=int, default=300)
    parser.add_argument("--guarded-sites", type=int, choices=(1, 2, 3), default=3, help="3 includes the sender's")
    parser.add_argument("--fault", choices=FAULT_SIGNALS, default="kill", help="of the first guarded site's gateway")
    parser.add_argument("--size", type=parse_size, default="10MB")
    parser.add_argument("--rate", type=parse_rate, default="8mbit", help="of the push")
    parser.add_argument("--stream-rate", type=parse_rate, default="1mbit")
    parser.add_argument("--log-directory", type=Path, help="keeps the processes' logs")
    arguments = parser.parse_args()
    spec = ClusterSpec(arguments.receivers, DataPath.NAMESPACE_RELAY, site_count=len(SITES), site_round_trip_s=0.04)
    with Cluster(spec, saved_log_directory=arguments.log_directory) as cluster:
        add_static_neighbours(cluster.get_network())
        print(json.dumps(run_transfers(cluster, arguments)))


if __name__ == "__main__":
    main()
