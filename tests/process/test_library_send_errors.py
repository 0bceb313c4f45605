"""The errors that a program gets from a Sender and from control requests in its callbacks."""

import pytest
from installation import BUILD_DIRECTORY, run_command
from support import generate_source
from test_reader_retry import PROJECT

from tools.testbed.spec import DataPath

# Usage: sender DIRECTORY SOURCE STATE. In the state STATE, on_progress requests a cancellation and prints its duration.
PROGRAM = """
#include <treecast/sender.h>
#include <treecast/state_directory.h>

#include <iostream>

int main(int, char** arguments) try {
  const std::filesystem::path directory = arguments[1];
  treecast::SenderOptions options{directory / "roster.csv", directory / "keys/sender.key", directory / "state"};
  options.on_progress = [&](const treecast::SendStatus& status) {
    if (status.state != arguments[3]) return;
    const auto start_time = std::chrono::steady_clock::now();
    try {
      treecast::cancel_send({directory / "state", "reference"});
    } catch (const treecast::Error&) {
    }
    std::cout << (std::chrono::steady_clock::now() - start_time) / std::chrono::seconds(1) << std::endl;
  };
  treecast::Sender(options).send_dataset({arguments[2], "reference", "v1"});
} catch (const treecast::Error&) {
  return 1;
}
"""


@pytest.fixture(scope="module")
def sender_path(tmp_path_factory):
    directory = tmp_path_factory.mktemp("sender")
    (directory / "CMakeLists.txt").write_text(PROJECT.replace("reader", "sender"))
    (directory / "sender.cpp").write_text(PROGRAM)
    prefix, build_directory = directory / "prefix", directory / "build"
    run_command("cmake", "--install", BUILD_DIRECTORY, "--component", "library", "--prefix", prefix)
    run_command("cmake", "-S", directory, "-B", build_directory, "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={prefix}")
    run_command("cmake", "--build", build_directory)
    run_command("rm", "--recursive", prefix)
    return build_directory / "sender"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, data_path=DataPath.LOOPBACK)


def test_cancellation_after_the_verdict_fails_at_once(cluster, sender_path):
    output = run_command(sender_path, cluster.directory, generate_source(cluster), "delivered")
    duration_s = max(map(int, output.split()))

    assert duration_s < 14


@pytest.mark.parametrize(
    "has_limit", [False, True]
)
def test_send_at_the_thread_limit_throws_no_other_exception(cluster, sender_path, has_limit):
    tracer = ["strace", "-o", "/dev/null", *(["-e", "inject=clone,clone3:error=EAGAIN"] if has_limit else [])]
    command = [*tracer, sender_path, cluster.directory, generate_source(cluster), "none"]

    # The shell prints the exit code, which is 134 after an uncaught exception.
    output = run_command("sh", "-c", 'ulimit -c 0; "$@" 2> /dev/null; echo $?', "sh", *command)

    assert int(output) == (1 if has_limit else 0)
