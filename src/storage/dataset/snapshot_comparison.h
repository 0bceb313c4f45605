#pragma once

#include "storage/dataset/snapshot_reader.h"

namespace treecast {

/// Compares the tree at `root` with one stored snapshot; see TreeSnapshot::find_changed_path(). Keeps 32 bytes for
/// each entry whose change time has moved, and nothing for the others (journal/many-files.md). Throws Error.
std::optional<Path> compare_with_snapshot(FileSystem& file_system, const Path& root, SnapshotReader& snapshot,
                                          const Path& link_journal_path, bool& needs_rehash);

}  // namespace treecast
