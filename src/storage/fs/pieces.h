#pragma once

// A byte string that is scattered over several buffers.

#include "base/payload.h"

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

inline Pieces list_pieces(const Payload& payload) {
  Pieces pieces;
  pieces.reserve(payload.pieces.size());
  for (const SharedBytes& piece : payload.pieces) pieces.push_back(piece.bytes);
  return pieces;
}

/// `output` has room for all of `pieces`.
inline void copy_pieces(std::span<const ByteView> pieces, MutableByteView output) {
  uint8_t* next = output.data();
  // GCC 12 compiles std::ranges::copy() from constant bytes to a loop over single bytes.
  for (const ByteView piece : pieces) next = std::copy_n(piece.data(), piece.size(), next);
}

inline SharedBytes join_pieces(std::span<const ByteView> pieces) {
  const Buffer buffer = allocate_buffer(count_bytes(pieces));
  copy_pieces(pieces, buffer.bytes);
  return buffer.share();
}

inline void append_payload(const Payload& payload, Payload& output) {
  for (const SharedBytes& piece : payload.pieces) output.append(piece);
}

/// Returns a contiguous copy if that costs less than a system call for each piece, and otherwise `payload`.
inline Payload join_small_pieces(const Payload& payload) {
  constexpr uint64_t kMinAveragePieceSize = 16 * kKiB;
  if (payload.pieces.size() <= 1 + payload.size / kMinAveragePieceSize) return payload;
  return {payload.size, {join_pieces(list_pieces(payload))}};
}

}  // namespace treecast
