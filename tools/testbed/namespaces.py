"""A switched network of hosts in Linux network namespaces, with rate limits, loss and partitions.

    with Network([HostSpec("sender"), HostSpec("r0", rate=100_000_000, loss=0.01)]) as network:
        subprocess.run(network["r0"].wrap_command(["ping", "-c1", network["sender"].address]))

Every host has its own namespace. The bridges are in one more, so the root namespace is not changed and no packet can
leave. Hosts have no default route. Rates are in bit/s and include the 14-byte Ethernet header. Requires root.

    host eth0 --veth-- site bridge --tap-- delay line --tap-- core bridge -- other sites
"""

import atexit
import contextlib
import enum
import json
import os
import secrets
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

NAMESPACE_PREFIX = "treecast-testbed"
DELAY_LINE_SOURCE = Path(__file__).resolve().parents[2] / "bench" / "native" / "delay_line.cpp"
DISABLE_SEGMENTATION = "tso off gso off tx-udp-segmentation off tx-gso-list off"
DEFAULT_QUEUE_SECONDS = 0.02
MIN_QUEUE_BYTES = 81920  # At least one offload batch.
BURST_SECONDS = 0.01  # Holds an offload batch at 100 Mbit/s. A smaller bucket splits it and arms a timer per packet.
COALESCING_NANOSECONDS = 250_000
MAX_MTU = 65535


class Offloads(enum.Enum):
    """Where a segmentation offload (GSO, TSO) batch is split into packets."""

    OFF = "off"  # In the sending host.
    TRANSMIT = "transmit"  # At the receiver's bridge port: loss is still per packet, and the bridge costs less CPU.
    ON = "on"  # Nowhere: the receiver gets whole batches as if by GRO, and one injected drop takes a whole batch.


@dataclass(frozen=True)
class HostSpec:
    """Initial settings of a host. `rate` applies to each direction; `loss` is the inbound drop probability."""

    name: str
    rate: int | None = None
    loss: float = 0.0
    mtu: int = 1500
    site: str = "main"
    second_interface: bool = False  # Adds eth1, on another subnet and bridge, without shaping, loss or delay.


@dataclass(frozen=True)
class LinkCounters:
    """Totals of one link as seen from its host or site. A batch that crosses the link whole counts as one packet."""

    sent_bytes: int
    sent_packets: int
    received_bytes: int
    received_packets: int
    outbound_queue_drops: int
    inbound_queue_drops: int
    shaped_sent_bytes: int  # Includes the headers of every packet of a batch. Zero without a rate limit.


def get_unavailable_reason() -> str | None:
    """Returns why this machine cannot create a Network, for a test's skip message, or None if it can."""
    missing_programs = [program for program in ("ip", "tc", "nft", "ethtool") if not shutil.which(program)]
    if missing_programs:
        return f"network namespaces require {', '.join(missing_programs)}"
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
        return "network namespaces require root"
    return None


def _run_command(command: Sequence[str], input_text: str = "") -> str:
    result = subprocess.run(command, input=input_text, capture_output=True, text=True, timeout=120)
    if result.returncode != 0:
        raise RuntimeError(f"{' '.join(command)} exited with {result.returncode}: {result.stderr}\n{input_text}")
    return result.stdout


def _format_batch(program: str, lines: Iterable[str]) -> str:
    return "\n".join([f"{program} - <<'END'", *lines, "END"])


def _format_shaper(device: str, rate: int | None, queue_seconds: float) -> str:
    if rate is None:
        return f"tc qdisc replace dev {device} root handle 2: noqueue"
    burst_bytes = max(int(rate / 8 * BURST_SECONDS), 16384)
    limit_bytes = max(int(rate / 8 * queue_seconds), MIN_QUEUE_BYTES)
    return f"tc qdisc replace dev {device} root handle 1: tbf rate {rate}bit burst {burst_bytes} limit {limit_bytes}"


