#pragma once

#include "storage/fs/file_system.h"

namespace treecast {

/// Throws UnknownFormatError if a record at or below `path` has a later format version. Call it before changing a data
/// or state directory, because clean-up deletes the files that no readable record refers to.
void require_known_formats(FileSystem& file_system, const Path& path);

}  // namespace treecast
