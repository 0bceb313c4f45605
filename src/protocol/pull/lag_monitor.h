#pragma once

#include <utility>

#include "protocol/backoff.h"

namespace treecast {

/// Watches a lane that is behind, and spaces the attempts to cure that by another supplier.
class LagMonitor {
 public:
  /// The lane is level with the others.
  void clear() { checked_size_ = move_count_ = own_limit_count_ = 0; }
  /// Returns true, once in an interval, if `lag_size` has hardly decreased since the previous check. It decreases a
  /// little whenever the other lanes wait at the horizon.
  bool check_lag(uint64_t lag_size, TimePoint now) {
    if (now < check_time_) return false;
    check_time_ = now + kCheckInterval;
    if (lag_size >= std::exchange(checked_size_, lag_size) * 7 / 8) return true;
    own_limit_count_ = 0;
    return false;
  }
  /// A check has found that the supplier holds the missing bytes.
  void record_own_limit() { ++own_limit_count_; }
  /// Returns false if another supplier was tried too recently.
  bool try_move(TimePoint now) {
    if (now < move_time_) return false;
    move_time_ = now + compute_backoff(kCheckInterval, kMaxMoveInterval, move_count_++);
    return true;
  }

  /// True if no supplier has helped, so that the member's own path must be too slow.
  bool is_limited() const { return own_limit_count_ >= kLimitedCheckCount; }

 private:
  static constexpr Duration kCheckInterval = 1200ms;
  static constexpr Duration kMaxMoveInterval = 8s;
  static constexpr uint32_t kLimitedCheckCount = 2;

  TimePoint check_time_ = kInfinitePast;
  TimePoint move_time_ = kInfinitePast;
  uint64_t checked_size_ = 0;
  uint32_t move_count_ = 0;
  uint32_t own_limit_count_ = 0;
};

}  // namespace treecast
