#pragma once

#include <algorithm>

#include "base/time.h"

namespace treecast {

/// Keeps the cost of a poll independent of the number of dormant items, such as stored datasets. A poll visits the
/// active items, and all items only in a sweep. A sweep follows every event, but the more items, the later.
class SweepTimer {
 public:
  /// Returns true if this poll is a sweep over `item_count` items.
  bool start_poll(size_t item_count, TimePoint now) {
    is_sweeping_ = now >= next_sweep_time_;
    if (!is_sweeping_) return false;
    interval_ = std::min<Duration>(kMaxInterval, static_cast<int64_t>(item_count / kItemsPerStep) * kIntervalStep);
    next_sweep_time_ = now + interval_;
    return true;
  }
  /// When the next poll must come, apart from the deadlines of the items that this one has visited.
  TimePoint get_deadline() const { return is_sweeping_ ? kInfiniteFuture : next_sweep_time_; }
  /// Whether the polls before the next sweep must visit an idle item that has `deadline`, and was last used at
  /// `use_time`.
  bool must_stay_active(TimePoint deadline, TimePoint use_time = kInfinitePast) const {
    return interval_ == 0s || deadline < next_sweep_time_ || use_time + 2 * interval_ > next_sweep_time_;
  }

 private:
  /// With fewer items, every poll is a sweep, which costs less than the additional wake-up for a later one.
  static constexpr size_t kItemsPerStep = 16;
  static constexpr Duration kIntervalStep = 16ms;
  static constexpr Duration kMaxInterval = 1s;

  bool is_sweeping_ = false;
  Duration interval_{};
  TimePoint next_sweep_time_ = kInfinitePast;
};

}  // namespace treecast
