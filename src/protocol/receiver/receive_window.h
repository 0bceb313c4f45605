#pragma once

#include "protocol/log_store.h"
#include "protocol/reuse_map.h"

namespace treecast {

/// The parts of the log that a member holds in RAM until they can be stored: one window at each cursor.
///
///   | stored | back-fill window |  hole  | stored | live window | not yet sent
///
/// Without a hole there is only the live window.
class ReceiveWindow {
 public:
  ReceiveWindow(const Replica& replica, const ReuseMap& reuse_map, uint64_t run_size);

  /// Sizes the windows for data that arrives at `rate`, from parents that are up to `round_trip_time` away.
  void resize(Rate rate, Duration round_trip_time);

  /// These return the part that takes at most `max_size` bytes of RAM.
  Range get_live_window(uint64_t max_size = kMaxOffset) const;
  /// Empty unless there is a hole.
  Range get_backfill_window(uint64_t max_size = kMaxOffset) const;
  /// Returns the part of `offsets` that may be buffered.
  Range find_acceptable(Range offsets) const;

  /// The RAM of both windows.
  uint64_t get_buffer_capacity() const { return std::max(Replica::kDefaultBufferCapacity, size_ * 4 / 3); }
  /// The RAM of the live window.
  uint64_t get_size() const { return size_; }

 private:
  const Replica& replica_;
  const ReuseMap& reuse_map_;
  const uint64_t min_size_;
  uint64_t size_ = 0;
};

}  // namespace treecast
