#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "base/rate.h"

namespace treecast {

/// How many bytes of one stripe a member may have requested from one node: twice what the node delivers in a round trip
/// and a scheduling delay. A slow node thus holds up few bytes, and the others stay free for whoever can serve them.
class Credit {
 public:
  uint64_t get_size() const { return size_; }
  /// Requests go out in groups of this size, so that their cost follows the bytes at any rate. The last request of a
  /// group may exceed the credit, so none is larger.
  uint64_t get_group_size() const { return size_ / 3; }

  void record_delivery(uint64_t size, Duration round_trip_time, TimePoint now) {
    const Duration period = round_trip_time + kSchedulingDelay;
    if (const Duration elapsed = now - period_start_time_; elapsed >= period) {
      const uint64_t period_size = Rate::from_bytes(delivered_size_, elapsed).get_byte_count(period);
      size_ = std::max({kMinSize, 2 * period_size, size_ * 3 / 4});
      delivered_size_ = 0;
      period_start_time_ = now;
    }
    delivered_size_ += size;
    size_ = std::max(size_, 2 * delivered_size_);
  }

 private:
  static constexpr Duration kSchedulingDelay = 100ms;
  static constexpr uint64_t kMinSize = 128 * kKiB;

  uint64_t size_ = 2 * kMinSize;
  uint64_t delivered_size_ = 0;
  TimePoint period_start_time_ = kInfinitePast;
};

}  // namespace treecast
