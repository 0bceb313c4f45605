"""Placement of receivers in sites, racks and hosts."""

import itertools
from dataclasses import dataclass

SENDER_NAME = "sender"

_UNEVEN_RACK_SIZES = (5, 2, 12, 3, 24, 8)


@dataclass(frozen=True)
class Placement:
    name: str
    site: str
    rack: str
    host: str


def place_receivers(
    receiver_count: int, site_count: int = 1, rack_size: int | None = None, receivers_per_host: int = 1
) -> list[Placement]:
    """Deals hosts to sites in turn. Racks hold `rack_size` hosts, or uneven numbers of hosts if it is None.

    A host has the name of its first receiver.
    """
    names = [f"r{index:04}" for index in range(receiver_count)]
    rack_sizes = itertools.cycle([rack_size] if rack_size else _UNEVEN_RACK_SIZES)
    rack_indices = list(
        itertools.islice((index for index, size in enumerate(rack_sizes) for _ in range(size)), receiver_count)
    )
    placements = []
    for index, name in enumerate(names):
        host_index = index // receivers_per_host
        index_in_site, site_index = divmod(host_index, site_count)
        site = f"site{site_index}"
        rack = f"{site}-rack{rack_indices[index_in_site]}"
        placements.append(Placement(name, site, rack, host=names[host_index * receivers_per_host]))
    return placements
