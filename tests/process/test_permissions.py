"""What other local users can learn from the data and state directories."""

import hashlib
import os

import pytest
from storage_support import copy_binary, requires_root, run_as_user
from support import DATASET, push_dataset

from tools.testbed.polling import wait_until

pytestmark = requires_root


def read_accessible_files(cluster, *directories):
    return run_as_user(cluster, "find", *directories, "-type", "f", "-exec", "cat", "{}", "+").stdout


@pytest.mark.parametrize("private_path, mode", [(".", 0o700), ("cohort", 0o750), ("cohort/patient-name", 0o600)])
def test_metadata_reveals_no_more_than_the_files(start_cluster, private_path, mode):
    cluster = start_cluster(1)
    receiver, source = cluster.receivers[0], cluster.directory / "source"
    binary = copy_binary(cluster)
    (source / "cohort").mkdir(parents=True)
    (source / "cohort/patient-name").write_text("secret")
    (source / "index").touch()
    (source / private_path).chmod(mode)
    push_dataset(cluster, source, "--version", "v1")
    receiver.kill()

    readable_bytes = read_accessible_files(cluster, receiver.data_directory)
    assert DATASET.encode() in readable_bytes
    assert hashlib.sha256(b"secret").digest() not in readable_bytes
    assert (b"patient-name" in readable_bytes) == (source / private_path).is_file()

    options = [DATASET, "--data-dir", receiver.data_directory, "--version", "v1"]
    assert b"may not read" in run_as_user(cluster, binary, "verify", *options).stderr
    if private_path != ".":
        assert run_as_user(cluster, binary, "wait", *options, "--timeout", "0s").returncode == 0
        (receiver.get_current_directory(DATASET) / "index").unlink()
        assert b"was deleted" in run_as_user(cluster, binary, "wait", *options, "--timeout", "0s").stderr


def test_only_the_receivers_group_reads_a_stream_unless_streams_are_public(start_cluster):
    cluster = start_cluster(1)
    receiver = cluster.receivers[0]
    tail = [copy_binary(cluster), "tail", "feed", "--data-dir", receiver.data_directory]
    sender, sender_input = cluster.start_stream("feed")
    sender_input.write(b"secret")
    wait_until(lambda: receiver.get_transfer("feed").get("durable_offset"), "the input is stored")

    readable_bytes = read_accessible_files(cluster, receiver.data_directory, sender.state_directory)
    assert b"feed" in readable_bytes and b"secret" not in readable_bytes
    assert run_as_user(cluster, "find", receiver.data_directory / "streams", "-writable").stdout == b""

    sender_input.close()
    sender.wait_for_report()
    assert run_as_user(cluster, *tail, group_id=os.getegid()).stdout == b"secret"
    for options in ([], ["--list"], ["--transfer", "0"]):
        result = run_as_user(cluster, *tail, *options)
        assert result.returncode == 2 and b"--public-streams" in result.stderr

    for options, expected_output in ((["--public-streams"], b"secret"), ([], b"")):
        receiver.kill()
        receiver.start(*options)
        wait_until(lambda: receiver.get_transfer("feed").get("state") == "complete", "the spool is re-verified")
        assert run_as_user(cluster, *tail).stdout == expected_output
