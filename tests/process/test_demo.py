"""`treecast demo` checks every copy, and leaves no file or process behind."""

import signal

import psutil
import pytest

from tools.testbed.datasets import generate_dataset, hash_files
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import Process, get_binary_path


@pytest.fixture
def work_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("work")


@pytest.mark.parametrize("options", [[], ["--stream"]], ids=["dataset", "stream"])
def test_demo_delivers_generated_data_and_shows_repairs(work_directory, options):
    result = run_treecast("demo", "--size", "4MB", "--work-dir", work_directory, *options)
    assert result.returncode == 0, result.stderr
    assert "12 of 12 copies are identical" in result.stdout
    assert "site3" in result.stdout and "% of all repairs" in result.stdout
    assert list(work_directory.iterdir()) == []


@pytest.mark.parametrize("relative_path", [".", "part0/file000000.bin"], ids=["directory", "file"])
def test_demo_pushes_the_given_path_and_leaves_it_unchanged(work_directory, tmp_path, relative_path):
    digests = hash_files(generate_dataset(tmp_path, 1_000_000, seed=1))
    (tmp_path / "link").symlink_to("part1")
    options = ["--receivers", 2, "--loss", "5%", "--work-dir", work_directory]
    result = run_treecast("demo", tmp_path / relative_path, *options)
    assert result.returncode == 0, result.stderr
    assert "2 of 2 copies are identical" in result.stdout
    assert hash_files(tmp_path) == digests


def test_interrupted_demo_cleans_up(work_directory, tmp_path):
    options = ["--size", "20MB", "--link-rate", "2mbit", "--receivers", 4, "--work-dir", work_directory]
    demo = Process([get_binary_path(), "demo", *options], tmp_path / "demo.log")
    try:
        list_children = psutil.Process(demo.pid).children
        wait_until(lambda: len(list_children()) == 6, "the fan-out daemon, the receivers and the sender are running")
        children = list_children()
        demo.send_signal(signal.SIGINT)
        assert demo.wait_for_exit(30) == 1
    finally:
        demo.kill()
    assert not any(child.is_running() for child in children)
    assert list(work_directory.iterdir()) == []
