import contextlib
import subprocess
from pathlib import Path

import pytest

from tools.testbed.cluster import Cluster
from tools.testbed.spec import ClusterSpec

pytest.register_assert_rewrite("support")

from browser_support import open_browser  # noqa: E402
from scheduling import sort_longest_first  # noqa: E402
from support import skip_if_unavailable  # noqa: E402


def pytest_addoption(parser):
    parser.addini("core_files", "Test files, as shell patterns, whose tests get the mark `core`", type="linelist")
    parser.addoption("--core-file", action="append", default=[], help="Add a test file to core_files")


@pytest.hookimpl(tryfirst=True)  # -m evaluates the marks in the same hook.
def pytest_collection_modifyitems(config, items):
    patterns = [*config.getini("core_files"), *config.getoption("core_file")]
    for item in items:
        if any(map(item.path.match, patterns)):
            item.add_marker("core")
    sort_longest_first(items)


@pytest.fixture
def create_cluster(tmp_path):
    """Returns a function that creates a cluster from ClusterSpec's fields. Its logs are kept in tmp_path."""
    with contextlib.ExitStack() as resources:

        def create(receiver_count=3, **fields):
            spec = ClusterSpec(receiver_count, **fields)
            skip_if_unavailable(spec.data_path)
            return resources.enter_context(Cluster(spec, saved_log_directory=tmp_path))

        yield create


@pytest.fixture
def start_cluster(create_cluster):
    """Like create_cluster, and starts the receivers."""

    def start(*arguments, **fields):
        cluster = create_cluster(*arguments, **fields)
        cluster.start_receivers()
        return cluster

    return start


@pytest.fixture
def cluster(start_cluster):
    return start_cluster()


@pytest.fixture
def browser(tmp_path):
    with open_browser(tmp_path) as driver:
        yield driver


def build_preload_library(tmp_path_factory, name):
    """Returns the path of the library built from `name`.cpp."""
    library_path = tmp_path_factory.mktemp("preload") / f"{name}.so"
    source_path = Path(__file__).with_name(f"{name}.cpp")
    subprocess.run(["c++", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    return library_path


@pytest.fixture(scope="session")
def system_call_faults(tmp_path_factory):
    return build_preload_library(tmp_path_factory, "system_call_faults")


@pytest.fixture(scope="session")
def input_faults(tmp_path_factory):
    return build_preload_library(tmp_path_factory, "input_faults")


@pytest.fixture(scope="session")
def decision_faults(tmp_path_factory):
    return build_preload_library(tmp_path_factory, "decision_faults")
