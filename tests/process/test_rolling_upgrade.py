"""Adjacent releases work together, and `tools.upgrade` checks that."""

import shlex
import subprocess
import sys

import pytest

from operations_support import run_doctor
from test_doctor import get_findings
from tools.testbed.nodes import run_treecast
from tools.testbed.processes import REPOSITORY_ROOT, get_binary_path
from tools.testbed.spec import DataPath


def run_upgrade_tool(tmp_path, script_line):
    """The earlier release is a shell script that runs `script_line`, and then the binary under test."""
    path = tmp_path / "earlier-treecast"
    path.write_text(f'#!/bin/sh\n{script_line}\nexec {shlex.quote(str(get_binary_path()))} "$@"\n')
    path.chmod(0o755)
    command = [sys.executable, "-m", "tools.upgrade", path, "--receivers", "4", "--log-dir", tmp_path / "logs"]
    return subprocess.run(command, cwd=REPOSITORY_ROOT, capture_output=True, text=True, timeout=600)


def test_fleet_is_upgraded_from_a_release_without_a_capability(tmp_path):
    result = run_upgrade_tool(tmp_path, "export TREECAST_DISABLED_CAPABILITIES=reuse_map")

    assert result.returncode == 0, result.stdout + result.stderr
    logs = [path.read_text() for path in (tmp_path / "logs").glob("*.log") if "is listening" in path.read_text()]
    assert len(logs) == 4
    assert all(0 < log.count("disabled capabilities: reuse_map") < log.count("is listening") for log in logs)


def test_upgrade_tool_fails_if_a_command_of_the_earlier_release_does(tmp_path):
    result = run_upgrade_tool(tmp_path, 'if [ "$1" = rollback ]; then exit 1; fi')

    assert result.returncode == 1 and "exit code is 1, expected 0" in result.stderr
    assert result.stdout.endswith("earlier release's commands on the mixed fleet\n")


@pytest.mark.parametrize("minor_distance, is_reported", [(1, False), (2, True)])
def test_doctor_accepts_only_an_adjacent_release(create_cluster, minor_distance, is_reported):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    version = run_treecast("--version").stdout.split()[-1]
    major, minor, _ = version.split(".", 2)
    other_version = f"{major}.{int(minor) + minor_distance}.0000"[:len(version)]
    path = cluster.directory / "other-treecast"
    path.write_bytes(get_binary_path().read_bytes().replace(f"{version}\0".encode(), f"{other_version}\0".encode()))
    path.chmod(0o755)
    cluster.receivers[0].set_binary(path)
    cluster.start_receivers()

    report = run_doctor(cluster, "--json", expected_exit_code=int(is_reported))

    assert report["members"][0]["software_version"] == other_version
    assert [problem for _, problem in get_findings(report)] == ["wrong_version"] * is_reported
