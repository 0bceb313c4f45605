"""No user can read more of a published version than of its source."""

import grp
import itertools
import os
import random
import shutil
import struct
import subprocess

import pytest
from installation import JOB_USER_ID, SERVICE_USER_ID
from storage_support import copy_binary, get_version_directory, requires_root, run_as_user, start_as_service_user
from support import DATASET, MB, push_dataset, wait_for_version

from tools.testbed.datasets import write_seeded_file
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

pytestmark = requires_root
UNNAMED_GROUP_ID = 4242


def encode_acl(entries):
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)


def set_acl(path, named_user_id, named_user_bits, group_bits, other_bits):
    """Equals `setfacl -m u:ID:BITS`. The tags are those of linux/posix_acl.h."""
    entries = [(1, path.stat().st_mode >> 6 & 7, 0), (2, named_user_bits, named_user_id), (4, group_bits, 0)]
    entries += [(16, named_user_bits | group_bits, 0), (32, other_bits, 0)]
    os.setxattr(path, "system.posix_acl_access", encode_acl(entries))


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


def draw_permissions(generator, directory, group_ids):
    os.chown(directory, 0, generator.choice(group_ids))
    directory.chmod(generator.choice([0o755] * 6 + [0o711, 0o750, 0o750, 0o710, 0o705, 0o744, 0o700]))
    if generator.random() < 0.1:
        set_acl(directory, JOB_USER_ID, named_user_bits=0, group_bits=5, other_bits=5)


def list_openable_files(paths, group_ids):
    """Returns the indexes of the `paths` that a user with exactly `group_ids` can open."""
    command = ["setpriv", f"--reuid={JOB_USER_ID}", f"--regid={JOB_USER_ID}", "--groups", ",".join(map(str, group_ids))]
    command += ["sh", "-c", 'for path; do test -r "$path"; echo $?; done', "sh", *paths]
    codes = subprocess.run(command, capture_output=True, check=True).stdout.split()
    return {index for index, code in enumerate(codes) if code == b"0"}


def test_copy_admits_no_user_whom_a_parent_of_the_source_or_of_a_referent_denies(start_cluster):
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK)
    generator = random.Random(1)
    group_ids = [grp.getgrnam("users").gr_gid, grp.getgrnam("daemon").gr_gid, UNNAMED_GROUP_ID]
    readable_count = 0
    for index in range(20):
        root = cluster.directory / f"case{index}"
        originals = [write_seeded_file(root / name, 10, name) for name in ("a/b/ref/own", "a/c/d/file", "e/f/file")]
        (root / "alias").symlink_to("a/b")
        (root / "hop").symlink_to("a/c/d")
        (root / "a/b/ref/file-link").symlink_to(root / "hop/file")
        (root / "a/b/ref/directory-link").symlink_to("../../../e/f")
        for name in ("a", "a/b", "a/b/ref", "a/c", "a/c/d", "e", "e/f"):
            draw_permissions(generator, root / name, group_ids)
        cluster.start_send(root / "alias/ref", DATASET, "--copy-links").wait_for_report()
        copy = cluster.receivers[0].get_current_directory(DATASET)
        copies = [copy / name for name in ("own", "file-link", "directory-link/file")]
        for memberships in itertools.combinations([JOB_USER_ID, SERVICE_USER_ID, *group_ids], 2):
            readable_copies = list_openable_files(copies, memberships)
            assert readable_copies <= list_openable_files(originals, memberships), (index, memberships)
            readable_count += len(readable_copies)
    assert readable_count > 0


@pytest.mark.parametrize("source_name", ["ref", "ref/data"])
def test_restricting_parent_keeps_its_group_is_logged_and_can_be_ignored(start_cluster, source_name):
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK)
    project, group_id = cluster.directory / "project", grp.getgrnam("users").gr_gid
    write_seeded_file(project / "ref/data", 10, seed=1)
    os.chown(project, 0, group_id)
    project.chmod(0o750)
    copy = cluster.receivers[0].get_current_directory(DATASET) / "data"
    for options in ([], ["--ignore-parent-modes"]):
        sender = cluster.start_send(project / source_name, DATASET, *options)
        sender.wait_for_report()
        assert run_as_user(cluster, "cat", copy, group_id=group_id).returncode == 0
        assert (run_as_user(cluster, "cat", copy).returncode == 0) == bool(options)
        assert (f'"{project}" denies' in sender.read_log()) != bool(options)


def test_label_cannot_keep_access_that_a_parent_has_since_withdrawn(start_cluster):
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK)
    source = write_seeded_file(cluster.directory / "project/ref/data", 10, seed=1).parent
    push_dataset(cluster, source, "--version", "v1")
    source.parent.chmod(0o700)
    sender = cluster.start_send(source, DATASET, "--version", "v1")
    assert sender.wait_for_exit(60) == 2 and "--ignore-parent-modes" in sender.read_log()
    push_dataset(cluster, source, "--version", "v1", "--ignore-parent-modes")


# labels/v1 in the state directory, after each release had sent the source of the next test.
STORED_LABELS = {
    "0.1.0": "5443523160cf92b9403a67993eab4f33f2922efb520d38434dd6bade81de3f05252d5481606d1336"
    "29d99de02c6e71622ea7107e9819510191670dc3537c1977768be67eea67c6bad2",
    "0.2.0": "544352326c4c7ac6440a203ca9cea629d7a9737e2c7b18ad5eb5fc19af9c18ebe8ac1b40e37f906c"
    "abbad41220fce5b509e9de7b6408e48761995add2b70302469617f51e318e12a6c64b910a8",
}


