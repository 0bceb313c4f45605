#include "runtime/scratch_directory.h"

#include <fmt/format.h>

#include <cstring>

#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"

namespace treecast {

ScratchDirectory::ScratchDirectory(const Path& prefix) {
  std::string path = absolute(prefix).string() + "-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) {
    throw UsageError(fmt::format("cannot create a directory in {}: {}", prefix.parent_path().c_str(), strerror(errno)));
  }
  path_ = path;
}

ScratchDirectory::~ScratchDirectory() {
  try {
    remove_recursively(get_posix_file_system(), path_);
  } catch (const Error& error) {
    fmt::print(stderr, "treecast: cannot delete {}: {}\n", path_.c_str(), error.what());
  }
}

}  // namespace treecast
