"""Compares the sender's report with what the hosts recorded and with the faults that the operator injected."""

import dataclasses
import fnmatch

from tools.fleet.datasets import combine_digests
from tools.fleet.settings import Host
from tools.fleet.values import FleetError, Record

_EXIT_CODES = {"delivered": 0, "delivered_with_ejections": 3}
_MAX_FEEDBACK_PACKETS_PER_S = 500
_MIN_HEAD_REPAIR_SHARE = 0.99


class Run:
    """The fetched records of one run. `checks` maps host names to the records of `check`."""

    def __init__(self, sender: Record, checks: dict[str, Record]) -> None:
        self.sender = sender
        self.checks = checks
        self.report: Record = sender["report"]
        self.hosts = [Host(**fields) for fields in sender["hosts"]]
        self.member_hosts = {name: host for host in self.hosts for name in host.list_receivers()}
        self.receivers: dict[str, Record] = {
            name: receiver for check in checks.values() for name, receiver in check["receivers"].items()
        }

    def select_members(self, patterns: list[str]) -> set[str]:
        """Returns the receivers whose name, host, SITE or SITE/RACK matches one of the shell `patterns`."""
        selected = set()
        for pattern in patterns:
            matches = {
                name
                for name, host in self.member_hosts.items()
                if fnmatch.filter([name, *host.list_selectors()], pattern)
            }
            if not matches:
                raise FleetError(f"the selector {pattern!r} matches no receiver, host, SITE or SITE/RACK")
            selected |= matches
        return selected

    def get_longest_stall(self, name: str) -> float:
        """Returns the longer of the stalls of the member's confirmed offset and of its stream reader."""
        reader = self.receivers.get(name, {}).get("reader", {})
        return float(max(self.sender["longest_stalls_s"].get(name, 0), reader.get("longest_stall_s", 0)))

    def find_hashed_members(self) -> set[str]:
        return {name for name, receiver in self.receivers.items() if "digest" in receiver}

    def find_verified_members(self) -> set[str]:
        expected_digest = self.sender["source"]["digest"]
        return {name for name, receiver in self.receivers.items() if receiver.get("digest") == expected_digest}

    def find_unread_members(self) -> set[str]:
        """Returns the members that were to have no reader, and whose own status says that they stored the stream."""
        return {
            name
            for name, receiver in self.receivers.items()
            if receiver.get("is_unread") and receiver["transfer"].get("durable_offset") == self.report["bytes"]
        }

    def compare_prefixes(self) -> dict[str, bool]:
        """Maps each member whose reader did not reach the end to whether its last recorded prefix is right."""
        return {
            name: prefix["digest"] == self.sender["source"]["prefix_digests"].get(str(prefix["bytes"]))
            for name, receiver in self.receivers.items()
            if "digest" not in receiver and (prefix := receiver["reader"].get("prefix"))
        }


@dataclasses.dataclass(frozen=True)
class Expectations:
    faulted: set[str]  # May stall, be ejected or have no record.
    ejected: set[str]  # Must be ejected.
    max_stall_s: float


def _find_report_errors(run: Run) -> set[str]:
    report, source = run.report, run.sender["source"]
    names = report["delivered"] + report["unconfirmed"] + [entry["name"] for entry in report["ejected"]]
    expected_result = "delivered_with_ejections" if report["ejected"] else "delivered"
    file_digests = {file["path"]: file["sha256"] for file in report["files"]}
    validity = {
        "members": sorted(names) == sorted(run.member_hosts) and not report["unconfirmed"],
        "result": report["result"] == expected_result,
        "exit_code": run.sender["exit_code"] == _EXIT_CODES[expected_result],
        "bytes": report["bytes"] == source["bytes"],
        "files": report["kind"] == "stream" or combine_digests(file_digests) == source["digest"],
    }
    return {field for field, is_valid in validity.items() if not is_valid}


def _find_interrupted_readers(run: Run, faulted: set[str]) -> set[str]:
    """Returns the faulted members that store the stream's end, although the fault may have killed their reader."""
    if run.report["kind"] != "stream":
        return set()
    transfers = {name: run.receivers[name]["transfer"] for name in faulted & run.receivers.keys()}
    return {name for name, transfer in transfers.items() if transfer.get("durable_offset") == run.report["bytes"]}


def find_violations(run: Run, expectations: Expectations) -> dict[str, list[str]]:
    """Maps each kind of violation that occurred to the receivers, hosts or report fields concerned."""
    healthy = run.member_hosts.keys() - expectations.faulted
    ejected = {entry["name"] for entry in run.report["ejected"]}
    hashed = run.find_hashed_members()
    without_copy = run.receivers.keys() - hashed - run.find_unread_members()
    without_copy -= _find_interrupted_readers(run, expectations.faulted)
    roster_digest = run.sender["roster_digest"]
    violations = {
        "unexpected_report_fields": _find_report_errors(run),
        "wrong_copy": hashed - run.find_verified_members(),
        "wrong_prefix": {name for name, is_right in run.compare_prefixes().items() if not is_right},
        "delivered_without_copy": without_copy & set(run.report["delivered"]),
        "healthy_but_ejected": healthy & (ejected | set(run.sender["ever_ejected"])),
        "not_ejected": expectations.ejected - ejected,
        "healthy_host_missing": {run.member_hosts[name].name for name in healthy - run.receivers.keys()},
        "different_roster": {host for host, check in run.checks.items() if check["roster_digest"] != roster_digest},
        "stalled": {name for name in healthy if run.get_longest_stall(name) > expectations.max_stall_s},
    }
    return {kind: sorted(names) for kind, names in violations.items() if names}


def find_missed_goals(traffic: Record, max_site_ingress: float) -> Record:
    """Maps each missed efficiency goal to its measured value. `traffic` is the result of figures.describe_traffic."""
    missed_goals = {
        f"site_ingress.{site}": copy_count
        for site, ingress in traffic["site_ingress_per_content_byte"].items()
        if (copy_count := ingress["group"] + max(0, ingress["net_unicast"])) > max_site_ingress
    }
    if (packet_rate := traffic["sender_received_packets_per_s"].get("steady_max", 0)) > _MAX_FEEDBACK_PACKETS_PER_S:
        missed_goals["sender_received_packets_per_s"] = packet_rate
    if (repair_share := traffic["head_repair_share"]) is not None and repair_share <= _MIN_HEAD_REPAIR_SHARE:
        missed_goals["head_repair_share"] = repair_share
    return missed_goals