def create_earlier_label(cluster, release, mode):
    """Stores the label v1 of `release`, and returns its source, but for the file's modification time."""
    source, label_path = cluster.directory / "home/ref", cluster.directory / "state/datasets" / DATASET / "labels/v1"
    for path, content in (source / "data", b"content"), (label_path, bytes.fromhex(STORED_LABELS[release])):
        path.parent.mkdir(parents=True)
        path.write_bytes(content)
        path.chmod(0o644)
    source.chmod(mode)
    source.parent.chmod(0o700)
    return source


@pytest.mark.parametrize("release, mode", [("0.1.0", 0o750), ("0.2.0", 0o755)])
def test_label_of_an_earlier_release_admits_no_user_whom_a_parent_denies(start_cluster, release, mode):
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK)
    source = create_earlier_label(cluster, release, mode)
    os.utime(source / "data", (0, 0))

    sender = cluster.start_send(source, DATASET, "--version", "v1")

    assert sender.wait_for_exit(60) == 2
    assert f'"{source.parent}" denies; send the source with a new --version' in sender.read_log()
    assert not get_version_directory(cluster.receivers[0], "v1").exists()
    push_dataset(cluster, source, "--version", "v2")
    assert get_version_directory(cluster.receivers[0], "v2").stat().st_mode & 0o777 == 0o500


@pytest.mark.parametrize("release, mode", [("0.1.0", 0o750), ("0.2.0", 0o755)])
def test_label_of_an_earlier_release_accepts_its_unchanged_source(start_cluster, release, mode):
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK)
    source = create_earlier_label(cluster, release, mode)
    options = ["--version", "v1", "--ignore-parent-modes"]
    assert cluster.start_send(source, DATASET, *options).wait_for_exit(60) == 2

    os.utime(source / "data", (0, 0))
    sender = cluster.start_send(source, DATASET, *options)
    sender.wait_for_report()
    assert ("keeps the permissions that an earlier release sent" in sender.read_log()) == (release == "0.1.0")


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


def set_granting_acl(path, kind):
    """Equals `setfacl -m u:JOB_USER_ID:rx`, but keeps the mode."""
    mode = path.stat().st_mode
    group_bits = mode >> 3 & 7
    entries = [(1, mode >> 6 & 7, 0), (2, 5, JOB_USER_ID), (4, group_bits, 0), (16, group_bits, 0), (32, mode & 7, 0)]
    os.setxattr(path, f"system.posix_acl_{kind}", encode_acl(entries))


def generate_group_source(cluster):
    source = cluster.directory / "source"
    paths = [write_seeded_file(source / name, 100, name) for name in ("file", "cohort/secret-name")]
    paths[0].write_text("secret-content")
    for path, mode in ((paths[0], 0o640), (source / "cohort", 0o750)):
        os.chown(path, 0, grp.getgrnam("users").gr_gid)
        path.chmod(mode)
    return source


def read_as_job_user(cluster, directory):
    return run_as_user(cluster, "find", directory, "-type", "f", "-print", "-exec", "cat", "{}", "+").stdout


@pytest.mark.parametrize("inheritance", ["default-acl", "set-group-id"])
def test_data_directory_passes_no_access_on(create_cluster, inheritance):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    directory = cluster.receivers[0].data_directory
    directory.mkdir(parents=True, exist_ok=True)
    if inheritance == "default-acl":
        set_granting_acl(directory, "default")
    else:
        os.chown(directory, 0, JOB_USER_ID)
        directory.chmod(0o2755)
    cluster.start_receivers()

    push_dataset(cluster, generate_group_source(cluster))
    sender, sender_input = cluster.start_stream("feed")
    sender_input.write(b"secret-record")
    sender_input.close()
    sender.wait_for_report()

    readable_bytes = read_as_job_user(cluster, directory)
    assert DATASET.encode() in readable_bytes and b"secret" not in readable_bytes


def test_start_removes_the_acls_of_kept_versions(start_cluster):
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK)
    receiver, source = cluster.receivers[0], generate_group_source(cluster)
    for version in ("v1", "v2"):
        push_dataset(cluster, source, "--version", version)
    receiver.kill()
    for path in receiver.data_directory.glob("datasets/*/*/**/*"):
        set_granting_acl(path, "access")
    assert b"secret" in read_as_job_user(cluster, receiver.data_directory)

    receiver.start()

    for version in ("v1", "v2"):
        wait_for_version(receiver, version)
    wait_until(lambda: b"secret" not in read_as_job_user(cluster, receiver.data_directory), "no ACL is left")


def test_entries_under_repair_are_private(start_cluster):
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK)
    receiver, source = cluster.receivers[0], cluster.directory / "source"
    write_seeded_file(source / "private", MB, 1).chmod(0o600)
    write_seeded_file(source / "cohort/file", MB, 2).parent.chmod(0o700)
    push_dataset(cluster, source, "--version", "v1")
    receiver.kill()
    copy = get_version_directory(receiver, "v1")
    (copy / "private").unlink()
    shutil.rmtree(copy / "cohort")

    receiver.start()

    wait_until((copy / "private").exists, "the repair has allocated the files")
    assert list_readable_files(cluster, copy, JOB_USER_ID) == set()
    assert run_as_user(cluster, "ls", copy / "cohort").returncode != 0
