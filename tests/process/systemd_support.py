"""The packaged units under a real systemd, in namespaces of the test's own."""

import contextlib
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from installation import run_command
from support import skip_unless_mounting_is_allowed
from tools.testbed.polling import wait_until
from tools.testbed.processes import REPOSITORY_ROOT, Process, get_binary_path

PACKAGING_DIRECTORY = REPOSITORY_ROOT / "packaging"

# The steps of docs/deployment.md, for a sender that is also the only member.
SET_UP_SCRIPT = """
systemd-sysusers /etc/sysusers.conf
treecast keygen --output-dir /etc/treecast
chown treecast /etc/treecast/receiver.key
chown treecast-send /etc/treecast/sender.key
printf 'name,address\\n%s,127.0.0.1\\n' "$(uname -n)" >/etc/treecast/roster.csv
systemctl start treecast
"""


class SystemdHost:
    """A host whose file system is `root_directory`, and whose init is the child of `process`."""

    def __init__(self, root_directory, process):
        self.root_directory = root_directory
        children_path = Path(f"/proc/{process.pid}/task/{process.pid}/children")
        init_id = wait_until(lambda: process.check_running() or children_path.read_text().strip(), "init has started")
        self._prefix = ["nsenter", "--target", init_id, "--mount", "--pid", "--net", "--uts", "--ipc"]
        self._prefix += ["env", "--ignore-environment", "PATH=/usr/local/bin:/usr/sbin:/usr/bin"]

        def has_booted():
            process.check_running()
            # Until boot_systemd.sh has replaced the root directory, systemctl would address this machine's init.
            if Path(f"/proc/{init_id}/comm").read_text() != "systemd\n":
                return False
            command = [*self._prefix, "systemctl", "is-active", "multi-user.target"]
            return subprocess.run(command, capture_output=True).stdout == b"active\n"

        wait_until(has_booted, "systemd has booted")

    def run_script(self, script):
        """Asserts that the shell commands in `script` succeed as the host's root, and returns their stdout."""
        return run_command(*self._prefix, "sh", "-ec", script, umask=0o022)

    def write_file(self, path, text):
        write_host_file(self.root_directory, path, text)


def write_host_file(root_directory, path, text):
    target = root_directory / path.lstrip("/")
    target.parent.mkdir(parents=True, exist_ok=True)
    target.write_text(text)


def populate_root_directory(root_directory):
    root_directory.chmod(0o755)
    shutil.copytree(PACKAGING_DIRECTORY / "systemd", root_directory / "etc/systemd/system")
    (root_directory / "local/bin").mkdir(parents=True)
    shutil.copy(get_binary_path(), root_directory / "local/bin/treecast")
    files = {
        "/etc/passwd": "root:x:0:0::/:/bin/sh\n",
        "/etc/group": "root:x:0:\n",
        "/etc/machine-id": "1" * 32 + "\n",  # On a first boot, systemd would enable every unit.
        "/etc/sysusers.conf": (PACKAGING_DIRECTORY / "sysusers.conf").read_text(),
        "/etc/treecast/treecast.toml": (PACKAGING_DIRECTORY / "treecast.toml").read_text(),
        "/etc/systemd/system/service.d/log.conf": "[Service]\nStandardOutput=append:/var/log/units.log\n",
    }
    for target in "sysinit", "basic", "multi-user":
        files[f"/etc/systemd/system/{target}.target"] = "[Unit]\n"
    for path, text in files.items():
        write_host_file(root_directory, path, text)


@contextlib.contextmanager
def create_cgroup():
    """Yields the directory of a new child of this process's cgroup."""
    command = ["findmnt", "--types", "cgroup2", "--first-only", "--noheadings", "--output", "TARGET"]
    mount_point = subprocess.run(command, capture_output=True, text=True).stdout.strip()
    if not mount_point:
        pytest.skip("systemd requires a cgroup2 file system")
    own_path = Path("/proc/self/cgroup").read_text().split("0::")[-1].strip()
    try:
        directory = Path(tempfile.mkdtemp(prefix="treecast-", dir=mount_point + own_path))
    except OSError as error:
        pytest.skip(f"systemd requires a cgroup of its own: {error}")
    try:
        yield directory
    finally:
        wait_until(lambda: "populated 0" in (directory / "cgroup.events").read_text(), "the cgroup is empty")
        run_command("find", directory, "-type", "d", "-delete")


@contextlib.contextmanager
def boot_host(log_directory):
    """Yields a SystemdHost with a running treecast.service. The units' output is saved in `log_directory`."""
    skip_unless_mounting_is_allowed()
    with tempfile.TemporaryDirectory(prefix="treecast-") as root_name, create_cgroup() as cgroup_directory:
        root_directory = Path(root_name)
        populate_root_directory(root_directory)
        command = ["sh", "-c", 'echo $$ >"$0/cgroup.procs" && exec "$@"', cgroup_directory]
        command += ["unshare", "--pid", "--mount", "--net", "--uts", "--ipc", "--cgroup", "--kill-child"]
        command += [Path(__file__).with_name("boot_systemd.sh"), root_directory, cgroup_directory]
        process = Process(command, log_directory / "boot.log")
        try:
            host = SystemdHost(root_directory, process)
            host.run_script(SET_UP_SCRIPT)
            yield host
        finally:
            process.kill()
            with contextlib.suppress(FileNotFoundError):
                shutil.copy(root_directory / "var/log/units.log", log_directory)
