#pragma once

#include <map>

#include "base/payload.h"

namespace treecast {

/// Sparse log bytes, kept by reference as disjoint pieces.
class PieceMap {
 public:
  /// The map holds none of the bytes.
  void insert(Offset offset, SharedBytes piece);
  void erase(Range range);
  /// The map holds all of `range`.
  Payload share_range(Range range) const;
  /// The number of bytes that the map holds in `range`.
  uint64_t count_bytes(Range range) const;
  uint64_t get_size() const { return size_; }

 private:
  /// Calls `visit` with the log range of each piece that overlaps `range`, and with the piece.
  void visit_pieces(Range range, const auto& visit) const;

  std::map<Offset, SharedBytes> pieces_;  ///< By the end of their range.
  uint64_t size_ = 0;
};

}  // namespace treecast
