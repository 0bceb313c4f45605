"""Finds the hosts whose receivers are children of the running sender."""

import argparse
from collections import Counter
from operator import itemgetter

from tools.fleet.sender import STATE_DIRECTORY
from tools.fleet.settings import Settings
from tools.fleet.values import FleetError, write_record
from tools.testbed.nodes import query_control_socket, query_status


def _count_subtree_members(parents: list[int | None]) -> Counter[int]:
    """Maps each root of a stripe's forest to the number of members in its tree."""
    sizes: Counter[int] = Counter()
    for member in range(len(parents)):
        while (parent := parents[member]) is not None:
            member = parent
        sizes[member] += 1
    return sizes


def print_root_hosts(settings: Settings, arguments: argparse.Namespace) -> None:
    """Prints HOST RECEIVER STRIPE MEMBERS for each root head of the plan, the largest tree first."""
    directory = next((settings.run_directory / STATE_DIRECTORY).glob(f"*/{arguments.dataset}"), None)
    status, trees = (query_status(directory), query_control_socket(directory, "trees")) if directory else ({}, {})
    if not status or "parents" not in trees:
        raise FleetError(f"no sender of {arguments.dataset} answers on this host")
    host_names = {name: host.name for host in settings.hosts for name in host.list_receivers()}
    roots = []
    for stripe, parents in enumerate(trees["parents"]):
        for member, member_count in _count_subtree_members(parents).items():
            name = status["members"][member]["name"]
            roots.append({"host": host_names[name], "receiver": name, "stripe": stripe, "member_count": member_count})
    roots.sort(key=itemgetter("member_count"), reverse=True)
    write_record(settings.get_output_path(arguments.run, "roots.json"), {"roots": roots})
    for root in roots:
        print(*root.values())
