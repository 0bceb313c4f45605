"""Deletes published data, whose directories are read-only."""

import shutil
import stat
import subprocess
from pathlib import Path


def remove_path(path: Path) -> None:
    """Removes a file or a directory tree without root, and leaves the mode of its parent as it was."""
    parent_mode = path.parent.stat().st_mode
    is_parent_read_only = not parent_mode & stat.S_IWUSR
    if is_parent_read_only:
        path.parent.chmod(parent_mode | stat.S_IWUSR)
    if path.is_dir():
        subprocess.run(["find", path, "-type", "d", "-exec", "chmod", "u+w", "{}", "+"], check=True)
        shutil.rmtree(path)
    else:
        path.unlink()
    if is_parent_read_only:
        path.parent.chmod(parent_mode)
