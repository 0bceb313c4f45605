"""Which source a label accepts after an earlier run, and what a dry run says about it."""

import pytest
from support import DATASET, MB, ONE_MB_PER_S, generate_source, push_dataset, start_operation

from tools.testbed.datasets import write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(2, data_path=DataPath.LOOPBACK, mtu=60000)


@pytest.mark.parametrize("first_run", ["interrupted", "canary", "delivered"])
def test_label_continues_after_a_temporary_file_has_changed_a_directory_time(cluster, first_run):
    source = write_seeded_file(cluster.directory / "source/index/file", 40 * MB, seed=1).parents[1]
    options = {"interrupted": ONE_MB_PER_S, "canary": ["--only", f"name={cluster.receivers[0].name}"], "delivered": []}
    sender = cluster.start_send(source, DATASET, "--version", "v1", *options[first_run])
    if first_run == "interrupted":
        wait_until(sender.get_status, "the sender is running")
        sender.kill()
    else:
        sender.wait_for_report()
    expected_time_ns = (source / "index").stat().st_mtime_ns
    write_seeded_file(source / "index/file.tmp", 1, seed=1).unlink()
    assert push_dataset(cluster, source, *(["--version", "v1"] if first_run == "delivered" else []))["version"] == "v1"
    assert (cluster.receivers[1].get_current_directory(DATASET) / "index").stat().st_mtime_ns == expected_time_ns


def test_send_that_is_refused_for_revoked_contents_leaves_its_label_free(cluster):
    sources = [generate_source(cluster, seed=seed) for seed in range(3)]
    push_dataset(cluster, sources[0], "--version", "bad")
    push_dataset(cluster, sources[1], "--version", "good")
    start_operation(cluster, "revoke", "--version", "bad").wait_for_report()
    assert cluster.start_send(sources[0], DATASET, "--version", "today").wait_for_exit(60) == 2
    push_dataset(cluster, sources[2], "--version", "today")
    assert cluster.start_send(sources[1], DATASET, "--version", "today").wait_for_exit(60) == 2


def test_dry_run_refuses_a_label_with_a_known_conflict(cluster):
    def start_standby(source, *options):
        arguments = ["send", source, "--dataset", DATASET, "--version", "v1", *options]
        return cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / "standby")

    source, other_source = generate_source(cluster), generate_source(cluster, seed=2)
    push_dataset(cluster, source, "--version", "v1")
    assert "version_conflict" in start_standby(other_source).wait_for_report(expected_exit_code=1)["error"]
    dry_run = start_standby(other_source, "--dry-run")
    assert dry_run.wait_for_exit(60) == 1
    assert "version_conflict" in dry_run.read_log()
    assert start_standby(source, "--dry-run").wait_for_exit(60) == 0


def test_dry_runs_succeed_while_pushes_start_and_end(cluster):
    source = generate_source(cluster, 1000)
    for _ in range(20):
        sender = cluster.start_send(source, DATASET)
        dry_runs = [cluster.start_send(source, DATASET, "--dry-run") for _ in range(4)]
        sender.wait_for_report()
        for dry_run in dry_runs:
            assert dry_run.wait_for_exit(60) == 0, dry_run.describe_log()
