"""The C++ library, as a non-root user's own CMake project uses it."""

import os
import shutil

import pytest
from installation import BUILD_DIRECTORY, build_user_wrapper, run_command, transfer_ownership
from support import DATASET, generate_source

from tools.testbed.processes import REPOSITORY_ROOT
from tools.testbed.spec import DataPath

FETCHING_PROJECT = """
cmake_minimum_required(VERSION 3.25)
project(application LANGUAGES CXX)
include(FetchContent)
FetchContent_Declare(treecast GIT_REPOSITORY {url} GIT_TAG main)
FetchContent_MakeAvailable(treecast)
add_subdirectory(examples)
"""


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    shutil.copytree(REPOSITORY_ROOT / "examples/library", cluster.directory / "examples")
    return cluster


def check_examples(cluster, project_directory, *cmake_options):
    """Builds the project in `project_directory`, pushes with one example and reads the result with the other."""
    source = generate_source(cluster)
    transfer_ownership(cluster.directory)
    wrapper = build_user_wrapper(cluster.directory)
    cmake_options += (f"-DCMAKE_RUNTIME_OUTPUT_DIRECTORY={cluster.directory}",)
    run_command(*wrapper, "cmake", "-S", project_directory, "-B", "build", "-G", "Ninja", *cmake_options)
    job_count = min(8, len(os.sched_getaffinity(0)))
    run_command(*wrapper, "cmake", "--build", "build", "--parallel", job_count, timeout_s=None)

    key_path = cluster.key_directory / "sender.key"
    output = run_command(*wrapper, "./push_dataset", cluster.roster_path, key_path, source, DATASET, "v1")
    assert sorted(output.splitlines()) == ["delivered", *(f"{each.name} holds v1" for each in cluster.receivers)]
    assert cluster.find_wrong_copies(source, DATASET) == {}

    receiver = cluster.receivers[0]
    output = run_command(*wrapper, "./wait_for_dataset", receiver.data_directory, DATASET, "v1")
    published_paths = receiver.get_current_directory(DATASET).resolve().rglob("*")
    assert set(output.splitlines()) == {str(path) for path in published_paths if path.is_file()}


def test_project_finds_installed_library(cluster):
    prefix = cluster.directory / "prefix"
    run_command("cmake", "--install", BUILD_DIRECTORY, "--component", "library", "--prefix", prefix)
    check_examples(cluster, "examples", f"-DCMAKE_PREFIX_PATH={prefix}")


@pytest.mark.slow
@pytest.mark.timeout(3600)  # Compiles the whole library.
def test_project_fetches_library_from_git_url(cluster):
    # A new repository, so that the test covers uncommitted changes and does not need .git.
    repository = cluster.directory / "repository"
    repository.mkdir()
    run_command("cp", "--recursive", "CMakeLists.txt", "cmake", "include", "src", repository, cwd=REPOSITORY_ROOT)
    transfer_ownership(cluster.directory)
    git = [*build_user_wrapper(repository), "git", "-c", "user.name=test", "-c", "user.email=test@localhost"]
    run_command(*git, "init", "--initial-branch", "main")
    run_command(*git, "add", ".")
    run_command(*git, "commit", "--message", "Add treecast")
    (cluster.directory / "CMakeLists.txt").write_text(FETCHING_PROJECT.format(url=repository.as_uri()))
    check_examples(cluster, ".")
