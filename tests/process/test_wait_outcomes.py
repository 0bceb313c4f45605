"""`wait` fails early only if its version cannot arrive, and passes on the exit code of its command."""

import subprocess

import pytest
from storage_support import copy_binary, get_version_directory, requires_root, run_as_user
from support import DATASET, build_preload_wrapper, generate_source, push_dataset, start_slow_push

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path


def build_wait_arguments(receiver):
    return ["wait", DATASET, "--data-dir", receiver.data_directory, "--version", "v1"]


def check_wait_outlasts_fault(receiver, end_fault):
    with subprocess.Popen([get_binary_path(), *build_wait_arguments(receiver), "--timeout", "90s"]) as process:
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(4)
        end_fault()
        assert process.wait() == 0


def test_wait_on_an_ejected_member_fails_after_a_cancellation(cluster):
    receiver = cluster.receivers[0]
    sender, _ = start_slow_push(cluster, 30, "--version", "v1", "--catch-up-rate", "8mbit")
    assert run_treecast("eject", DATASET, receiver.name, "--state-dir", sender.state_directory).returncode == 0
    wait_until(lambda: receiver.get_transfer(DATASET)["state"] == "ejected", "the member knows its ejection")
    assert run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).returncode == 0
    result = run_treecast(*build_wait_arguments(receiver), timeout_s=60)
    assert result.returncode == 1 and "cancelled" in result.stderr


def test_wait_fails_after_its_push_has_failed(cluster):
    sender, _ = start_slow_push(cluster, 30, "--version", "v1", "--max-ejected", "0", "--eject-after", "5s")
    for receiver in cluster.receivers[1:]:  # A majority would still publish.
        receiver.kill()
    assert sender.wait_for_exit(60) == 1
    result = subprocess.run(["timeout", "10", get_binary_path(), *build_wait_arguments(cluster.receivers[0])])
    assert result.returncode == 1


def test_wait_outlasts_a_restart_before_a_repair(cluster):
    receiver = cluster.receivers[0]
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    receiver.process.terminate()
    get_version_directory(receiver, "v1").chmod(0o755)
    (get_version_directory(receiver, "v1") / "extra").touch()
    assert receiver.run_command("verify", DATASET).returncode == 1
    check_wait_outlasts_fault(receiver, receiver.start)


def test_wait_outlasts_a_storage_error_without_a_sender(cluster, system_call_faults):
    receiver = cluster.receivers[0]
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    receiver.process.terminate()
    directory = get_version_directory(receiver, "v1")
    directory.rename(directory.with_name(".deleted"))
    trigger_path = cluster.directory / "sync-errors"
    trigger_path.touch()
    receiver.start(wrapper=build_preload_wrapper(system_call_faults, FAULT_SYNC_TRIGGER_FILE=trigger_path))
    wait_until(lambda: "storage_error" in receiver.process.read_log(), "a sync has failed")
    wait_until(lambda: receiver.process.read_log().count("storage_error: ") >= 3, "retries are 4 s apart")
    check_wait_outlasts_fault(receiver, trigger_path.unlink)


@requires_root
def test_user_who_cannot_list_the_version_directory_passes_the_gate(cluster):
    source = generate_source(cluster)
    binary_path = copy_binary(cluster)
    source.chmod(0o711)
    push_dataset(cluster, source, "--version", "v1")
    assert run_as_user(cluster, binary_path, *build_wait_arguments(cluster.receivers[0])).returncode == 0


def test_exit_code_of_the_command_survives_an_ignored_sigchld(cluster):
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    command = [get_binary_path(), *build_wait_arguments(cluster.receivers[0]), "--", "sh", "-c", "exit 7"]
    assert subprocess.run(["env", "--ignore-signal=CHLD", *command]).returncode == 7
