#pragma once

#include "base/rate.h"

namespace treecast {

/// Holds the sender at the rate that its busiest hosts sustain over seconds. A byte that such a host misses costs it
/// twice as much by back-fill, so outrunning it delays the verdict. Hosts pause independently and often, so their
/// reports only decide whether the sender's average rate falls or rises.
class CapacityLimiter {
 public:
  /// Returns `rate` or less. `backlogged_share` is the share of the members that ProgressMonitor::is_backlogged().
  Rate limit_rate(Rate rate, double backlogged_share, TimePoint now);

 private:
  TimePoint update_time_;
  Rate average_rate_;
  Duration relieved_time_ = 1h;  ///< Since the latest backlog.
};

}  // namespace treecast
