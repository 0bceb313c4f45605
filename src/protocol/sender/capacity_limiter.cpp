#include "protocol/sender/capacity_limiter.h"

#include <cmath>
#include <utility>

#include "protocol/rate/rate_estimator.h"

namespace treecast {
namespace {

/// Longer than the feedback delay of a deep tree.
constexpr Duration kAveragePeriod = 1s;
/// The average keeps up with a rate that multiplies.
constexpr double kMinAverageShare = 0.6;
/// In a large fleet, some host is always pausing.
constexpr double kMaxBackloggedShare = 0.002;
/// The change of the average rate per kAveragePeriod. The increase doubles in each period without a backlog.
constexpr double kDecrease = 0.07;
constexpr double kIncrease = 0.05;

}  // namespace

Rate CapacityLimiter::limit_rate(Rate rate, double backlogged_share, TimePoint now) {
  const Duration interval = std::min(now - std::exchange(update_time_, now), kAveragePeriod);
  const bool is_backlogged = backlogged_share > kMaxBackloggedShare;
  relieved_time_ = is_backlogged ? 0s : relieved_time_ + interval;
  const double doubling_count = std::min(to_seconds(relieved_time_) / to_seconds(kAveragePeriod), 10.0);
  const double gain = is_backlogged ? 1 - kDecrease : 1 + kIncrease * std::exp2(doubling_count);
  if (!average_rate_.is_zero()) rate = std::min(rate, average_rate_ * gain);
  average_rate_ = std::max(update_average(average_rate_, rate, interval, kAveragePeriod), rate * kMinAverageShare);
  return rate;
}

}  // namespace treecast
