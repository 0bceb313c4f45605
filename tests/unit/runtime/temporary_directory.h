#pragma once

#include <gtest/gtest.h>

#include <cstdlib>

#include "base/check.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"

namespace treecast {

/// A fixture with an empty directory, which is removed after the test.
class TemporaryDirectoryTest : public testing::Test {
 public:
  TemporaryDirectoryTest() {
    std::string path = testing::TempDir() + "treecast-runtime-XXXXXX";
    TREECAST_CHECK(mkdtemp(path.data()) != nullptr);
    directory = path;
  }
  ~TemporaryDirectoryTest() override { remove_recursively(get_posix_file_system(), directory); }

  Path directory;
};

}  // namespace treecast
