#pragma once

#include "storage/dataset/catalog.h"
#include "storage/dataset/content_tree.h"

namespace treecast {

/// Replaces the directory of a version, which contains a directory of another user, with a new one that has only the
/// directories and files of `tree`. Linked files keep their attributes. Returns false, and leaves the version as it is,
/// if a file is missing or unreadable. Must be ordered with publications. Throws Error.
bool rebuild_version_directory(const ContentTree& tree, const Path& data_directory, const TransferIdentity& transfer);

}  // namespace treecast
