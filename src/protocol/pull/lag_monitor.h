#pragma once

#include <utility>

#include "base/range_set.h"
#include "protocol/backoff.h"

namespace treecast {

/// Slowness takes seconds to detect and rarely ends by itself, so it is remembered this long.
constexpr Duration kSlownessDuration = 12s;

/// Watches a lane that is behind, and spaces the attempts to cure that by another supplier.
class LagMonitor {
 public:
  /// The lane is level with the others.
  void clear() { move_count_ = own_limit_count_ = 0; }
  /// `lag` extends from the lane's first missing offset to where the others were. Returns true, once in an interval, if
  /// it has hardly shrunk since the previous check. It shrinks a little whenever the others wait at the horizon.
  bool check_lag(Range lag, TimePoint now) {
    if (now < check_time_) return false;
    const bool is_consecutive = now < check_time_ + kCheckInterval;
    const Range previous = std::exchange(checked_lag_, lag);
    check_time_ = now + kCheckInterval;
    is_severe_ = is_consecutive && 2 * Range{previous.begin, lag.begin}.size() < Range{previous.end, lag.end}.size();
    if (!is_consecutive || lag.size() >= previous.size() * 7 / 8) return true;
    own_limit_count_ = 0;
    return false;
  }
  /// A check has found that the supplier holds the missing bytes.
  void record_own_limit(TimePoint now) {
    ++own_limit_count_;
    if (is_severe_) limited_end_ = now + kSlownessDuration;
  }
  /// Returns false if another supplier was tried too recently.
  bool try_move(TimePoint now) {
    if (now < move_time_) return false;
    move_time_ = now + compute_backoff(kCheckInterval, kMaxMoveInterval, move_count_++);
    limited_end_ = kInfinitePast;
    return true;
  }

  /// True if the lane advanced less than half as far as the others between the latest two checks.
  bool is_severe() const { return is_severe_; }
  /// True if the member's own path must be too slow. A member without children may keep up again, and is still slow.
  bool is_limited(TimePoint now) const { return own_limit_count_ >= kLimitedCheckCount || now < limited_end_; }

 private:
  static constexpr Duration kCheckInterval = 1200ms;
  static constexpr Duration kMaxMoveInterval = 8s;
  static constexpr uint32_t kLimitedCheckCount = 2;

  TimePoint check_time_ = kInfinitePast;
  TimePoint move_time_ = kInfinitePast;
  TimePoint limited_end_ = kInfinitePast;
  Range checked_lag_;
  bool is_severe_ = false;
  uint32_t move_count_ = 0;
  uint32_t own_limit_count_ = 0;
};

}  // namespace treecast
