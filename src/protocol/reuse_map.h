#pragma once

#include "wire/message.h"

namespace treecast {

/// The log ranges that the sender skips because receivers probably hold them. All other bytes are *transmitted*, and
/// the network measures every distance in those. A member knows a prefix of the sender's ranges.
class ReuseMap {
 public:
  const RangeSet& get_ranges() const { return ranges_; }
  /// The end of the last known range.
  Offset get_end() const { return ranges_.get_upper_bound(); }

  /// Ignores the part of `range` below get_end().
  void append_range(Range range);
  /// Returns true if `skip` extended the map. It cannot if an earlier one was lost.
  bool apply_skip(const Skip& skip);
  /// Returns as many ranges from `begin` on as fit into `capacity` encoded bytes.
  Skip build_skip(Offset begin, size_t capacity) const;

  /// Records that the sender's last range ends at or above `offset`.
  void advance_announced_end(Offset offset) { announced_end_ = std::clamp(offset, announced_end_, kMaxOffset); }
  /// Bytes between get_end() and the announced end count as skipped, so that a lost Skip does not look like a backlog.
  uint64_t count_transmitted(Range offsets) const;
  /// Returns the offset of the transmitted byte that follows `size` others from `offset` on.
  Offset advance_offset(Offset offset, uint64_t size) const;

 private:
  /// The number of bytes below `offset` that are in no known range.
  uint64_t to_position(Offset offset) const;

  RangeSet ranges_;
  std::vector<uint64_t> positions_;  ///< to_position() of each range.
  Offset announced_end_ = 0;
};

inline const ReuseMap kEmptyReuseMap;

}  // namespace treecast
