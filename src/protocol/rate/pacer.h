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

constexpr Duration kBatchTime = 2ms;
constexpr Duration kMaxBatchTime = 20ms;
/// Where loss and not a queue limits the rate, the queue may be too short even for kBatchTime.
constexpr Duration kShallowBatchTime = 300us;
constexpr uint64_t kSmallBatchSize = 6000;
/// How much of a late wake-up a busy host may make up for.
constexpr Duration kMaxPacingCredit = 10ms;

/// Spaces transmissions to a rate.
class Pacer {
 public:
  TimePoint get_ready_time() const { return ready_time_; }

  /// Requires a nonzero rate. A late call may make up for `max_credit`.
  void record_transmission(uint64_t byte_count, Rate rate, TimePoint now, Duration max_credit = kMaxPacingCredit) {
    ready_time_ = std::max(ready_time_, now - (is_backlogged_ ? max_credit : kBatchTime)) +
                  rate.get_transmission_time(byte_count);
    is_backlogged_ = true;
  }
  /// Call when there is nothing to send. Such time earns no burst.
  void record_idle() { is_backlogged_ = false; }
  /// Call when the socket buffer is full.
  void back_off(TimePoint now) { ready_time_ = now + 300us; }

  /// The bytes to send in one batch: whole packets, and few enough for a shallow queue on a path of `rate`. At low
  /// rates a batch covers more time, so that a lower rate also relieves a busy CPU of wake-ups. A jumbo packet is
  /// shortened to kMaxBatchTime, because the path's estimate can rise only after several batches.
  static uint64_t compute_batch_size(Rate rate, uint32_t payload_size, bool is_loss_limited) {
    const uint64_t max_size = rate.get_byte_count(kMaxBatchTime);
    const uint64_t size = std::max(rate.get_byte_count(is_loss_limited ? kShallowBatchTime : kBatchTime),
                                   std::min(max_size, kSmallBatchSize));
    return std::min(std::max<uint64_t>(size / payload_size, 1) * payload_size, std::max(max_size, kSmallBatchSize));
  }

 private:
  bool is_backlogged_ = false;
  TimePoint ready_time_ = kInfinitePast;
};

}  // namespace treecast
