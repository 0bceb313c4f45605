#pragma once

#include <cmath>

#include "protocol/receiver/progress_monitor.h"

namespace treecast {

/// The rate that a member's CPU and disk allow the group. A path's estimate cannot tell, because it follows the
/// kernel's arrival times. As in RateEstimator, the limit is a measured rate plus a headroom, which congestion resets
/// and which then doubles steadily.
///
/// Storage works in batches and stalls briefly, so a host that is half idle has a backlog too. The sender follows a low
/// quantile of the reports, so such a host must never ask for less than it is sent.
class HostCapacity {
 public:
  /// `sample` is the latest that `progress` has taken.
  void update(const ProgressMonitor& progress, const ProgressSample& sample) {
    const Rate rate = progress.get_progress_rate();
    const uint64_t max_size =
        std::min(std::max(progress.get_peak_goodput().get_byte_count(kMaxBacklog), kMiB), sample.window_size / 3);
    if (progress.get_backlog_size() > max_size) {
      const double excess = static_cast<double>(progress.get_backlog_size()) / static_cast<double>(max_size) - 1;
      limit_ = {std::max(rate * (1 - kMaxDrainShare * std::min(excess, 1.0)), kProgressRate),
                progress.get_backlog_limit().cause};
      headroom_ = kMinHeadroom;
      return;
    }
    limit_.rate = std::max(limit_.rate, sample.sender_rate * (1 + headroom_));
    headroom_ *= std::exp2(std::min(to_seconds(sample.interval) / to_seconds(kDoublingTime), 1.0));
    if (headroom_ < kMaxHeadroom) return;
    headroom_ = kMaxHeadroom;
    limit_ = {std::max(limit_.rate, kInitialLimit), RateLimitCause::kProbing};
  }

  const RateEstimate& get_limit() const { return limit_; }

 private:
  static constexpr Duration kMaxBacklog = 500ms;
  static constexpr double kMaxDrainShare = 0.1;
  static constexpr double kMinHeadroom = 0.03;
  /// An overloaded host is late to correct its report, and its buffers must absorb the excess meanwhile.
  static constexpr double kMaxHeadroom = 0.4;
  static constexpr Duration kDoublingTime = 400ms;
  /// Any host handles this rate, or buffers the excess.
  static constexpr Rate kInitialLimit = Rate::from_mbit(400);

  RateEstimate limit_{kInitialLimit};
  double headroom_ = kMaxHeadroom;
};

}  // namespace treecast
