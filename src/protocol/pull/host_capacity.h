#pragma once

#include "protocol/rate/rate_estimator.h"

namespace treecast {

/// Bounds the rate that a member asks of the group by the rate that its CPU and disk have handled. A path's estimate
/// cannot: it follows the kernel's arrival times, and an overloaded host is late to correct its report.
class HostCapacity {
 public:
  /// `arrival_rate` is that of `interval`. See ProgressMonitor for `backlog_limit`.
  void add_sample(Rate arrival_rate, Rate sender_rate, const RateEstimate& backlog_limit, Duration interval) {
    overload_.update(backlog_limit.rate < sender_rate, interval);
    limit_ = overload_.get_duration() >= kMinOverloadTime
                 ? update_average(limit_, backlog_limit.rate, interval, kDecayPeriod)
                 : std::max(limit_, std::min(arrival_rate, sender_rate) * kHeadroom);
  }

  RateEstimate apply_limit(const RateEstimate& backlog_limit) const {
    return backlog_limit.rate <= limit_ ? backlog_limit : RateEstimate{limit_};
  }

 private:
  /// Storage works in batches, so a shorter backlog shows no limit.
  static constexpr Duration kMinOverloadTime = 200ms;
  /// After a stall of its storage, a member returns to its earlier rate at once.
  static constexpr Duration kDecayPeriod = 2s;
  /// A member's buffers absorb this excess for the time that its report takes.
  static constexpr double kHeadroom = 1.5;
  /// Any host handles this rate, or buffers the excess.
  static constexpr Rate kInitialLimit = Rate::from_mbit(400);

  Rate limit_ = kInitialLimit;
  LeakyTimer overload_{kMinOverloadTime, /*leak_divisor=*/1};
};

}  // namespace treecast
