"""Steps for the tests that use an installed treecast, outside the checkout and without root."""

import os
import subprocess

from tools.testbed.processes import REPOSITORY_ROOT

BUILD_DIRECTORY = REPOSITORY_ROOT / "build"
SERVICE_USER_ID = 65534
JOB_USER_ID = 65533


def run_command(*command, timeout_s=300, **options):
    """Asserts that `command` succeeds, and returns its stdout."""
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=timeout_s, **options)
    assert result.returncode == 0, f"{command} exited with {result.returncode}:\n{result.stdout}\n{result.stderr}"
    return result.stdout


def build_user_wrapper(home_directory, user_id=SERVICE_USER_ID, group_id=None):
    """Returns a command prefix that selects a clean environment and, if the tests run as root, the user `user_id`."""
    wrapper = ["env", "--ignore-environment", "--chdir", home_directory, f"HOME={home_directory}", "PATH=/usr/bin"]
    if os.geteuid() != 0:
        return wrapper
    group_id = user_id if group_id is None else group_id
    return ["setpriv", "--reuid", user_id, "--regid", group_id, "--clear-groups", "--pdeathsig", "keep", *wrapper]


def transfer_ownership(directory):
    """Makes `directory` writable for SERVICE_USER_ID and readable for other users."""
    directory.chmod(0o755)
    if os.geteuid() == 0:
        run_command("chown", "--recursive", f"{SERVICE_USER_ID}:{SERVICE_USER_ID}", directory)
