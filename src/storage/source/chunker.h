#pragma once

#include "base/bytes.h"

namespace treecast {

constexpr size_t compute_max_chunk_size(size_t average_size) { return 4 * average_size; }

/// Content-defined chunking with a gear hash: a boundary depends on the 64 bytes before it, so an insertion or an
/// overwrite changes only the chunks around it. journal/chunking.md compares the alternatives.
///
/// Returns the size of the chunk that `data` starts with, between half and four times `average_size`, or 0 if `data`
/// ends before the chunk does.
size_t find_chunk_size(ByteView data, size_t average_size);

}  // namespace treecast
