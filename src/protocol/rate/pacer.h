#pragma once

#include <algorithm>

#include "base/rate.h"

namespace treecast {

/// The rate of a transfer before any measurement.
constexpr Rate kInitialRate = Rate::from_mbit(25);
/// No rate controller goes below this.
constexpr Rate kLowestRate = Rate::from_mbit(0.25);

/// Completes a frame every 4 s. Congestion signals do not take a path that has carried much more below this.
constexpr Rate kProgressRate = Rate::from_mbit(2);

/// Spaces transmissions to a rate.
class Pacer {
 public:
  TimePoint get_ready_time() const { return ready_time_; }

  /// Idle time of up to `max_credit` counts towards the transmission. Requires a nonzero rate.
  void record_transmission(uint64_t byte_count, Rate rate, Duration max_credit, TimePoint now) {
    ready_time_ = std::max(ready_time_, now - max_credit) + rate.get_transmission_time(byte_count);
  }
  /// Call when the socket buffer is full.
  void back_off(TimePoint now) { ready_time_ = now + 300us; }

  /// The bytes to send in one batch: whole packets, and few enough not to fill a queue on a link of `link_rate`.
  /// Smaller batches would keep the wake-ups per second constant, so that a lower rate could not relieve a busy CPU.
  static uint64_t compute_batch_size(Rate link_rate, uint32_t payload_size) {
    return std::max<uint64_t>(std::max<uint64_t>(link_rate.get_byte_count(20ms), 6000) / payload_size, 1) *
           payload_size;
  }

 private:
  TimePoint ready_time_ = kInfinitePast;
};

}  // namespace treecast
