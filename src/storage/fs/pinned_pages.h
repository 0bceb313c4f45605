#pragma once

#include "storage/fs/file_system.h"

namespace treecast {

/// Implements File::has_pinned_pages(), and evicts the other pages. The kernel tells only root and the file's owner,
/// and only since Linux 6.1. Throws Error.
bool detect_pinned_pages(int descriptor, const Path& path);

/// False if detect_pinned_pages() would return false for the file `path` whatever is mapped. Opens no file.
bool lacks_direct_io(const Path& path);

}  // namespace treecast
