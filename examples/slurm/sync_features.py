#!/usr/bin/python3
"""Gives each Slurm node the feature DATASET@VERSION while it holds that version, and releases the jobs that need it.

A node also gets DATASET@VERSION@STREAM while it has the stream with that base without a gap or a large lag.
Polls `treecast inventory`. Run one instance, as root or as SlurmUser. Roster names must equal node names.
"""

import argparse
import json
import logging
import re
import secrets
import subprocess
import time
from collections import defaultdict
from typing import Any

Node = tuple[str, ...]  # The name, the available features and the active features.


def list_member_features(member: dict[str, Any]) -> set[str]:
    """Returns DATASET@VERSION of the member's open job gates, and DATASET@VERSION@STREAM of their intact streams."""
    versions = {
        f"{dataset['name']}@{version['version']}"
        for dataset in member["datasets"]
        for version in dataset["versions"]
        if version["gate_open"]
    }
    features = set(versions)
    for stream in member["streams"]:
        bases = set(stream["ended_bases"])
        if not (stream["gap"] or stream["lagging"] or stream["state"] in ("ejected", "failed")):
            bases.add(stream["base"])
        features.update(f"{base}@{stream['name']}" for base in bases & versions)
    return features


def query_open_gates(roster_path: str, key_path: str, *options: str) -> dict[str, set[str]]:
    """Returns the features of each member that answers."""
    command = ["treecast", "inventory", "--roster", roster_path, "--key", key_path, "--json", *options]
    members = json.loads(subprocess.check_output(command))["members"]
    return {member["name"]: list_member_features(member) for member in members if member["reachable"]}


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


def read_nodes() -> list[Node]:
    return read_rows(["sinfo", "--Node"], ["%N", "%f", "%b"])


def list_active_pairs(nodes: list[Node]) -> set[tuple[str, str]]:
    """Returns (node, feature) for each active feature that contains "@"."""
    return {(node, feature) for node, _, active in nodes for feature in active.split(",") if "@" in feature}


def update_nodes(nodes: list[Node], open_gates: dict[str, set[str]]) -> None:
    """Updates nodes with equal features in one request."""
    if not open_gates:
        logging.warning("no member answers; the features stay as they are")
        return
    fleet_features = {feature for features in open_gates.values() for feature in features if feature.count("@") == 1}
    updates = defaultdict(list)
    for node, available, active in nodes:
        # Gates stay open while a receiver is down, but it may have missed a revocation, and its streams lag.
        features = open_gates.get(node, fleet_features.intersection(active.split(",")))
        expected = replace_features(available, features), replace_features(active, features)
        if expected != (available, active):
            updates[expected].append(node)
    for (available, active), names in updates.items():
        for batch in split_batches(names):
            run_scontrol("update", f"NodeName={batch}", f"AvailableFeatures={available}", f"ActiveFeatures={active}")


def read_jobs() -> list[tuple[str, ...]]:
    return read_rows(["squeue"], ["%A", "%r", "%f", "%k"])


def list_dataset_features(constraint: str) -> set[str]:
    return {feature for feature in re.split(r"[&|,()]", constraint) if "@" in feature}


def release_jobs(active_features: set[str], added_features: set[str]) -> bool:
    """Releases the jobs of submit_job.sh, and those that Slurm held because too few nodes had their feature.

    Returns False if a release failed. Each step follows from the jobs' state, so the next call completes an
    interrupted one. The comment marks a job as unreleased, so it is cleared last.
    """
    for job_id, reason, constraint, comment in read_jobs():
        if reason == "JobHeldUser" and comment in active_features - list_dataset_features(constraint):
            # Parentheses around `constraint` would change the meaning of its brackets, and Slurm cannot nest them.
            constraint = f"{constraint.replace(',', '&')}&{comment}" if constraint else comment
            run_scontrol("update", f"JobId={job_id}", f"Features={constraint}")
    job_ids = [
        job_id
        for job_id, reason, constraint, comment in read_jobs()
        if (reason == "JobHeldUser" and comment in list_dataset_features(constraint))
        or (reason == "BadConstraints" and added_features & list_dataset_features(constraint))
    ]
    results = [run_scontrol("release", batch) for batch in split_batches(job_ids)]
    for job_id, reason, constraint, comment in read_jobs():
        if reason != "JobHeldUser" and comment in list_dataset_features(constraint):
            run_scontrol("update", f"JobId={job_id}", "Comment=")
    return all(results)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--roster", required=True, help="the CSV of the members")
    parser.add_argument("--key", required=True, help="a copy of receiver.key")
    parser.add_argument("--interval", type=float, default=30, help="seconds between batches (default: 30)")
    parser.add_argument("--sites", help="the TOML that names the sites' gateways")
    parser.add_argument("--site", help="this host's site (default: by address)")
    arguments = parser.parse_args()
    site_options = [f"--{name}={value}" for name in ("sites", "site") if (value := getattr(arguments, name))]
    logging.basicConfig(level=logging.INFO, format="%(message)s")

    previous_pairs: set[tuple[str, str]] = set()
    while True:
        try:
            open_gates = query_open_gates(arguments.roster, arguments.key, *site_options)
            nodes = read_nodes()
            previous_pairs &= list_active_pairs(nodes)  # `scontrol reconfigure` clears the features.
            update_nodes(nodes, open_gates)
            pairs = list_active_pairs(read_nodes())
            if release_jobs({feature for _, feature in pairs}, {feature for _, feature in pairs - previous_pairs}):
                previous_pairs = pairs
        except subprocess.CalledProcessError as error:
            logging.warning("%s Retrying in %s s.", error, arguments.interval)
        time.sleep(arguments.interval)


if __name__ == "__main__":
    main()
