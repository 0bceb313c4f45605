#pragma once

#include "storage/dataset/content_tree.h"

namespace treecast {

/// If the file of `entry` has other hard links, durably replaces it with a copy of the entry's size, so that no write
/// reaches another version. Returns false if bytes were unreadable, which are zeros in the copy. Throws Error, also
/// if that concerns one of the first `verified_size` bytes.
bool break_hard_link(const ContentTree& tree, const ManifestEntry& entry, uint64_t verified_size);
/// The same for an existing file with any number of links.
bool replace_with_copy(const ContentTree& tree, const ManifestEntry& entry, uint64_t verified_size);
/// The same for a file that other processes may keep changing. No byte of the copy counts as verified.
void replace_with_unverified_copy(const ContentTree& tree, const ManifestEntry& entry);
/// The same for each file whose verification would read mapped pages instead of the disk, as far as the copies fit.
void replace_pinned_files(const ContentTree& tree);

}  // namespace treecast
