"""Hosts without --name whose names differ only in their domain, such as node0 and node0.west."""

import subprocess

import pytest
from support import DATASET, generate_source, probe_gate, start_operation

from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.spec import DataPath

SITES = {"node0": "east", "node1": "east", "node2": "east", "node0.west": "west", "node1.west": "west"}


@pytest.fixture
def cluster(create_cluster):
    if subprocess.run(["unshare", "--uts", "true"], capture_output=True).returncode != 0:
        pytest.skip("setting the host name requires root")
    return create_cluster(len(SITES), data_path=DataPath.LOOPBACK, sender_options=("--site", "east"))


def write_roster(cluster, sites):
    rows = zip(SITES.items(), cluster.receivers)
    lines = [f"{name},{receiver.address},{site}\n" for (name, site), receiver in rows if site in sites]
    cluster.roster_path.write_text("".join(["name,address,site\n", *lines]))


def start_hosts(cluster):
    processes = []
    for name, receiver in zip(SITES, cluster.receivers):
        command = ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', name, get_binary_path(), "receive"]
        command += ["--key", cluster.key_directory / "receiver.key", "--data-dir", receiver.data_directory]
        processes.append(cluster.start_process(name, [*command, "--listen", receiver.address]))
        wait_until(receiver.get_status, f"{name} is ready")
    return processes


def wait_for_equal_records(cluster):
    paths = [next(receiver.data_directory.glob("desired/[!.]*")) for receiver in cluster.receivers]
    wait_until(lambda: len({path.read_bytes() for path in paths}) == 1, "all hosts have applied the same record")


def list_current_versions(cluster):
    return [receiver.get_current_directory(DATASET).resolve().name for receiver in cluster.receivers]


def test_retirement_spares_the_namesakes_of_its_members(cluster):
    write_roster(cluster, ["east", "west"])
    processes = start_hosts(cluster)
    source = generate_source(cluster)
    cluster.start_send(source, DATASET, "--version", "v1").wait_for_report()
    write_roster(cluster, ["east"])
    start_operation(cluster, "retire").wait_for_report()
    wait_for_equal_records(cluster)
    for process in processes:
        process.terminate()
    start_hosts(cluster)
    write_roster(cluster, ["west"])
    cluster.start_send(source, "other", "--site", "west").wait_for_report()
    assert [probe_gate(receiver, "v1") for receiver in cluster.receivers] == [1, 1, 1, 0, 0]


@pytest.mark.parametrize("selected_site", ["east", "west"])
def test_rollback_spares_the_namesakes_of_its_selection(cluster, selected_site):
    write_roster(cluster, ["east", "west"])
    start_hosts(cluster)
    for seed in (1, 2):
        cluster.start_send(generate_source(cluster, seed=seed), DATASET, "--version", f"v{seed}").wait_for_report()
    start_operation(cluster, "rollback", "--version", "v1", "--only", f"site={selected_site}").wait_for_report()
    wait_for_equal_records(cluster)
    expected_versions = ["v1" if site == selected_site else "v2" for site in SITES.values()]
    assert [receiver.get_transfer(DATASET)["version"] for receiver in cluster.receivers] == expected_versions
    assert list_current_versions(cluster) == expected_versions
