#pragma once

// A byte string that is scattered over several buffers.

#include "base/bytes.h"
#include "base/range_set.h"

namespace treecast {

using Pieces = std::vector<ByteView>;

inline uint64_t count_bytes(std::span<const ByteView> pieces) {
  uint64_t byte_count = 0;
  for (const ByteView piece : pieces) byte_count += piece.size();
  return byte_count;
}

/// Returns the pieces that hold `range` of the concatenation of `pieces`.
inline Pieces slice_pieces(std::span<const ByteView> pieces, Range range) {
  Pieces slice;
  uint64_t offset = 0;
  for (const ByteView piece : pieces) {
    const Range overlap = range.intersect({offset, offset + piece.size()});
    if (!overlap.empty()) slice.push_back(piece.subspan(overlap.begin - offset, overlap.size()));
    offset += piece.size();
  }
  return slice;
}

inline void append_pieces(std::span<const ByteView> pieces, Bytes& output) {
  for (const ByteView piece : pieces) output.insert(output.end(), piece.begin(), piece.end());
}

}  // namespace treecast
