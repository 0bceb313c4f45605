"""The build's check of the module layers."""

import shutil
import subprocess

import pytest

from tools.testbed.processes import REPOSITORY_ROOT


@pytest.mark.parametrize(
    "path, header, expected_exit_code",
    [
        ("storage/log/a.h", "protocol/log_store.h", 0),
        ("base/a.cpp", "treecast/error.h", 0),
        ("protocol/a.cpp", "storage/log/frame.h", 1),
        ("protocol/a.cpp", "treecast/status.h", 1),
        ("storage/fs/a.h", "storage/log/frame.h", 1),
        ("unlisted/a.h", "base/bytes.h", 1),
    ],
)
def test_only_includes_of_lower_layers_pass(tmp_path, path, header, expected_exit_code):
    script = shutil.copy(REPOSITORY_ROOT / "src/check_layers.cmake", tmp_path)
    (tmp_path / path).parent.mkdir(parents=True)
    (tmp_path / path).write_text(f'#include "{header}"\n')
    assert subprocess.run(["cmake", "-P", script]).returncode == expected_exit_code
