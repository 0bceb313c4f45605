#include "protocol/rate/cross_traffic_estimator.h"

#include <utility>

namespace treecast {
namespace {

constexpr Duration kSustainedGoodputPeriod = 500ms;
constexpr Duration kNoisePeriod = 500ms;
constexpr Duration kBusyGoodputPeriod = 800ms;
/// Goodput further above the sender's rate comes from parents, whose paths may bypass the bottleneck.
constexpr double kMaxSenderRateRatio = 1.05;
/// A missing rate counts only above this share of the capacity, and this multiple of its expected error.
constexpr double kCapacityTolerance = 0.01;
constexpr double kErrorTolerance = 3;
/// A TCP flow cannot grow behind this transfer's queue, so it is left a multiple of its present share.
constexpr double kYieldFactor = 6;
/// A larger missing share is a slower link, or traffic that needs no help.
constexpr double kMaxYieldedShare = 0.4;
/// Traffic that stays below this share for kYieldTimeout has a fixed rate, or is an overestimate of the capacity.
constexpr double kMinElasticShare = 0.15;
constexpr Duration kYieldTimeout = 5s;

}  // namespace

CrossTrafficEstimator::CrossTrafficEstimator() : unused_yield_(kYieldTimeout, /*leak_divisor=*/1) {}

void CrossTrafficEstimator::BusyGoodput::add_sample(const RateSample& sample) {
  mean = update_average(mean, sample.goodput, sample.interval, duration);
  duration = std::min(duration + sample.interval, kBusyGoodputPeriod);
}

void CrossTrafficEstimator::record_goodput(const RateSample& sample, Rate average_goodput) {
  goodput_change_ = std::max(sample.goodput, previous_goodput_) - std::min(sample.goodput, previous_goodput_);
  goodput_noise_ = update_average(goodput_noise_, goodput_change_, sample.interval, kNoisePeriod);
  previous_goodput_ = sample.goodput;

  // In an average of the average, a stall and the burst after it cancel.
  sustained_goodput_ = update_average(sustained_goodput_, average_goodput, sample.interval, kSustainedGoodputPeriod);
  // other_share_ is measured after this transfer has displaced other traffic, which may grow between the episodes.
  const bool has_other_traffic_grown =
      sample.signals.has_queue() && sample.goodput < link_capacity_ * (1 - kMinElasticShare);
  unused_yield_.update(yielding_rate_ && other_share_ < kMinElasticShare && !has_other_traffic_grown, sample.interval);
  if (unused_yield_.get_duration() >= kYieldTimeout) link_capacity_ = {};
  link_capacity_ = std::max(link_capacity_, std::min(sustained_goodput_, sample.sender_rate * kMaxSenderRateRatio));
  // Goodput that the link has just carried, busy or not, was not in use by other traffic.
  all_episodes_.mean = std::max(all_episodes_.mean, std::min(average_goodput, link_capacity_));
}

void CrossTrafficEstimator::record_congestion(const RateSample& sample, bool starts_episode) {
  if (starts_episode && episode_.duration > 0s) previous_episode_goodput_ = std::exchange(episode_, {}).mean;
  yielding_rate_.reset();
  if (!sample.signals.has_queue()) return;
  all_episodes_.add_sample(sample);
  episode_.add_sample(sample);
  // A head's goodput per child varies with its children, so it does not show other traffic.
  if (!sample.is_from_group && !sample.signals.is_queue_at_sender) return;

  // Scheduling moves bytes between adjacent samples, so only the ends of an episode add to the error of its mean.
  const Rate error =
      std::max(goodput_noise_, goodput_change_) * (to_seconds(sample.interval) / to_seconds(episode_.duration));
  const Rate missing_rate = link_capacity_ - std::max(all_episodes_.mean, episode_.mean);
  if (missing_rate <= std::max(link_capacity_ * kCapacityTolerance, error * kErrorTolerance) ||
      std::min(episode_.mean, previous_episode_goodput_) <= link_capacity_ * (1 - kMaxYieldedShare)) {
    return;
  }
  other_share_ = 1 - episode_.mean / link_capacity_;
  yielding_rate_ = link_capacity_ * (1 - std::min(kYieldFactor * other_share_, kMaxYieldedShare));
}

}  // namespace treecast
