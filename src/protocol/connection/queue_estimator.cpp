#include "protocol/connection/queue_estimator.h"

namespace treecast {
namespace {

/// A longer route looks like a queue for up to twice this time.
constexpr Duration kBasePeriod = 30s;
constexpr uint32_t kMinSampleCount = 4;

}  // namespace

void QueueEstimator::add_sample(const DelaySample& sample, Duration smoothed_round_trip, TimePoint now) {
  base_round_trip_.add_sample(sample.round_trip, kBasePeriod, kMinSampleCount, now);
  const Duration both_queues = sample.round_trip - get_base_round_trip();
  const auto increase_us = static_cast<int32_t>(sample.one_way_us - base_one_way_us_.value_or(sample.one_way_us));
  const Duration delay = base_one_way_us_ ? std::clamp<Duration>(increase_us * 1us, 0ns, both_queues) : both_queues;
  base_one_way_us_ = sample.one_way_us - delay / 1us;
  peak_delay_ = std::max(peak_delay_, delay);
  queue_delay_.add_sample(delay, smoothed_round_trip / 4, kMinSampleCount, now);
}

void QueueEstimator::MinimumFilter::add_sample(Duration sample, Duration period, uint32_t min_count, TimePoint now) {
  if (count_ == 0 || (count_ >= min_count && now - start_time_ >= period)) {
    previous_ = count_ == 0 ? sample : current_;
    current_ = sample;
    start_time_ = now;
    count_ = 0;
  }
  current_ = std::min(current_, sample);
  ++count_;
}

}  // namespace treecast
