#pragma once

#include "wire/summary.h"

namespace treecast {

/// Holds the sender at the rate that a slightly slower minority sustains over seconds. A byte that such a member misses
/// costs twice as much by back-fill, so outrunning it delays the verdict. Hosts pause independently and often, so their
/// reports only decide whether the sender's average rate falls or rises.
class CapacityLimiter {
 public:
  explicit CapacityLimiter(uint32_t member_count) : member_count_(member_count) {}

  /// Returns a rate from `min_rate` to `max_rate`; `max_rate` takes precedence. See SubtreeStatistics for
  /// `backlogged_rates`.
  Rate limit_rate(Rate min_rate, Rate max_rate, const std::vector<RateBucket>& backlogged_rates, TimePoint now);
  /// The slowest of the members that last lowered the rate.
  const std::optional<RateBucket>& get_limiting_bucket() const { return limiting_bucket_; }

 private:
  uint32_t member_count_;
  TimePoint update_time_;
  Rate average_rate_;
  Rate reference_rate_;          ///< The average over the times at which this limit did not apply.
  Duration relieved_time_ = 1h;  ///< Since the latest backlog.
  std::optional<RateBucket> limiting_bucket_;
};

}  // namespace treecast
