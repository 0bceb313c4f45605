#include "protocol/rate/rate_estimator.h"

#include <cmath>

namespace treecast {
namespace {

constexpr Duration kAveragePeriod = 80ms;
/// Of the sustained rate and the random loss, and the time over which a queue is drained. It exceeds the feedback delay
/// of a deep tree, for stability.
constexpr Duration kLongPeriod = 600ms;
/// A rate that exceeds its average by this factor is still multiplying.
constexpr double kRampFactor = 1.5;

constexpr Duration kPushDelayTarget = 1ms;
constexpr Duration kStreamDelayTarget = 15ms;
/// A push's episode lasts until the queue is nearly empty, as far as jitter lets that be seen.
constexpr Duration kMaxHysteresis = 2ms;
constexpr double kMaxDrainShare = 0.25;
/// Added over an episode's first second, because a queue that lasts is being refilled by other traffic.
constexpr double kYieldShare = 0.15;

constexpr double kMinHeadroom = 0.005;
constexpr double kMaxHeadroom = 1.5;
constexpr Duration kHeadroomDoublingTime = 120ms;
constexpr Duration kHeadroomHalvingTime = 25ms;

/// Assumed until it is measured, so that a lossy path starts as fast as a clean one.
constexpr double kInitialRandomLoss = 0.05;
constexpr double kMaxRandomLoss = 0.5;
constexpr double kLossMargin = 0.01;
constexpr double kMaxExcessGapCount = 6;

/// A queue is certainly the path's own if less than this share of the sent rate passes, or if it is this long.
constexpr double kOverloadShare = 0.85;
constexpr Duration kOverloadDelay = 250ms;
/// Any other queue takes a path to no less than this share of its peak, so that a loss-based flow cannot starve it.
constexpr double kMinPeakShare = 0.5;
constexpr double kPeakGrowthPerSecond = 0.03;
/// An overload lowers the peak gradually, because a pause of the host looks like a short one.
constexpr Duration kPeakDecayPeriod = 1s;

}  // namespace

RateEstimator::RateEstimator(TrafficClass traffic_class, double share)
    : traffic_class_(traffic_class),
      share_(share),
      estimate_{kInitialRate * share},
      headroom_(kMaxHeadroom),
      random_loss_(kInitialRandomLoss),
      max_random_loss_(kInitialRandomLoss),
      low_loss_rate_(estimate_.rate) {}

void RateEstimator::add_sample(const PathSample& sample, uint32_t packet_size) {
  update_averages(sample);
  const bool is_lossy = detect_excess_loss(sample, packet_size);
  const Duration delay_target = compute_delay_target(sample, packet_size);
  const bool is_draining = congested_time_ > 0s && traffic_class_ == TrafficClass::kPush;
  const Duration hysteresis = is_draining ? std::min(delay_target * 3 / 4, kMaxHysteresis) : 0s;
  const bool has_queue = sample.queueing_delay > delay_target - hysteresis;
  const bool should_yield = update_peak(sample, has_queue, is_lossy);
  is_delay_persistent_ = has_queue && !should_yield;

  if (is_lossy || (has_queue && should_yield)) {
    decrease_rate(sample, delay_target, is_lossy ? RateLimitCause::kLoss : RateLimitCause::kQueueing);
  } else {
    increase_rate(sample.arrival_interval);
  }
  update_random_loss(sample.arrival_interval, has_queue);
  overload_.update(get_passed_rate() < sent_rate_ * kOverloadShare, sample.arrival_interval);
}

void RateEstimator::update_averages(const PathSample& sample) {
  const Duration interval = sample.arrival_interval;
  const Rate delivered_rate = Rate::from_bytes(sample.received_size, interval);
  const double loss = 1 - static_cast<double>(sample.received_size) / static_cast<double>(sample.sent_size);
  const Duration period =
      delivered_rate > delivered_rate_ * kRampFactor ? 0s : std::min(averaged_time_, kAveragePeriod);
  sent_rate_ = update_average(sent_rate_, Rate::from_bytes(sample.sent_size, sample.send_interval), interval, period);
  delivered_rate_ = update_average(delivered_rate_, delivered_rate, interval, period);
  loss_ = update_average(loss_, loss, interval, period);
  averaged_time_ = period + interval;
}

// Page's cumulative sum test, which needs as many losses at a low rate as at a high one.
bool RateEstimator::detect_excess_loss(const PathSample& sample, uint32_t packet_size) {
  const double expected_size = static_cast<double>(sample.sent_size) *
                               (1 - random_loss_ - std::min(random_loss_, kInitialRandomLoss) / 2 - kLossMargin);
  const double gap_count = (expected_size - static_cast<double>(sample.received_size)) /
                           static_cast<double>(std::max<uint64_t>(sample.gap_size, packet_size));
  const double threshold = kMaxExcessGapCount * std::max(random_loss_ / kInitialRandomLoss, 1.0);
  excess_gap_count_ = std::clamp(excess_gap_count_ + gap_count, 0.0, threshold);
  return excess_gap_count_ == threshold;
}

void RateEstimator::update_random_loss(Duration interval, bool has_queue) {
  const bool has_loss_ended = loss_ < random_loss_ / 4;
  if (loss_ < kInitialRandomLoss) low_loss_rate_ = sent_rate_;
  max_random_loss_ = std::max(max_random_loss_, random_loss_);
  if (!has_loss_ended && (has_queue || sent_rate_ >= episode_rate_)) return;
  random_loss_ = update_average(random_loss_, loss_, interval, kLongPeriod);
  // Paths that share a policer each see a loss that hardly depends on their own rate, and would tolerate ever more.
  // A high loss therefore counts as random only if it remains at half the rate.
  if (has_loss_ended || sent_rate_ < std::max(low_loss_rate_ * 0.5, kLowestRate * (2 * share_)))
    max_random_loss_ = std::clamp(random_loss_ * 1.25, kInitialRandomLoss, kMaxRandomLoss);
  random_loss_ = std::min(random_loss_, max_random_loss_);
}

Duration RateEstimator::compute_delay_target(const PathSample& sample, uint32_t packet_size) const {
  // On a slow link, a full packet takes visibly longer than the small ones that set the base delay.
  const Duration packet_time = std::max(delivered_rate_ * (1 / share_), kLowestRate).get_transmission_time(packet_size);
  // Where a delayed packet holds up the following ones, consecutive delays differ little, but none is near the base.
  const Duration noise = std::max(sample.jitter, sample.delay_variation - kBatchTime / 2);
  return (traffic_class_ == TrafficClass::kPush ? kPushDelayTarget : kStreamDelayTarget) + 2 * (noise + packet_time);
}

bool RateEstimator::update_peak(const PathSample& sample, bool has_queue, bool is_lossy) {
  const Rate passed_rate = get_passed_rate();
  sustained_rate_ = update_average(sustained_rate_, passed_rate, sample.arrival_interval, kLongPeriod);
  const bool is_overloaded = passed_rate < sent_rate_ * kOverloadShare || sample.queueing_delay > kOverloadDelay;
  const bool has_ramp_ended = peak_rate_.is_zero() && passed_rate < sustained_rate_ * kRampFactor;
  if (has_queue && is_overloaded && !is_lossy && !peak_rate_.is_zero()) {
    const Duration interval = std::min(sample.arrival_interval, sample.send_interval);
    peak_rate_ = sustained_rate_ = update_average(peak_rate_, passed_rate, interval, kPeakDecayPeriod);
    return true;
  }
  // A loss-based flow overflows the queue again and again. Each time would halve a share that has already yielded.
  if (has_queue ? is_overloaded || has_ramp_ended || (is_lossy && peak_rate_.is_zero()) : is_lossy)
    peak_rate_ = sustained_rate_ = passed_rate;
  if (peak_rate_.is_zero()) return false;

  peak_rate_ = std::max(peak_rate_, sustained_rate_);
  // Behind other traffic's queue, the peak may be far below the capacity. It rises until an overload corrects it.
  if (has_queue && passed_rate < peak_rate_ * std::sqrt(kMinPeakShare)) {
    peak_rate_ =
        std::min(peak_rate_ * (1 + kPeakGrowthPerSecond * to_seconds(sample.arrival_interval)), kUnlimitedRate);
  }
  return passed_rate > peak_rate_ * kMinPeakShare;
}

void RateEstimator::decrease_rate(const PathSample& sample, Duration delay_target, RateLimitCause cause) {
  if (congested_time_ == 0s) episode_rate_ = get_passed_rate();
  congested_time_ += sample.arrival_interval;
  const Duration excess_delay = std::max<Duration>(sample.queueing_delay - delay_target / 2, 0s);
  double drain_share = to_seconds(excess_delay) / to_seconds(kLongPeriod) + kMinHeadroom +
                       kYieldShare * std::pow(std::min(to_seconds(congested_time_), 1.0), 2);
  // Going well below the passed rate tests whether the tolerated loss is random.
  if (cause == RateLimitCause::kLoss) drain_share += get_tolerated_loss() / 2 + 2 * kLossMargin;
  const Rate rate = get_passed_rate() * (1 - std::min(drain_share, kMaxDrainShare));
  estimate_ = {std::max(rate, kLowestRate * share_), cause};
  const Duration interval = std::min(sample.arrival_interval, kHeadroomDoublingTime);
  headroom_ = std::max(headroom_ / std::exp2(to_seconds(interval) / to_seconds(kHeadroomHalvingTime)), kMinHeadroom);
}

void RateEstimator::increase_rate(Duration interval) {
  congested_time_ = {};
  const Rate rate = std::min(sent_rate_, get_passed_rate()) * (1 + headroom_);
  estimate_.rate = std::min(std::max(rate, estimate_.rate), kUnlimitedRate);
  headroom_ *= std::exp2(std::min(to_seconds(interval) / to_seconds(kHeadroomDoublingTime), 1.0));
  if (headroom_ < kMaxHeadroom) return;
  headroom_ = kMaxHeadroom;
  estimate_.cause = RateLimitCause::kProbing;
}

}  // namespace treecast
