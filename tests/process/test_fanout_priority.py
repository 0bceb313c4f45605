"""The fan-out daemon's scheduling priority."""

import os
from pathlib import Path

import pytest

from tools.testbed.spec import DataPath


def test_daemon_has_priority_over_other_sessions(create_cluster):
    pid = create_cluster(data_path=DataPath.FANOUT).get_fanout()._daemon.pid
    autogroup_path = Path(f"/proc/{pid}/autogroup")
    if os.getpriority(os.PRIO_PROCESS, pid) >= 0 or not autogroup_path.exists():
        pytest.skip("needs CAP_SYS_NICE and a kernel with autogroups")
    assert autogroup_path.read_text().endswith(" nice -15\n")
