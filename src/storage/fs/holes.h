#pragma once

// The runs of zeros that a file stores as holes. See journal/receiver-storage-faults.md.

#include "storage/fs/pieces.h"

namespace treecast {

constexpr size_t kHoleBlockSize = 4 * kKiB;

/// `bytes` has at most kHoleBlockSize elements.
bool is_zero_block(ByteView bytes);
/// Returns the file ranges that should become holes when `pieces` are written at `file_offset`, in ascending order.
std::vector<Range> find_holes(uint64_t file_offset, std::span<const ByteView> pieces);

}  // namespace treecast
