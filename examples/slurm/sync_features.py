#!/usr/bin/python3
"""Gives each Slurm node the feature DATASET@VERSION while it holds that version, and releases the jobs that need it.

Follows the sender's --events file. Run one instance, as root or as SlurmUser. Roster names must equal node names.
"""

import argparse
import json
import logging
import os
import re
import secrets
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from typing import BinaryIO

Event = dict[str, str]


class Inventory:
    """The versions that each member holds, according to the events."""

    def __init__(self, kept_version_count: int) -> None:
        self._kept_version_count = kept_version_count
        self._versions: dict[str, dict[str, list[str]]] = defaultdict(dict)  # By member and dataset, oldest first.

    def apply_event(self, event: Event) -> None:
        if event["event"] not in ("published", "restarted", "ejected", "revoked", "retired"):
            return
        datasets = self._versions[event["member"]]
        versions = [version for version in datasets.get(event["dataset"], []) if version != event["version"]]
        if event["event"] == "published":
            versions.append(event["version"])
        elif event["event"] == "retired":
            versions.clear()
        datasets[event["dataset"]] = versions[-self._kept_version_count:]

    def get_features(self, member: str) -> set[str]:
        return {f"{dataset}@{version}" for dataset, versions in self._versions[member].items() for version in versions}


def read_new_events(events_file: BinaryIO) -> Iterator[Event]:
    """Yields the complete lines that were appended since the last call. Rereads a truncated file from its start."""
    if os.fstat(events_file.fileno()).st_size < events_file.tell():
        events_file.seek(0)
    while (line := events_file.readline()).endswith(b"\n"):
        try:
            yield json.loads(line)
        except ValueError:
            logging.warning("ignoring the malformed event %r", line)
    events_file.seek(-len(line), os.SEEK_CUR)


def read_rows(command: list[str], fields: list[str]) -> list[tuple[str, ...]]:
    """Returns the distinct rows of sinfo or squeue. The delimiter is random because users write job comments."""
    delimiter = f"<{secrets.token_hex(8)}>"
    options = ["--all", "--noheader", "--format=" + "".join(field + delimiter for field in fields)]
    output = subprocess.check_output(command + options, text=True, errors="replace")
    values = [value.strip().removeprefix("(null)") for value in output.split(delimiter)[:-1]]
    return sorted({tuple(values[start:start + len(fields)]) for start in range(0, len(values), len(fields))})


def run_scontrol(*arguments: str) -> bool:
    logging.info("scontrol %s", " ".join(arguments))
    return subprocess.run(["scontrol", *arguments]).returncode == 0


def replace_features(feature_list: str, dataset_features: set[str]) -> str:
    """Replaces the features that contain "@" in the comma-separated `feature_list`."""
    other_features = [feature for feature in feature_list.split(",") if feature and "@" not in feature]
    return ",".join(other_features + sorted(dataset_features))


def split_batches(names: list[str], batch_size: int = 1000) -> list[str]:
    """Returns comma-separated lists, each short enough for one command-line argument."""
    return [",".join(names[start:start + batch_size]) for start in range(0, len(names), batch_size)]


def update_nodes(inventory: Inventory) -> set[tuple[str, str]]:
    """Updates nodes with equal features in one request. Returns the (node, feature) pairs that were already active."""
    active_pairs = set()
    updates = defaultdict(list)
    for node, available, active in read_rows(["sinfo", "--Node"], ["%N", "%f", "%b"]):
        features = inventory.get_features(node)
        active_pairs |= {(node, feature) for feature in features.intersection(active.split(","))}
        expected = replace_features(available, features), replace_features(active, features)
        if expected != (available, active):
            updates[expected].append(node)
    for (available, active), nodes in updates.items():
        for batch in split_batches(nodes):
            run_scontrol("update", f"NodeName={batch}", f"AvailableFeatures={available}", f"ActiveFeatures={active}")
    return active_pairs


def release_jobs(active_features: set[str], added_features: set[str]) -> None:
    """Releases the jobs of submit_job.sh, and those that Slurm held because too few nodes had their feature."""
    job_ids = []
    for job_id, reason, constraint, comment in read_rows(["squeue", "--states=PENDING"], ["%A", "%r", "%f", "%k"]):
        if reason == "JobHeldUser" and comment in active_features:
            # Parentheses around `constraint` would change the meaning of its brackets, and Slurm cannot nest them.
            constraint = f"{constraint.replace(',', '&')}&{comment}" if constraint else comment
            if run_scontrol("update", f"JobId={job_id}", f"Features={constraint}", "Comment="):
                job_ids.append(job_id)
        elif reason == "BadConstraints" and added_features.intersection(re.split(r"[&|,()]", constraint)):
            job_ids.append(job_id)
    for batch in split_batches(job_ids):
        run_scontrol("release", batch)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("events_file", type=argparse.FileType("rb"))
    parser.add_argument("--interval", type=float, default=10, help="seconds between batches (default: 10)")
    parser.add_argument("--keep-versions", type=int, default=2, help="the receivers' --keep-versions (default: 2)")
    arguments = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(message)s")

    inventory = Inventory(arguments.keep_versions)
    previous_pairs: set[tuple[str, str]] = set()
    while True:
        for event in read_new_events(arguments.events_file):
            inventory.apply_event(event)
        try:
            pairs = update_nodes(inventory)
            release_jobs({feature for _, feature in pairs}, {feature for _, feature in pairs - previous_pairs})
            previous_pairs = pairs
        except subprocess.CalledProcessError as error:
            logging.warning("%s Retrying in %s s.", error, arguments.interval)
        time.sleep(arguments.interval)


if __name__ == "__main__":
    main()
