#include "runtime/scratch_directory.h"

#include <fmt/format.h>

#include "runtime/input_file.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"

namespace treecast {

ScratchDirectory::ScratchDirectory(const Path& prefix) {
  std::string path = absolute(prefix).string() + "-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) {
    const int error_number = errno;
    throw_option_path_error("cannot create a directory in " + prefix.parent_path().string(), error_number);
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
