#pragma once

// Files with blocks that cannot be read. Functions throw Error.

#include "base/range_set.h"
#include "storage/fs/io_error.h"

namespace treecast {

/// Durably copies `size` bytes. Returns false if some were unreadable, which are zeros in `target`. Throws if that
/// concerns one of the first `verified_size` bytes.
bool copy_contents(File& source, File& target, uint64_t size, uint64_t verified_size);
/// True if the `error` of a write to `written_range` of `path` comes with an unreadable block. The kernel must read a
/// block to change a part of it, so such a file can be repaired only in a copy.
bool is_caused_by_bad_block(const IoError& error, FileSystem& file_system, const Path& path, Range written_range);

/// Reads the whole file, if it exists. After EIO, durably replaces it with a copy that has zeros for its bad blocks,
/// and returns true. Keeps the original at `original_path`, unless that is empty.
bool replace_if_unreadable(FileSystem& file_system, const Path& path, const Path& original_path = {});

}  // namespace treecast