def _format_packet_steering(device: str, cpu: int) -> str:
    mask = ",".join([f"{1 << cpu % 32:x}"] + ["00000000"] * (cpu // 32))
    return f"echo {mask} > /sys/class/net/{device}/queues/rx-0/rps_cpus"


def _format_coalescing(device: str) -> list[str]:
    return [
        f"echo 1 > /sys/class/net/{device}/napi_defer_hard_irqs",
        f"echo {COALESCING_NANOSECONDS} > /sys/class/net/{device}/gro_flush_timeout",
        f"ethtool -K {device} gro on rx-udp-gro-forwarding on",
    ]


def _format_redirection(device: str, target_device: str) -> list[str]:
    return [
        f"tc qdisc add dev {device} ingress",
        f"tc filter add dev {device} ingress u32 match u32 0 0 action mirred egress redirect dev {target_device}",
    ]


def _delete_namespaces(names: Iterable[str]) -> None:
    script = "".join(f"netns delete {name}\n" for name in names)
    subprocess.run(["ip", "-force", "-batch", "-"], input=script, text=True, capture_output=True)


def _delete_orphaned_namespaces() -> None:
    """Deletes the namespaces of networks whose owner was killed before it could call close()."""
    names = [path.name for path in Path("/run/netns").glob(f"{NAMESPACE_PREFIX}.*")]
    _delete_namespaces(name for name in names if not Path("/proc", name.split(".")[1]).exists())


class Namespace:
    """Runs commands in one network namespace."""

    def __init__(self, namespace: str) -> None:
        self.namespace = namespace
        self.command_prefix = ["ip", "netns", "exec", namespace]

    def wrap_command(self, command: Iterable[str | Path]) -> list[str]:
        """Returns an argument list that runs `command` here. The wrapper calls exec, so the PID is the command's."""
        return [*self.command_prefix, *map(str, command)]

    def run_script(self, *lines: str) -> str:
        """Runs shell `lines` here and returns their output. Raises RuntimeError at the first that fails."""
        return _run_command(self.wrap_command(["sh", "-e"]), "\n".join(lines) + "\n")

    def _read_queue_totals(self, device: str) -> dict[str, int]:
        return dict(json.loads(self.run_script(f"tc -json -stats qdisc show dev {device} root"))[0])

    def _read_link_counters(self, device: str, peer: "Namespace", peer_device: str) -> LinkCounters:
        totals = json.loads(self.run_script(f"ip -json -stats link show dev {device}"))[0]["stats64"]
        queue_totals = self._read_queue_totals(device)
        return LinkCounters(
            sent_bytes=totals["tx"]["bytes"],
            sent_packets=totals["tx"]["packets"],
            received_bytes=totals["rx"]["bytes"],
            received_packets=totals["rx"]["packets"],
            outbound_queue_drops=queue_totals["drops"],
            inbound_queue_drops=peer._read_queue_totals(peer_device)["drops"],
            shaped_sent_bytes=queue_totals["bytes"],
        )


class Host(Namespace):
    """One host of a Network. Every setter may be called while traffic flows."""

    interface = "eth0"
    second_interface = "eth1"

    def __init__(self, spec: HostSpec, index: int, switch: Namespace, has_access_link: bool) -> None:
        super().__init__(f"{switch.namespace}.{index}")
        self.spec = spec
        self.name = spec.name
        self.address = f"10.201.{index // 250}.{index % 250 + 1}"
        self.second_address = f"10.78.{index // 250}.{index % 250 + 1}"
        self.ipv6_address = f"fd77::{index + 1:x}"
        self.bridge_port = f"port{index}"
        self.access_port = f"access{index}" if has_access_link else self.bridge_port  # The peer of `interface`.
        self._switch = switch

    def set_rate(self, rate: int | None, queue_seconds: float = DEFAULT_QUEUE_SECONDS) -> None:
        """Limits each direction to `rate`, behind a drop-tail queue of `queue_seconds`. None removes the limit."""
        # The old shaper is removed first, because a queued batch above the new burst size would block it for good.
        self.run_script(*(_format_shaper(self.interface, value, queue_seconds) for value in (None, rate)))
        self._switch.run_script(*(_format_shaper(self.bridge_port, value, queue_seconds) for value in (None, rate)))

    def set_loss(self, probability: float) -> None:
        """Drops each inbound UDP or TCP packet independently with `probability`. Address resolution is exempt."""
        rule = f"meta l4proto {{ udp, tcp }} numgen random mod 1000000 <= {round(probability * 1_000_000) - 1}"
        rules = [f"add rule netdev faults loss {rule} counter name lost drop"] if probability > 0 else []
        self._update_filter("flush chain netdev faults loss", *rules)

    def block_from(self, *sources: "Host") -> None:
        """Drops all that `sources` send to this host, multicast included. The opposite direction still works."""
        matches = [f"ip saddr {source.address}" for source in sources]
        matches += [f"ip6 saddr {source.ipv6_address} meta l4proto {{ udp, tcp }}" for source in sources]
        self._update_filter(*(f"add rule netdev faults blocks {match} drop" for match in matches))

    def block_multicast(self) -> None:
        """Drops inbound UDP multicast, as a switch without multicast forwarding does."""
        self._update_filter("add rule netdev faults blocks meta pkttype multicast meta l4proto udp drop")

    def add_policer(self, packets_per_second: int, burst_packet_count: int) -> None:
        """Drops the inbound packets that exceed a token bucket."""
        limit = f"limit rate over {packets_per_second}/second burst {burst_packet_count} packets"
        self._update_filter(f"add rule netdev faults blocks meta l4proto {{ udp, tcp }} {limit} drop")

    def remove_blocks(self) -> None:
        """Reverts block_from(), block_multicast() and add_policer()."""
        self._update_filter("flush chain netdev faults blocks")

    def set_link_up(self, is_up: bool) -> None:
        """Switches the carrier at the bridge port. The host keeps its addresses and routes."""
        self._switch.run_script(f"ip link set {self.access_port} {'up' if is_up else 'down'}")

    def set_mtu(self, mtu: int) -> None:
        """Sets the MTU at both ends of the link. The bridge drops larger packets without an ICMP error."""
        self.run_script(f"ip link set {self.interface} mtu {mtu}")
        self._switch.run_script(f"ip link set {self.access_port} mtu {mtu}")

    def read_drop_count(self) -> int:
        """Returns the number of packets that the injected loss has dropped."""
        self._update_filter()
        listing = json.loads(self.run_script("nft --json list counter netdev faults lost"))
        return int(listing["nftables"][-1]["counter"]["packets"])

    def read_counters(self) -> LinkCounters:
        """Returns the totals of eth0. Received totals include the packets that loss and blocks then drop."""
        return self._read_link_counters(self.interface, self._switch, self.bridge_port)

    def get_inbound_shaper(self) -> tuple[Namespace, str]:
        """Returns the namespace and the device whose root qdisc limits the traffic to this host."""
        return self._switch, self.bridge_port

    def _update_filter(self, *commands: str) -> None:
        hook = f"type filter hook ingress device {self.interface}"
        declarations = [
            "add table netdev faults",
            "add counter netdev faults lost",
            f"add chain netdev faults blocks {{ {hook} priority 0; }}",
            f"add chain netdev faults loss {{ {hook} priority 1; }}",
        ]
        self.run_script(_format_batch("nft -f", [*declarations, *commands]))


class Network:
    """Creates the hosts on construction. close() kills every process inside them and deletes the namespaces.

    With several sites, each reaches the others through one shared link of `site_rate`, and the round trip between any
    two is `site_round_trip_seconds`. Received packets are processed on `cpus` (default: this process's affinity). List
    the sender first: its bridge port floods multicast, and therefore shares its CPU with no other device.

    `coalescing` makes the bridge merge a host's consecutive packets into batches. That raises the rate of senders
    without segmentation offload (journal/testbed-capacity.md), so turn it on for benchmarks. It is off by default
    because it delays packets by 0.25 ms, and a full queue then drops whole batches. With Offloads.TRANSMIT it also
    inserts a second veth pair before each host, so that batches are split on that host's CPU, not on the flooding one.
    """

    def __init__(
        self,
        host_specs: Sequence[HostSpec],
        offloads: Offloads = Offloads.TRANSMIT,
        site_rate: int | None = None,
        site_round_trip_seconds: float = 0.0,
        cpus: Sequence[int] | None = None,
        coalescing: bool = False,
    ) -> None:
        self._switch = Namespace(f"{NAMESPACE_PREFIX}.{os.getpid()}.{secrets.token_hex(3)}")
        self._has_access_links = coalescing and offloads is Offloads.TRANSMIT
        self.hosts = [Host(spec, index, self._switch, self._has_access_links) for index, spec in enumerate(host_specs)]
        self._sites = list(dict.fromkeys(spec.site for spec in host_specs))
        self._offloads = offloads
        self._coalescing = coalescing
        self._cpus = sorted(cpus or os.sched_getaffinity(0))
        self._delay_lines: list[subprocess.Popen[bytes]] = []
        _delete_orphaned_namespaces()
        atexit.register(self.close)
        try:
            self._create_links()
            with ThreadPoolExecutor(8) as pool:
                list(pool.map(self._configure_host, range(len(self.hosts))))
            if len(self._sites) > 1:
                self._connect_sites(site_rate, site_round_trip_seconds)
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> "Network":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __getitem__(self, name: str) -> Host:
        return {host.name: host for host in self.hosts}[name]

    def set_site_rate(self, site: str, rate: int | None, queue_seconds: float = DEFAULT_QUEUE_SECONDS) -> None:
        """Limits each direction of the link that all hosts of `site` share. None removes the limit."""
        self._switch.run_script(*(_format_shaper(tap, rate, queue_seconds) for tap in self._get_taps(site)))

    def read_site_input_bytes(self, site: str) -> int:
        """Returns the total that the link of `site` has carried into it, with Ethernet headers."""
        device = self._get_taps(site)[1]
        lines = Path(f"/proc/{self._delay_lines[0].pid}/net/dev").read_text().replace(":", " ").splitlines()
        return next(int(fields[9]) for fields in map(str.split, lines) if fields[0] == device)

    def get_site_ports(self, site: str) -> tuple[Namespace, str, str]:
        """Returns the namespace and the devices that receive the packets into and out of `site`."""
        return self._switch, *self._get_taps(site)

    def close(self) -> None:
        """May be called more than once."""
        atexit.unregister(self.close)
        names = [name for name in self._list_namespaces() if Path("/run/netns", name).exists()]
        for pid in _run_command(["ip", "-batch", "-"], "".join(f"netns pids {name}\n" for name in names)).split():
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid), signal.SIGKILL)
        while self._delay_lines:
            self._delay_lines.pop().communicate()
        _delete_namespaces(names)

    def _list_namespaces(self) -> list[str]:
        return [self._switch.namespace, *(host.namespace for host in self.hosts)]

    def _get_bridge(self, site: str) -> str:
        return f"site{self._sites.index(site)}"

    def _get_taps(self, site: str) -> tuple[str, str]:
        return f"{self._get_bridge(site)}-out", f"{self._get_bridge(site)}-in"

    def _get_shared_cpu(self, index: int) -> int:
        shared_cpus = self._cpus[1:] or self._cpus
        return shared_cpus[index % len(shared_cpus)]

    def _create_links(self) -> None:
        _run_command(["ip", "-batch", "-"], "".join(f"netns add {name}\n" for name in self._list_namespaces()))
        bridges = ["core", "second", *map(self._get_bridge, self._sites)]
        commands = [f"link add name {bridge} up type bridge mcast_snooping 0" for bridge in bridges]
        for host in self.hosts:
            attachment = f"master {self._get_bridge(host.spec.site)}"
            if self._has_access_links:
                commands += [
                    f"link add {host.bridge_port} up mtu {MAX_MTU} {attachment} type veth "
                    f"peer name {host.bridge_port}-peer mtu {MAX_MTU}",
                    f"link set {host.bridge_port}-peer up",
                ]
            links = [(host.access_port, "" if self._has_access_links else attachment, host.interface)]
            if host.spec.second_interface:
                links.append((f"{host.bridge_port}b", "master second", host.second_interface))
            commands += [
                f"link add {port} up mtu {host.spec.mtu} {options} type veth "
                f"peer name {interface} mtu {host.spec.mtu} netns {host.namespace}"
                for port, options, interface in links
            ]
        self._switch.run_script(
            "sysctl -qe net.ipv6.conf.default.disable_ipv6=1",
            "sysctl -qe net.bridge.bridge-nf-call-iptables=0 net.bridge.bridge-nf-call-ip6tables=0",
            _format_batch("ip -batch", commands),
        )

    def _configure_host(self, index: int) -> None:
        host = self.hosts[index]
        commands = [
            "link set lo up",
            f"link set {host.interface} up",
            f"address add {host.address}/16 broadcast + dev {host.interface}",
            f"address add {host.ipv6_address}/64 dev {host.interface} nodad",
            f"route add 224.0.0.0/4 dev {host.interface}",
        ]
        if host.spec.second_interface:
            commands.append(f"link set {host.second_interface} up")
            commands.append(f"address add {host.second_address}/16 broadcast + dev {host.second_interface}")
        host_script = [
            f"sysctl -q net.ipv6.conf.{host.interface}.accept_dad=0 net.ipv6.conf.{host.interface}.accept_ra=0",
            _format_batch("ip -batch", commands),
            _format_packet_steering(host.interface, self._get_shared_cpu(index)),
        ]
        switch_script = _format_coalescing(host.bridge_port) if self._coalescing else []
        if index == 0:
            switch_script.append(_format_packet_steering(host.bridge_port, self._cpus[0]))
        elif not self._coalescing:  # The shaper dequeues on any CPU. One receive queue keeps the packets in order.
            switch_script.append(_format_packet_steering(host.bridge_port, self._get_shared_cpu(index)))
        if self._has_access_links:
            switch_script += [
                _format_packet_steering(f"{host.bridge_port}-peer", self._get_shared_cpu(index)),
                *_format_redirection(f"{host.bridge_port}-peer", host.access_port),
                *_format_redirection(host.access_port, f"{host.bridge_port}-peer"),
            ]
        if self._offloads is Offloads.OFF:
            host_script.append(f"ethtool -K {host.interface} {DISABLE_SEGMENTATION}")
        if self._offloads is not Offloads.ON:
            switch_script.append(f"ethtool -K {host.access_port} {DISABLE_SEGMENTATION}")
        host.run_script(*host_script)
        self._switch.run_script(*switch_script)
        if host.spec.rate:
            host.set_rate(host.spec.rate)
        if host.spec.loss:
            host.set_loss(host.spec.loss)

    def _connect_sites(self, rate: int | None, round_trip_seconds: float) -> None:
        mtu = max(host.spec.mtu for host in self.hosts)
        delay_microseconds = round(round_trip_seconds / 4 * 1e6)  # A round trip crosses two links twice.
        with tempfile.TemporaryDirectory() as directory:
            program = f"{directory}/delay_line"
            _run_command(["c++", "-std=c++20", "-O2", "-pthread", "-o", program, str(DELAY_LINE_SOURCE)])
            for site in self._sites:
                taps = self._get_taps(site)
                for tap, bridge in zip(taps, (self._get_bridge(site), "core")):
                    self._switch.run_script(
                        f"ip tuntap add {tap} mode tap",
                        f"ip link set {tap} up mtu {mtu} txqueuelen 10000 master {bridge}",
                    )
                self.set_site_rate(site, rate)
                command = self._switch.wrap_command([program, *taps, str(delay_microseconds)])
                process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
                self._delay_lines.append(process)
                if not (process.stdout and process.stdout.readline()):
                    raise RuntimeError(f"the delay line of site {site!r} exited with {process.wait()}")
