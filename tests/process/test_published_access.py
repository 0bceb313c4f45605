"""No user can read more of a published version than of its source."""

import grp
import os
import struct

import pytest
from installation import JOB_USER_ID, SERVICE_USER_ID
from storage_support import copy_binary, get_version_directory, requires_root, run_as_user, start_as_service_user
from support import DATASET, push_dataset

from tools.testbed.datasets import write_seeded_file
from tools.testbed.spec import DataPath

pytestmark = requires_root
UNNAMED_GROUP_ID = 4242


def set_acl(path, named_user_id, named_user_bits, group_bits, other_bits):
    """Equals `setfacl -m u:ID:BITS`. The tags are those of linux/posix_acl.h."""
    entries = [(1, 6, 0), (2, named_user_bits, named_user_id), (4, group_bits, 0), (16, 4, 0), (32, other_bits, 0)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)
    os.setxattr(path, "system.posix_acl_access", acl)


def list_readable_files(cluster, directory, group_id):
    result = run_as_user(cluster, "find", directory, "-type", "f", "-readable", "-printf", "%P\n", group_id=group_id)
    return set(result.stdout.decode().split())


@pytest.mark.parametrize("can_assign_group", [True, False])
def test_copy_admits_no_further_user(create_cluster, can_assign_group):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    receiver, source = cluster.receivers[0], cluster.directory / "source"
    cluster.start_receivers() if can_assign_group else start_as_service_user(cluster, receiver)
    named_group_id = grp.getgrnam("users").gr_gid
    for name, mode, group_id in [
        ("public", 0o644, UNNAMED_GROUP_ID),
        ("unnamed-group", 0o640, UNNAMED_GROUP_ID),
        ("named-group", 0o640, named_group_id),
        ("denied-group", 0o604, named_group_id),
        ("granting-acl", 0o600, 0),
        ("denying-acl", 0o644, 0),
    ]:
        os.chown(write_seeded_file(source / name, 100, name), 0, group_id)
        (source / name).chmod(mode)
    set_acl(source / "granting-acl", 1234, named_user_bits=4, group_bits=0, other_bits=0)
    set_acl(source / "denying-acl", JOB_USER_ID, named_user_bits=0, group_bits=4, other_bits=4)

    push_dataset(cluster, source, "--version", "v1")

    copy = get_version_directory(receiver, "v1")
    for group_id in (0, SERVICE_USER_ID, JOB_USER_ID, UNNAMED_GROUP_ID, named_group_id):
        readable_files = list_readable_files(cluster, copy, group_id)
        assert {"public"} <= readable_files <= list_readable_files(cluster, source, group_id), group_id
        assert ("named-group" in readable_files) == (can_assign_group and group_id == named_group_id)


def test_gate_of_each_group_covers_its_directories(start_cluster):
    cluster = start_cluster(1)
    receiver, source = cluster.receivers[0], cluster.directory / "source"
    group_ids = {name: grp.getgrnam(name).gr_gid for name in ("users", "daemon")}
    for name, group_id in group_ids.items():
        write_seeded_file(source / name / f"secret-of-{name}", 100, name)
        os.chown(source / name, 0, group_id)
        (source / name).chmod(0o750)
    push_dataset(cluster, source, "--version", "v1")
    receiver.kill()
    gate = [copy_binary(cluster), "wait", DATASET, "--version", "v1", "--timeout", "0s"]
    gate += ["--data-dir", receiver.data_directory]
    read_all_files = ["find", receiver.data_directory, "-type", "f", "-exec", "cat", "{}", "+"]

    assert b"secret-of-daemon" not in run_as_user(cluster, *read_all_files, group_id=group_ids["users"]).stdout
    for name, group_id in group_ids.items():
        assert run_as_user(cluster, *gate, group_id=group_id).returncode == 0
        (get_version_directory(receiver, "v1") / name / f"secret-of-{name}").write_bytes(bytes(100))
        assert run_as_user(cluster, *gate, group_id=group_id).returncode == 1
