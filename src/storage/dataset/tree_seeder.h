#pragma once

// A new version starts as reflinks or hard links of the previous one's files. Names, sizes and times only select the
// candidates: their bytes are verified afterwards, and rewritten where they differ. See journal/shared-storage.md.

#include <atomic>

#include "storage/common/local_content.h"
#include "storage/dataset/chunk_index.h"
#include "storage/dataset/tree_snapshot.h"

namespace treecast {

/// Creates the directories of `tree`, and those of its missing files that can share storage with the first of `bases`
/// that has a snapshot. `tree` has no entry of a wrong type. Adds the size of each file that it examines to
/// `seeded_byte_count`. Throws Error.
void seed_tree(const ContentTree& tree, const std::vector<BaseVersion>& bases, bool uses_hard_links,
               std::atomic<uint64_t>& seeded_byte_count);

/// seed_tree() and find_seeded_ranges() for the empty tree of `snapshot`, in which it records the hard links that have
/// their final attributes. No later step then needs to examine those files one by one.
SeededContent seed_empty_tree(TreeSnapshot& snapshot, const std::vector<BaseVersion>& bases, bool uses_hard_links,
                              std::atomic<uint64_t>& seeded_byte_count);

/// Describes the files that `tree` has now. Throws Error.
SeededContent find_seeded_ranges(const ContentTree& tree);

}  // namespace treecast
