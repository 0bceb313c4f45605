#include "protocol/receiver/backlog_limiter.h"

namespace treecast {
namespace {

/// The share of the service rate that drains a backlog of twice the allowance or more.
constexpr double kMaxDrainShare = 0.2;

/// A shorter backlog comes from a stall or from the overshoot at start-up.
constexpr Duration kMinBottleneckTime = 500ms;
constexpr Duration kMaxUpstreamTime = 2s;
constexpr int kUpstreamTimeDecayDivisor = 8;

constexpr Duration kLiftingTime = 5s;
constexpr double kInitialLiftingGain = 1.05;
constexpr double kDatasetLiftingAcceleration = 0.1;

}  // namespace

Rate compute_drain_rate(uint64_t backlog_size, uint64_t allowance, Rate service_rate) {
  if (backlog_size <= allowance) return kUnlimitedRate;
  const double excess = static_cast<double>(backlog_size - allowance) / static_cast<double>(allowance);
  return std::max(service_rate * (1 - kMaxDrainShare * std::min(excess, 1.0)), kLowestRate);
}

BacklogLimiter::BacklogLimiter(bool is_stream)
    : is_stream_(is_stream), upstream_backlog_(kMaxUpstreamTime, kUpstreamTimeDecayDivisor) {}

Rate BacklogLimiter::update(const Sample& sample, TimePoint now) {
  has_backlog_ = sample.drain_rate != kUnlimitedRate;
  upstream_backlog_.update(has_backlog_ && sample.is_upstream, sample.interval);
  if (has_backlog_) backlog_time_ = now;
  if (has_backlog_ || upstream_backlog_.get_duration() <= kMinBottleneckTime || now - backlog_time_ >= kLiftingTime)
    return sample.drain_rate;
  const double seconds = to_seconds(now - backlog_time_);
  const double growth_per_second = is_stream_ ? kStreamGrowthPerSecond : kDatasetLiftingAcceleration * seconds;
  return std::max(sample.goodput, kLowestRate) * (kInitialLiftingGain + growth_per_second * seconds);
}

}  // namespace treecast
