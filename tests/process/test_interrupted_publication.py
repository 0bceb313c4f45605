"""A receiver crashes just before it switches `current`, and the command is cancelled meanwhile."""

import shutil

import pytest
from support import DATASET, generate_source, get_dataset_directory, probe_gate, push_dataset, start_operation

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until

pytestmark = pytest.mark.skipif(not shutil.which("strace"), reason="strace is not installed")

HOOK_OPTIONS = ("--on-complete", 'echo "$TREECAST_VERSION" >>"$TREECAST_DATA_DIR.hooks"')
RENAME_CALLS = "?rename,renameat,renameat2"


def read_hook_versions(receiver):
    path = receiver.data_directory.with_suffix(".hooks")
    return path.read_text().split() if path.exists() else []


def push_version(cluster, number):
    push_dataset(cluster, generate_source(cluster, seed=number), "--version", f"v{number}")
    wait_until(lambda: f"v{number}" in read_hook_versions(cluster.receivers[-1]), "the hook has run")


def cancel_after_crash(cluster, link_name, start_command):
    """Kills the last receiver as it renames `link_name` to `current`, cancels the command and restarts it."""
    receiver = cluster.receivers[-1]
    wait_until(lambda: not (get_dataset_directory(receiver) / "hook.json").exists(), "the hook has ended")
    receiver.process.terminate()
    wrapper = ["strace", "-D", "-f", "-o", "/dev/null", "-P", get_dataset_directory(receiver) / link_name]
    receiver.start(wrapper=[*wrapper, "-e", f"trace={RENAME_CALLS}", "-e", f"inject={RENAME_CALLS}:signal=KILL"])
    wait_until(lambda: receiver.get_transfer(DATASET).get("state") == "complete", "the receiver has restarted")

    sender = start_command()
    receiver.process.wait_for_exit(60)
    run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).check_returncode()
    sender.wait_for_report(1)

    receiver.start()
    receiver.wait_until_ready()
    wait_until(lambda: receiver.get_transfer(DATASET).get("state") in ("failed", "complete"), "the transfer has ended")
    if not receiver.get_transfer(DATASET)["cancelled"]:
        pytest.skip("the receiver finished the publication after its restart")
    return receiver


def test_next_push_does_not_open_the_cancelled_version(start_cluster):
    cluster = start_cluster(receiver_options=HOOK_OPTIONS)
    push_version(cluster, 1)
    source = generate_source(cluster, seed=2)
    receiver = cancel_after_crash(cluster, ".next", lambda: cluster.start_send(source, DATASET, "--version", "v2"))
    assert probe_gate(receiver, "v2") == 1
    push_version(cluster, 3)
    assert (probe_gate(receiver, "v2"), read_hook_versions(receiver)) == (1, ["v1", "v3"])


def test_cancelled_rollback_runs_no_hook(start_cluster):
    cluster = start_cluster(receiver_options=(*HOOK_OPTIONS, "--keep-versions", "3"))
    push_version(cluster, 1)
    push_version(cluster, 2)
    arguments = (cluster, "rollback", "--version", "v1")
    receiver = cancel_after_crash(cluster, ".current.tmp", lambda: start_operation(*arguments))
    assert receiver.get_current_directory(DATASET).resolve().name == "v2"
    push_version(cluster, 3)
    assert read_hook_versions(receiver) == ["v1", "v2", "v3"]
