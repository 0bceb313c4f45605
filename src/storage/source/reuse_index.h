#pragma once

#include "storage/log/chunk_locator.h"
#include "storage/source/file_digester.h"

namespace treecast {

/// Adds the chunks of a stored transfer to `locator`, and its files of `min_file_size` or more to `known_files`
/// unless that is null. `directory` is SenderStore::get_directory(). The transfer's files may be missing or damaged.
/// Blocks.
void index_stored_transfer(FileSystem& file_system, const Path& directory, TransferId transfer_id,
                           uint64_t min_file_size, ChunkLocator& locator, KnownFiles* known_files);

/// Returns the log ranges of the frame's chunks that `locator` finds. Blocks.
RangeSet find_reusable_ranges(const ChunkLocator& locator, const FrameHeader& header);

}  // namespace treecast
