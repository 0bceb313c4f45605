"""`inventory` matches the disks, without a sender."""

import json

import pytest

from operations_support import HOSTILE_TEXT, start_receivers_with_hostile_name
from support import DATASET, generate_source, push_dataset, write_roster
from tools.testbed.datasets import invert_bytes, list_files_by_size
from tools.testbed.nodes import run_treecast
from tools.testbed.spec import DataPath


def run_inventory(cluster, *options, key="receiver.key", expected_exit_code=0):
    result = run_treecast("inventory", "--roster", cluster.roster_path, "--key", cluster.key_directory / key, *options)
    assert result.returncode == expected_exit_code, result.stdout + result.stderr
    if "--json" not in options:
        return result.stdout
    return sorted(json.loads(result.stdout)["members"], key=lambda member: member["name"])


@pytest.mark.parametrize("key", ["sender.key", "receiver.key"])
def test_inventory_lists_versions_and_streams_with_either_key(cluster, key):
    reports = [push_dataset(cluster, generate_source(cluster, seed=seed), "--version", f"v{seed}") for seed in (1, 2)]
    sender, sender_input = cluster.start_stream("updates", "--base", f"{DATASET}@v2")
    sender_input.write(b"12345")
    sender_input.close()
    sender.wait_for_report()

    members = run_inventory(cluster, "--json", key=key)
    assert [member["name"] for member in members] == [receiver.name for receiver in cluster.receivers]
    for member in members:
        assert member["reachable"] and member["software_version"] == run_treecast("--version").stdout.split()[-1]
        (dataset,), (stream,) = member["datasets"], member["streams"]
        assert (dataset["name"], dataset["current"], dataset["checksum"]) == (DATASET, "v2", reports[1]["checksum"])
        expected_versions = [{"version": row["version"], "checksum": row["checksum"]} for row in reports]
        assert dataset["versions"] == [version | {"gate_open": True} for version in expected_versions]
        assert (stream["name"], stream["durable_offset"], stream["base"]) == ("updates", 5, f"{DATASET}@v2")
    text = run_inventory(cluster, key=key)
    assert f"keeps v1 {reports[0]['checksum'][:12]}" in text and f"base {DATASET}@v2" in text
    assert [member["datasets"] for member in run_inventory(cluster, "updates", "--json", key=key)] == [[]] * 3
    assert "exceptions" not in run_inventory(cluster, DATASET, "--expect", "v1", key=key)
    run_inventory(cluster, DATASET, "--expect", "v3", key=key, expected_exit_code=1)


def test_closed_gates_and_silent_or_renamed_members_are_exceptions(start_cluster):
    cluster = start_cluster(6, site_count=2, data_path=DataPath.LOOPBACK)
    for seed in (1, 2):
        push_dataset(cluster, generate_source(cluster, seed=seed), "--version", f"v{seed}")
    _, _, _, changed, stopped, renamed = cluster.receivers
    invert_bytes(list_files_by_size(changed.data_directory / "datasets" / DATASET / "versions" / "v1")[0], 0)
    assert run_inventory(cluster, DATASET, "--expect", "v1", expected_exit_code=1).endswith(f": {changed.name}\n")
    run_inventory(cluster, DATASET, "--expect", "v2")

    stopped.kill()
    renamed.kill()
    cluster.start_receivers([cluster.create_impostor(renamed, "clone")])
    summary, exceptions = run_inventory(cluster, DATASET, "--expect", "v2", expected_exit_code=1).split("exceptions:")
    assert "4  gate open  (site0 2, site1 2)" in summary and "2  unknown  (site0 1, site1 1)" in summary
    assert f"unknown (no reply): {stopped.name}" in exceptions and f'"clone"): {renamed.name}' in exceptions


def test_expected_label_with_two_checksums_fails(cluster):
    for seed, receivers in enumerate([cluster.receivers[:1], cluster.receivers[1:]]):
        arguments = ["send", generate_source(cluster, seed=seed), "--dataset", DATASET, "--version", "v1"]
        arguments += ["--roster", write_roster(cluster, receivers)]
        cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / f"state{seed}").wait_for_report()
    text = run_inventory(cluster, DATASET, "--expect", "v1", expected_exit_code=1)
    assert "checksums differ" in text and f"): {cluster.receivers[0].name}\n" in text
    run_inventory(cluster, DATASET, "--expect", "v1", "--json", expected_exit_code=1)


def test_every_key_of_a_rotation_is_tried_and_text_is_escaped(create_cluster):
    cluster = create_cluster(data_path=DataPath.LOOPBACK)
    start_receivers_with_hostile_name(cluster).kill()
    run_treecast("keygen", "--output-dir", cluster.directory / "new").check_returncode()
    keys = [(path / "receiver.key").read_text() for path in (cluster.directory / "new", cluster.key_directory)]
    (cluster.key_directory / "ring.key").write_text("".join(keys))
    text = run_inventory(cluster, key="ring.key")
    assert "      2  " in text and HOSTILE_TEXT[:10] in text and "\x1b" not in text and "\nforged" not in text


@pytest.mark.parametrize("options", [["--expect", "v1"], [DATASET, "--expect", ""], ["../name"]])
def test_invalid_arguments_are_refused(create_cluster, options):
    assert run_inventory(create_cluster(), *options, expected_exit_code=2) == ""
