#pragma once

#include <atomic>

#include "storage/dataset/catalog.h"
#include "storage/dataset/content_tree.h"

namespace treecast {

/// Replaces the directory of a version, which contains a directory of another user, with a new one that has only the
/// directories and files of `tree`. Linked files keep their attributes. Returns false, and leaves the version as it is,
/// if a file is missing or unreadable. Must be ordered with publications. Throws Error.
bool rebuild_version_directory(const ContentTree& tree, const Path& data_directory, const TransferIdentity& transfer);

/// Creates the directories of `staged`, and copies each of its missing files that is readable below `source_root`. No
/// copied byte counts as verified. Adds the size of each copy to `copied_byte_count`. Throws Error.
void copy_missing_files(const ContentTree& staged, const Path& source_root, std::atomic<uint64_t>& copied_byte_count);

}  // namespace treecast
