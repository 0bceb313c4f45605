"""Hooks pass the same gate as jobs, and follow every switch of `current`."""

import pytest
from storage_support import get_version_directory
from support import DATASET, MB, generate_source, get_dataset_directory, push_dataset, start_operation

from tools.testbed.datasets import write_seeded_file
from tools.testbed.polling import wait_until


def wait_for_lines(path, count):
    wait_until(lambda: path.exists() and len(path.read_text().split()) >= count, f"{count} hooks have run")
    return path.read_text().split()


@pytest.mark.parametrize("is_restarted", [True, False])
def test_hook_waits_for_the_repair_of_its_version(create_cluster, is_restarted):
    cluster = create_cluster()
    receiver, *others = cluster.receivers
    path = write_seeded_file(cluster.directory / "source/file", MB, "file")
    log_path, release_path = cluster.directory / "hook.log", cluster.directory / "release"
    hook = f"""if [ "$TREECAST_VERSION" = v1 ]; then until [ -e {release_path} ]; do sleep 0.05; done; exit; fi
        cmp -s {path} "$TREECAST_PATH/file"; echo $? >>{log_path}"""
    receiver.start(*([] if is_restarted else ["--on-complete", hook]))
    for other in others:
        other.start()
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    push_dataset(cluster, path.parent, "--version", "v2")
    for member in cluster.receivers if is_restarted else others:
        member.kill()
    get_version_directory(receiver, "v2").chmod(0o755)
    (get_version_directory(receiver, "v2") / "file").unlink()

    release_path.touch()
    if is_restarted:
        receiver.start("--on-complete", hook)
    mark_path = get_dataset_directory(receiver) / "labels/v2/damaged"
    wait_until(lambda: mark_path.exists() or log_path.exists(), "the receiver finds the damage or runs the hook")
    for other in others:
        other.start()

    assert wait_for_lines(log_path, 1) == ["0"]


def test_hook_runs_when_a_revoked_canary_returns_to_the_fleet_version(create_cluster):
    cluster = create_cluster()
    log_path = cluster.directory / "hook.log"
    canary, *others = cluster.receivers
    canary.start("--on-complete", f"echo $TREECAST_VERSION >>{log_path}")
    for other in others:
        other.start()
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    options = ["--version", "v2", "--only", f"name={canary.name}"]
    cluster.start_send(generate_source(cluster, seed=2), DATASET, *options).wait_for_report()
    wait_for_lines(log_path, 2)

    start_operation(cluster, "revoke", "--version", "v2").wait_for_report()

    assert wait_for_lines(log_path, 3) == ["v1", "v2", "v1"]
