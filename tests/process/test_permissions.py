"""What other local users can learn from a receiver's data directory."""

import hashlib
import os
import shutil
import subprocess

import pytest
from installation import JOB_USER_ID, build_user_wrapper
from support import DATASET, push_dataset

from tools.testbed.processes import get_binary_path


@pytest.mark.skipif(os.geteuid() != 0, reason="running as another user requires root")
@pytest.mark.parametrize("private_path, mode", [(".", 0o700), ("cohort", 0o750), ("cohort/patient-name", 0o600)])
def test_metadata_reveals_no_more_than_the_files(start_cluster, private_path, mode):
    cluster = start_cluster(1)
    receiver, source = cluster.receivers[0], cluster.directory / "source"
    cluster.directory.chmod(0o755)
    binary = shutil.copy(get_binary_path(), cluster.directory)
    (source / "cohort").mkdir(parents=True)
    (source / "cohort/patient-name").write_text("secret")
    (source / "index").touch()
    (source / private_path).chmod(mode)
    push_dataset(cluster, source, "--version", "v1")
    receiver.kill()

    def run_as_job_user(*command):
        words = [*build_user_wrapper(cluster.directory, JOB_USER_ID), *command]
        return subprocess.run(list(map(str, words)), capture_output=True, timeout=60)

    readable_bytes = run_as_job_user("find", receiver.data_directory, "-type", "f", "-exec", "cat", "{}", "+").stdout
    assert DATASET.encode() in readable_bytes
    assert hashlib.sha256(b"secret").digest() not in readable_bytes
    assert (b"patient-name" in readable_bytes) == (source / private_path).is_file()

    options = [DATASET, "--data-dir", receiver.data_directory, "--version", "v1"]
    assert b"may not read" in run_as_job_user(binary, "verify", *options).stderr
    if private_path != ".":
        assert run_as_job_user(binary, "wait", *options, "--timeout", "0s").returncode == 0
        (receiver.get_current_directory(DATASET) / "index").unlink()
        assert b"was deleted" in run_as_job_user(binary, "wait", *options, "--timeout", "0s").stderr
