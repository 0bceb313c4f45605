"""Firewalls at the sites' links that admit only gateways, and the --sites file that names those."""

import json
from collections.abc import Iterable, Mapping, Sequence

from tools.testbed.cluster import Cluster
from tools.testbed.layout import SENDER_NAME
from tools.testbed.nodes import JsonObject, Receiver
from tools.testbed.processes import Argument, get_binary_path


class GuardedSites:
    """Guards each site of `gateways`, in a cluster with network namespaces. Multicast crosses no guarded link."""

    def __init__(self, cluster: Cluster, gateways: Mapping[str, Sequence[Receiver]]) -> None:
        self._cluster = cluster
        self.gateways = gateways
        self.path = cluster.directory / "sites.toml"
        self.options: list[Argument] = ["--sites", self.path]
        self.write_file(gateways)
        for site, receivers in gateways.items():
            self.admit_hosts(site, receivers)

    def write_file(self, gateways: Mapping[str, Sequence[Receiver]]) -> None:
        names = {site: json.dumps([receiver.name for receiver in receivers]) for site, receivers in gateways.items()}
        self.path.write_text("".join(f"[site.{site}]\ngateways = {text}\n" for site, text in names.items()))

    def admit_hosts(self, site: str, receivers: Iterable[Receiver]) -> None:
        """Replaces the rules of `site`. They pass the IP packets of the hosts of `receivers`, and count the others."""
        network = self._cluster.get_network()
        addresses = ", ".join(network[receiver.placement.host].address for receiver in receivers)
        switch, inbound_device, outbound_device = network.get_site_ports(site)
        commands = [f"add table netdev {site}", f"add counter netdev {site} refused"]
        for chain, device, field in ("inbound", inbound_device, "daddr"), ("outbound", outbound_device, "saddr"):
            commands += [
                f'add chain netdev {site} {chain} {{ type filter hook ingress device "{device}" priority 0; }}',
                f"flush chain netdev {site} {chain}",
                f"add rule netdev {site} {chain} ip daddr 224.0.0.0/4 drop",
                f"add rule netdev {site} {chain} ip {field} != {{ {addresses} }} counter name refused drop",
            ]
        switch.run_script("nft -f - <<'END'", *commands, "END")

    def count_refused_packets(self) -> int:
        """Returns the number of unicast packets that all firewalls have dropped."""
        switch = self._cluster.get_network().get_site_ports(next(iter(self.gateways)))[0]
        entries = json.loads(switch.run_script("nft --json list counters"))["nftables"]
        return sum(entry["counter"]["packets"] for entry in entries if "counter" in entry)

    def query_inventory(self, site: str | None = None) -> dict[str, JsonObject]:
        """Runs `inventory` on the sender's host, which claims to be in `site`. Returns the members by name."""
        cluster = self._cluster
        command: list[Argument] = [*cluster.fabric.get_command_prefix(SENDER_NAME), get_binary_path(), "inventory"]
        command += ["--roster", cluster.roster_path, "--key", cluster.key_directory / "receiver.key", "--json"]
        command += [*self.options, "--site", site or cluster.receivers[0].placement.site]
        process = cluster.start_process("inventory", command)
        if exit_code := process.wait_for_exit(60):
            raise RuntimeError(f"inventory exited with {exit_code}: {process.describe_log()}")
        return {member["name"]: member for member in json.loads(process.read_output())["members"]}


def list_site_members(cluster: Cluster, site: str) -> list[Receiver]:
    return [receiver for receiver in cluster.receivers if receiver.placement.site == site]


def guard_sites(cluster: Cluster, sites: Iterable[str]) -> GuardedSites:
    """Makes the second and the last member of each site its gateways."""
    members = {site: list_site_members(cluster, site) for site in sites}
    return GuardedSites(cluster, {site: [receivers[1], receivers[-1]] for site, receivers in members.items()})
