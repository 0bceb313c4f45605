"""The packages on other systems than the build host, each in a root directory of its own, and on an old processor."""

import os
import platform
import re
import shutil

import pytest
from installation import BUILD_DIRECTORY, run_command
from operations_support import read_roster, write_roster
from support import DATASET, generate_source, push_dataset, skip_unless_mounting_is_allowed

from tools.testbed.polling import wait_until
from tools.testbed.processes import REPOSITORY_ROOT
from tools.testbed.spec import DataPath

PACKAGING_DIRECTORY = REPOSITORY_ROOT / "packaging"

# Arguments: ROOT SHARED_DIRECTORY COMMAND...
CHROOT_SCRIPT = """set -e
for directory in /dev /proc "$1"; do mkdir -p "$0$directory"; mount --rbind "$directory" "$0$directory"; done
shift
exec chroot "$0" "$@"
"""

# QEMU's user mode refuses the socket options that it cannot translate.
SETSOCKOPT_SHIM = """#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
int setsockopt(int descriptor, int level, int name, const void* value, unsigned size) {
  return syscall(SYS_setsockopt, descriptor, level, name, value, size) < 0 && errno != ENOPROTOOPT ? -1 : 0;
}
"""


def get_required_variable(name):
    return os.environ.get(name) or pytest.skip(f"{name} is not set; see docs/testing.md")


def build_chroot_wrapper(root, shared_directory):
    return ["unshare", "--mount", "sh", "-c", CHROOT_SCRIPT, root, shared_directory]


def check_push_in_root(cluster, root):
    """Runs sender and receivers from /usr/bin of `root`, with roster addresses that only its /etc/hosts resolves."""
    rows = read_roster(cluster)
    (root / "etc/hosts").write_text("".join(f"{row['address'].split(':')[0]} {row['name']}\n" for row in rows))
    (root / "etc/nsswitch.conf").write_text("hosts: files\n")
    write_roster(cluster, [row | {"address": f"{row['name']}:{row['address'].split(':')[1]}"} for row in rows])
    treecast = [*build_chroot_wrapper(root, cluster.directory), "/usr/bin/treecast"]
    for receiver in cluster.receivers:
        options = ["--name", receiver.name, "--listen", receiver.address, "--data-dir", receiver.data_directory]
        options += ["--key", cluster.key_directory / "receiver.key"]
        process = cluster.start_process(receiver.name, [*treecast, "receive", *options])
        wait_until(lambda: process.check_running() or receiver.get_status(), f"{receiver.name} is ready")
    source = generate_source(cluster)
    options = ["--roster", cluster.roster_path, "--key", cluster.key_directory / "sender.key"]
    run_command(*treecast, "send", source, "--dataset", DATASET, "--state-dir", cluster.directory / "state", *options)
    assert cluster.find_wrong_copies(source, DATASET) == {}


@pytest.fixture
def tarball(tmp_path):
    """Also leaves the archive's tree in tmp_path/treecast."""
    return run_command(PACKAGING_DIRECTORY / "build-tarball.sh", BUILD_DIRECTORY, tmp_path).strip()


@pytest.fixture
def old_root(tmp_path):
    """A root directory that holds nothing but glibc 2.28."""
    skip_unless_mounting_is_allowed()
    root = tmp_path / "root"
    shutil.copytree(f"{get_required_variable('TREECAST_TEST_SYSROOT')}/lib64", root / "lib64", symlinks=True)
    assert (root / "lib64/libc.so.6").resolve().name == "libc-2.28.so"
    (root / "lib").symlink_to("lib64")
    for name in "etc", "tmp", "usr":
        (root / name).mkdir()
    return root


def test_tarball_needs_no_host_library_but_glibc_2_28(tarball, tmp_path):
    tree = tmp_path / "treecast"
    headers = run_command("objdump", "--private-headers", tree / "bin/treecast")
    assert re.findall(r"NEEDED +(lib\S+)", headers) == ["libc.so.6"]
    assert max(map(int, re.findall(r"GLIBC_2\.(\d+)", headers))) <= 28
    glibc_directory = tree / "lib/treecast/glibc"
    loader = [glibc_directory / "treecast", "--library-path", glibc_directory]
    paths = re.findall(r"=> (\S+)", run_command(*loader, "--list", tree / "libexec/treecast"))
    assert paths and [path for path in paths if not path.startswith(str(tree))] == []


def test_tarball_runs_on_glibc_2_28(create_cluster, old_root, tarball):
    run_command("tar", "--extract", "--file", tarball, "--strip-components", 1, "--directory", old_root / "usr")
    cluster = create_cluster(data_path=DataPath.LOOPBACK)
    check_push_in_root(cluster, old_root)
    run_command(*build_chroot_wrapper(old_root, cluster.directory), "/usr/bin/treecast", "demo", "--receivers", 4)


def test_rpm_runs_on_glibc_2_28(create_cluster, old_root, tarball, tmp_path):
    package = run_command(PACKAGING_DIRECTORY / "build-rpm.sh", tmp_path / "treecast", tmp_path).strip()
    rpm = ["rpm", "--root", old_root]
    requirements = run_command(*rpm, "--query", "--requires", "--package", package).splitlines()
    assert {name for name in requirements if not name.startswith("rpmlib(")} == {"/bin/sh", "glibc >= 2.28"}
    run_command(*rpm, "--install", "--nodeps", "--noscripts", package)
    assert run_command(*rpm, "--query", "--configfiles", "treecast") == "/etc/treecast/treecast.toml\n"
    check_push_in_root(create_cluster(data_path=DataPath.LOOPBACK), old_root)


@pytest.mark.slow
def test_deb_runs_on_minimal_debian_12(create_cluster, tmp_path):
    skip_unless_mounting_is_allowed()
    mirror, root = get_required_variable("TREECAST_TEST_DEBIAN_MIRROR"), tmp_path / "root"
    package = run_command(PACKAGING_DIRECTORY / "build-deb.sh", BUILD_DIRECTORY, tmp_path).strip()
    options = ["--variant=essential", "--include", package, '--aptopt=APT::Sandbox::User "root"']
    options.append("--hook-dir=/usr/share/mmdebstrap/hooks/file-mirror-automount")
    run_command("unshare", "--mount", "mmdebstrap", *options, "bookworm", root, mirror)
    assert "treecast-send:" in (root / "etc/passwd").read_text()
    check_push_in_root(create_cluster(data_path=DataPath.LOOPBACK), root)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="only x86-64 builds select code by processor")
@pytest.mark.parametrize("processor", ["qemu64", "Westmere,-pclmulqdq"])
def test_receiver_without_aes_ni_or_pclmul_interoperates(create_cluster, processor):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    shim_path = cluster.directory / "shim.so"
    run_command("cc", "-shared", "-fPIC", "-x", "c", "-", "-o", shim_path, input=SETSOCKOPT_SHIM)
    cluster.receivers[0].start(wrapper=["qemu-x86_64", "-cpu", processor, "-E", f"LD_PRELOAD={shim_path}"])
    cluster.receivers[0].wait_until_ready()
    push_dataset(cluster, generate_source(cluster))
