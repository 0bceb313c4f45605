"""Measures the rate that the namespace network itself carries to every receiver, with no protocol on top."""

import argparse
import os
import statistics
import subprocess
import time

from bench.arguments import parse_cpus, parse_rate
from bench.programs import build_program
from bench.usage import count_busy_cpus
from tools.testbed.namespaces import Host, HostSpec, Network, Offloads

GROUP = "239.77.0.9"
DURATION_SECONDS = 3


def list_destinations(network: Network, host: Host, pattern: str) -> list[str]:
    sender, *receivers = network.hosts
    if pattern == "multicast":
        return [GROUP] if host is sender else []
    if host is sender:
        return []
    index = receivers.index(host)
    return [receivers[(index + step) % len(receivers)].address for step in range(1, len(receivers))]


def measure_pattern(network: Network, pattern: str, batch_packets: int) -> str:
    """Saturates the links with `pattern` and describes the received rates and the CPU load."""
    command = [str(build_program("udp_load")), str(time.time() + 1), str(DURATION_SECONDS), str(batch_packets)]
    command += [str(network.hosts[0].spec.rate), GROUP]
    processes = [
        subprocess.Popen(host.wrap_command(command + list_destinations(network, host, pattern)), stdout=subprocess.PIPE)
        for host in network.hosts
    ]
    time.sleep(1.5)
    count_busy_cpus()
    time.sleep(DURATION_SECONDS - 1)
    busy_cpu_count = count_busy_cpus()
    rates = [float(process.communicate(timeout=60)[0]) / 1e6 for process in processes][1:]
    return f"slowest {min(rates):.1f}, median {statistics.median(rates):.1f} Mbit/s; {busy_cpu_count:.1f} CPUs busy"


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.capacity", description=__doc__)
    parser.add_argument("--receivers", type=int, default=8)
    parser.add_argument("--rate", type=parse_rate, default="1gbit")
    parser.add_argument("--sites", type=int, default=1, help="sites are 40 ms apart")
    parser.add_argument("--offloads", type=Offloads, default=Offloads.TRANSMIT, help="off, transmit or on")
    parser.add_argument("--cpus", type=parse_cpus, default=os.sched_getaffinity(0), help="for example 0-7")
    arguments = parser.parse_args()
    os.sched_setaffinity(0, arguments.cpus)
    specs = [
        HostSpec(f"host{index}", arguments.rate, site=f"site{index % arguments.sites}")
        for index in range(arguments.receivers + 1)
    ]
    with Network(specs, arguments.offloads, site_round_trip_seconds=0.04, coalescing=True) as network:
        for pattern in ("multicast", "all-to-all"):
            for batch_packets in (1, 40):
                description = measure_pattern(network, pattern, batch_packets)
                print(f"{pattern}, {batch_packets} packets per send: {description}")


if __name__ == "__main__":
    main()
