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
/// A member below this share of the reference rate costs only its own time.
constexpr double kMinSustainedShare = 0.7;
/// In a large fleet, some host is always pausing. One member alone never limits the others.
constexpr double kMaxBackloggedShare = 0.002;
/// The change of the average rate per kAveragePeriod. The increase doubles in each period without a backlog.
constexpr double kDecrease = 0.07;
constexpr double kIncrease = 0.05;

}  // namespace

Rate CapacityLimiter::limit_rate(Rate min_rate, Rate max_rate, const std::vector<RateBucket>& backlogged_rates,
                                 TimePoint now) {
  const Duration interval = std::min(now - std::exchange(update_time_, now), kAveragePeriod);
  const auto first =
      std::ranges::lower_bound(backlogged_rates, reference_rate_ * kMinSustainedShare, {}, &RateBucket::rate);
  double backlogged_count = 0;
  for (const RateBucket& bucket : std::span(first, backlogged_rates.end())) backlogged_count += bucket.member_count;
  const bool is_backlogged = backlogged_count > std::max(1.0, kMaxBackloggedShare * member_count_);
  if (is_backlogged) limiting_bucket_ = *first;
  relieved_time_ = is_backlogged ? 0s : relieved_time_ + interval;
  const double doubling_count = std::min(to_seconds(relieved_time_) / to_seconds(kAveragePeriod), 10.0);
  const double gain = is_backlogged ? 1 - kDecrease : 1 + kIncrease * std::exp2(doubling_count);
  const Rate rate = limiting_bucket_ ? std::min(max_rate, std::max(average_rate_ * gain, min_rate)) : max_rate;
  average_rate_ = std::max(update_average(average_rate_, rate, interval, kAveragePeriod), rate * kMinAverageShare);
  // A reference that followed this limit down would admit ever slower members.
  if (rate == max_rate) reference_rate_ = update_average(reference_rate_, rate, interval, kAveragePeriod);
  reference_rate_ = std::max(reference_rate_, average_rate_);
  return rate;
}

}  // namespace treecast
