"""The description of a cluster."""

import enum
from dataclasses import dataclass

PACKET_PAYLOAD_BYTES = 1428  # The log bytes in a full data packet, with --mtu 1500 and IPv4 (docs/wire-format.md).


class DataPath(enum.StrEnum):
    FANOUT = "fanout"  # Group data through the fan-out layer, which also carries unicast.
    MULTICAST = "multicast"  # IP multicast between network namespaces.
    RELAY = "relay"  # The fan-out layer carries unicast and drops all group data.
    NAMESPACE_RELAY = "namespace-relay"  # Network namespaces; the sender has no group.
    LOOPBACK = "loopback"  # Direct loopback sockets; the sender has no group. Has no loss, delay or rate limit.

    def uses_namespaces(self) -> bool:
        return self in (DataPath.MULTICAST, DataPath.NAMESPACE_RELAY)


@dataclass(frozen=True)
class ClusterSpec:
    receiver_count: int = 4
    data_path: DataPath = DataPath.FANOUT
    site_count: int = 1  # The sender is in the first site.
    rack_size: int | None = None  # Hosts per rack. None gives uneven racks.
    receivers_per_host: int = 1
    loss: float = 0.0  # Independent drop probability of each packet towards a receiver.
    link_rate: int | None = None  # Bit/s in each direction of the sender's and every receiver's link.
    site_round_trip_s: float = 0.0
    mtu: int = 1500
    second_interface: bool = False  # Namespaces only.
    tmpfs_bytes: int | None = None  # Puts all data directories on one tmpfs of this size. Needs root.
    receiver_options: tuple[str, ...] = ()
    sender_options: tuple[str, ...] = ()

    def __post_init__(self) -> None:
        if self.data_path is DataPath.LOOPBACK and (self.loss or self.link_rate or self.site_round_trip_s):
            raise ValueError("data path loopback supports none of loss, link_rate and site_round_trip_s")


def format_rate(bits_per_s: float) -> str:
    """Returns the rate in the syntax of the command line and of the link configuration."""
    return f"{round(bits_per_s / 1000)}kbit"
