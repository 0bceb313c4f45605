#pragma once

#include "protocol/rate/rate_controller.h"

namespace treecast {

/// Finds other traffic on the bottleneck: the share of its capacity that is missing from the goodput while it is busy.
class CrossTrafficEstimator {
 public:
  /// Goodput that the link has just carried, busy or not, was not in use by other traffic.
  void record_goodput(Rate average_goodput);
  void record_congestion(const RateSample& sample);
  /// Returns the rate that leaves other traffic room to grow, or nullopt if there is none. The arguments are the
  /// goodputs of the current congestion episode and the one before it.
  std::optional<Rate> compute_yielding_rate(Rate goodput, Rate previous_goodput) const;

 private:
  Rate busy_goodput_;
  Rate link_capacity_;
  Duration busy_time_{};
};

}  // namespace treecast
