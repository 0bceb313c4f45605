#pragma once

#include "storage/fs/file_system.h"

namespace treecast {

/// The operating system's file system.
FileSystem& get_posix_file_system();

}  // namespace treecast
