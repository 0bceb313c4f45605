"""A program that calls StreamReader::read() again after it has thrown."""

import os

import pytest

from installation import BUILD_DIRECTORY, run_command
from stream_support import STREAM_NAME, send_stream
from support import MB
from tools.testbed.spec import DataPath

PROJECT = """
cmake_minimum_required(VERSION 3.25)
project(reader LANGUAGES CXX)
find_package(treecast REQUIRED)
add_executable(reader reader.cpp)
target_link_libraries(reader PRIVATE treecast::treecast)
"""

# Usage: reader DATA_DIRECTORY NAME OUTPUT_FILE DESCRIPTOR_LIMIT. Each Error raises the descriptor limit by one.
PROGRAM = """
#include <sys/resource.h>
#include <treecast/stream_reader.h>

#include <fstream>
#include <iostream>

int main(int, char** arguments) {
  treecast::StreamReader reader(arguments[1], arguments[2]);
  std::ofstream output(arguments[3]);
  for (rlimit limit{std::stoul(arguments[4]), 64}; setrlimit(RLIMIT_NOFILE, &limit) == 0; ++limit.rlim_cur) {
    try {
      for (auto bytes = reader.read(); !bytes.empty(); bytes = reader.read()) {
        output.write(reinterpret_cast<const char*>(bytes.data()), bytes.size());
      }
      return 0;
    } catch (const treecast::Error& error) {
      std::cerr << error.what() << std::endl;
    }
  }
  return 1;
}
"""


@pytest.fixture
def reader_path(tmp_path):
    (tmp_path / "CMakeLists.txt").write_text(PROJECT)
    (tmp_path / "reader.cpp").write_text(PROGRAM)
    prefix, build_directory = tmp_path / "prefix", tmp_path / "build"
    run_command("cmake", "--install", BUILD_DIRECTORY, "--component", "library", "--prefix", prefix)
    run_command("cmake", "-S", tmp_path, "-B", build_directory, "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={prefix}")
    run_command("cmake", "--build", build_directory)
    run_command("rm", "--recursive", prefix)
    return build_directory / "reader"


def test_read_skips_no_bytes_after_descriptor_exhaustion(start_cluster, reader_path):
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK)
    content = os.urandom(3 * MB)
    send_stream(cluster, content)

    def read_stream(descriptor_limit):
        output_path = cluster.directory / "output"
        run_command(reader_path, cluster.receivers[0].data_directory, STREAM_NAME, output_path, descriptor_limit)
        return output_path.read_bytes()

    assert read_stream(descriptor_limit=64) == content
    output = read_stream(descriptor_limit=4)
    assert len(output) == len(content)
    assert output == content
