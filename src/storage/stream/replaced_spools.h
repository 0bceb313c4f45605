#pragma once

#include <list>

#include "storage/stream/spool.h"

namespace treecast {

/// The spools of a stream's earlier transfers at a receiver, and the detached segments of the current one. They share
/// the capacity with the current spool. Blocks and throws Error.
class ReplacedSpools {
 public:
  ReplacedSpools(Spool& current_spool, uint64_t capacity);

  uint64_t get_data_size() const;
  /// The share of the capacity: get_data_size() and a fixed charge for each spool.
  uint64_t get_size() const;
  /// Deletes the oldest read segment, or else the oldest, or returns false. See SpoolFiles::lock_consumed_segment().
  bool trim_segment(bool keeps_unread);

 private:
  struct Segment {
    LogPosition begin;
    Offset end = 0;
    bool is_detached = false;
  };
  struct ReplacedSpool {
    SpoolFiles files;
    bool is_current = false;
    std::list<Segment> segments;
  };

  bool trim_oldest_segment(bool keeps_unread);
  /// Deletes the first of spool.segments, and records its unread bytes as a gap. Returns true if the spool is gone.
  bool remove_first_segment(ReplacedSpool& spool);

  Spool& current_;
  /// Charged for each spool, which bounds the number of short transfers that are kept.
  uint64_t overhead_size_;
  std::list<ReplacedSpool> spools_;  ///< The oldest first.
};

}  // namespace treecast
