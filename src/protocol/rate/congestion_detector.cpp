#include "protocol/rate/congestion_detector.h"

#include <utility>

namespace treecast {
namespace {

constexpr Duration kJitterPeriod = 500ms;
/// One sample raises the jitter as if it were at most this factor plus kMinJitterStep above it.
constexpr double kMaxJitterFactor = 3;
constexpr Duration kMinJitterStep = 2ms;
constexpr int kJitterWeight = 4;
constexpr int kMinQueueToJitterRatio = 40;
/// Jitter empties the queue now and then. A queue that stays above the base target this long has another cause.
constexpr Duration kStandingQueueTime = 150ms;

constexpr Duration kRandomLossPeriod = 1s;
/// Loss without queueing counts as random up to this fraction.
constexpr double kRandomLossLimit = 0.06;
constexpr double kQueueLossMargin = 0.005;
/// Heavier loss that lasts this long without a queue, although the rate was reduced, comes from a faulty link.
constexpr Duration kFaultyLinkTime = 1s;
constexpr double kFaultyLinkLossMargin = 0.02;
constexpr double kMaxFaultyLinkLoss = 0.5;

}  // namespace

CongestionDetector::CongestionDetector(bool is_stream)
    : is_stream_(is_stream), heavy_loss_(2 * kFaultyLinkTime, /*leak_divisor=*/1) {}

std::optional<RateLimitCause> CongestionDetector::detect_congestion(const RateSample& sample, Duration base_target) {
  measure_jitter(sample);
  measure_random_loss(sample);
  const PathSignals& signals = sample.signals;
  if (signals.loss > get_loss_limit(signals)) return RateLimitCause::kLoss;
  const bool is_above_base = signals.queueing_delay > std::min(base_target + get_jitter(), kMaxDelayTarget);
  standing_queue_time_ = is_above_base ? standing_queue_time_ + sample.interval : 0s;
  if (signals.queueing_delay > get_delay_target(base_target) || standing_queue_time_ > kStandingQueueTime) {
    return RateLimitCause::kQueueing;
  }
  return std::nullopt;
}

void CongestionDetector::record_overflow(Duration queueing_delay) {
  jitter_seconds_ = std::min(jitter_seconds_, to_seconds(queueing_delay) / kMinQueueToJitterRatio);
}

Duration CongestionDetector::get_delay_target(Duration base_target) const {
  return std::min(base_target + kJitterWeight * get_jitter(), kMaxDelayTarget);
}

// Jitter is the second difference of the delay, so that a queue that fills or drains steadily does not count.
void CongestionDetector::measure_jitter(const RateSample& sample) {
  const Duration delay = sample.signals.queueing_delay;
  const Duration change = delay - std::exchange(previous_delay_, delay);
  const double deviation = to_seconds(std::chrono::abs(change - std::exchange(previous_delay_change_, change)));
  const double max_deviation = kMaxJitterFactor * jitter_seconds_ + to_seconds(kMinJitterStep);
  jitter_seconds_ = update_average(jitter_seconds_, std::min(deviation, max_deviation), sample.interval, kJitterPeriod);
}

void CongestionDetector::measure_random_loss(const RateSample& sample) {
  const PathSignals& signals = sample.signals;
  if (signals.has_queue() || signals.sent_byte_count == 0) return;
  const double loss = static_cast<double>(signals.lost_byte_count) / static_cast<double>(signals.sent_byte_count);
  heavy_loss_.update(loss > kRandomLossLimit, sample.interval);
  // An overflow would stay in the average for as long as the queue stands, and would hide the loss in that queue.
  if (signals.loss > kRandomLossLimit && heavy_loss_.get_duration() <= kFaultyLinkTime) return;
  random_loss_ = update_average(random_loss_, loss, sample.interval, random_loss_time_);
  random_loss_time_ = std::min(random_loss_time_ + sample.interval, kRandomLossPeriod);
}

double CongestionDetector::get_loss_limit(const PathSignals& signals) const {
  const double limit = signals.has_queue() && !is_stream_ ? random_loss_ + kQueueLossMargin : kRandomLossLimit;
  if (heavy_loss_.get_duration() <= kFaultyLinkTime) return limit;
  return std::max(limit, std::min(random_loss_ + kFaultyLinkLossMargin, kMaxFaultyLinkLoss));
}

}  // namespace treecast
