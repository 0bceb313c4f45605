#include <cmath>
#include <utility>

#include "protocol/rate/congestion_detector.h"
#include "protocol/rate/cross_traffic_estimator.h"

namespace treecast {
namespace {

constexpr Duration kRecentGoodputPeriod = 100ms;
constexpr Duration kAverageGoodputPeriod = 500ms;
/// One congested sample is usually a stall of this process or of the source.
constexpr uint32_t kMinCongestedSampleCount = 2;

/// A stream tolerates a longer queue than a dataset, so a dataset yields to it.
constexpr Duration kDatasetDelayTarget = 2ms;
constexpr Duration kStreamDelayTarget = 60ms;
constexpr double kMaxShortfall = 10;

/// An episode whose goodput differs from the capacity by more than this share starts a new average.
constexpr double kNewCapacityThreshold = 0.1;
/// The time over which a queue is drained. It exceeds the feedback delay of a deep tree, for stability.
constexpr Duration kDrainPeriod = 800ms;
constexpr double kMinDrainGain = 0.7;
constexpr double kMaxQueueingGain = 0.99;
constexpr double kMaxLossGain = 0.95;
/// Shares of the peak goodput: up to which kProgressRate holds, and below which moderate delay has no effect.
constexpr double kMaxProgressShare = 0.4;
constexpr double kMinQueueingShare = 0.125;

/// The estimate grows to at most these multiples of the goodput, before and after the first congestion episode.
constexpr double kStartGain = 3;
constexpr double kMaxProbeGain = 1.6;
/// What a larger excess loses within one feedback delay would fill the receive window.
constexpr Rate kMaxProbeExcess = Rate::from_mbit(3000);
/// Goodput above this multiple of the capacity shows that the bottleneck has grown.
constexpr double kSurplusThreshold = 1.05;
constexpr double kDatasetGrowthPerSecond = 0.03;
/// Multiplies the square of the seconds since the last episode.
constexpr double kGrowthAcceleration = 0.15;
constexpr Duration kMaxAccelerationTime = 5s;
constexpr Duration kCauseLifetime = 2s;
/// Jitter causes false episodes, which faster growth compensates.
constexpr Duration kHarmlessJitter = 2700us;
constexpr double kGrowthPerJitterSecond = 30;
constexpr double kMaxJitterGrowth = 0.3;

/// The congested time over which a higher goodput is forgotten.
constexpr Duration kRecoveryMemory = 3s;
constexpr double kRecoveredShare = 0.97;
constexpr double kMinRecoveryGrowth = 2;
constexpr double kMaxRecoveryGrowth = 10;

/// While a path is congested, the goodput is its capacity, and the estimate is slightly less, to drain the queue.
/// Otherwise the estimate grows: quickly up to the goodput before a short disturbance, slowly near the last capacity,
/// and faster the further the goodput exceeds it.
/// The estimate is an absolute rate, so delayed or repeated feedback does not compound.
class DeliveryRateController final : public RateController {
 public:
  explicit DeliveryRateController(TransferKind kind)
      : is_stream_(kind == TransferKind::kStream), detector_(is_stream_) {}

  RateEstimate update(const RateSample& sample) override {
    average_goodput_ = update_average(average_goodput_, sample.goodput, sample.interval, kAverageGoodputPeriod);
    peak_goodput_ = std::max(peak_goodput_, average_goodput_);
    cross_traffic_.record_goodput(sample, average_goodput_);
    const std::optional<RateLimitCause> congestion = detector_.detect_congestion(sample, get_base_delay_target());
    congested_sample_count_ = congestion ? congested_sample_count_ + 1 : 0;
    if (!congestion) {
      increase_rate(sample);
    } else if (congested_sample_count_ >= kMinCongestedSampleCount) {
      measure_capacity(sample);
      decrease_rate(sample, *congestion);
    }
    recent_goodput_ = update_average(recent_goodput_, sample.goodput, sample.interval, kRecentGoodputPeriod);
    // One high sample can be the socket buffer's contents after a stall.
    const Rate proven_goodput = std::min(get_steady_goodput(sample), std::exchange(previous_goodput_, sample.goodput));
    recovery_target_ = std::max(recovery_target_, proven_goodput);
    estimate_.rate = std::clamp(estimate_.rate, kLowestRate, kUnlimitedRate);
    estimate_.random_loss = detector_.get_random_loss();
    return estimate_;
  }

 private:
  bool is_starting() const { return capacity_.is_zero(); }
  bool is_yielding() const { return cross_traffic_.get_yielding_rate().has_value(); }
  Rate get_steady_goodput(const RateSample& sample) const {
    return is_starting() ? sample.goodput : std::min(sample.goodput, recent_goodput_);
  }

  /// The target rises as the goodput falls below its peak, so that a loss-based TCP flow that keeps the queue full
  /// takes a share of the link and not all of it.
  Duration get_base_delay_target() const {
    // On a slow link, one batch is a queue by itself.
    const Duration batch_time = std::max(capacity_, kInitialRate * 0.5).get_transmission_time(kMaxPacketSize);
    const Duration base = is_stream_ ? kStreamDelayTarget : std::max(kDatasetDelayTarget, batch_time * 3 / 8);
    const double shortfall = is_starting() ? 1 : std::clamp(peak_goodput_ / capacity_, 1.0, kMaxShortfall);
    return std::min(from_seconds(to_seconds(base) * std::pow(shortfall, 3)), kMaxDelayTarget);
  }
  Duration get_drained_delay() const { return detector_.get_delay_target(get_base_delay_target()) / 2; }

  void measure_capacity(const RateSample& sample) {
    const bool starts_episode = congested_sample_count_ == kMinCongestedSampleCount;
    if (starts_episode) {
      if (is_starting()) {
        capacity_ = sample.goodput;
      } else if (std::abs(sample.goodput / capacity_ - 1) > kNewCapacityThreshold) {
        capacity_ = recent_goodput_;
      }
    }
    // Without a queue, the goodput may be low because little was sent. Only the lost bytes then exceeded the capacity.
    const Rate lost_rate = Rate::from_bytes(sample.signals.lost_byte_count, sample.interval);
    const Rate min_capacity = sample.signals.has_queue() ? Rate{} : capacity_ - lost_rate;
    capacity_ =
        std::max(update_average(capacity_, sample.goodput, sample.interval, kRecentGoodputPeriod), min_capacity);
    recovery_target_ = update_average(recovery_target_, capacity_, sample.interval, kRecoveryMemory);
    cross_traffic_.record_congestion(sample, starts_episode);
  }

  void decrease_rate(const RateSample& sample, RateLimitCause cause) {
    const Duration delay = sample.signals.queueing_delay;
    if (cause == RateLimitCause::kLoss) detector_.record_overflow(delay);
    const Duration excess_delay = delay - get_drained_delay();
    const double gain = std::clamp(1 - to_seconds(excess_delay) / to_seconds(kDrainPeriod), kMinDrainGain,
                                   cause == RateLimitCause::kLoss ? kMaxLossGain : kMaxQueueingGain);
    estimate_ = {capacity_ * gain, cause};

    estimate_.rate = std::min(estimate_.rate, cross_traffic_.get_yielding_rate().value_or(kUnlimitedRate));
    estimate_.rate = std::max(estimate_.rate, std::min(kProgressRate, peak_goodput_ * kMaxProgressShare));
    // Moderate delay that persists at a fraction of the peak rate has another cause, which a lower rate cannot remove.
    if (cause == RateLimitCause::kQueueing && delay < 3 * kMaxDelayTarget) {
      estimate_.rate = std::max(estimate_.rate, peak_goodput_ * kMinQueueingShare);
    }
    uncongested_time_ = {};
  }

  void increase_rate(const RateSample& sample) {
    uncongested_time_ += sample.interval;
    if (uncongested_time_ > kCauseLifetime) estimate_.cause = RateLimitCause::kProbing;
    const Rate goodput = get_steady_goodput(sample);
    const Rate surplus = goodput - capacity_ * kSurplusThreshold;
    const Rate by_goodput = surplus.is_zero() ? Rate{} : goodput + surplus * (kStartGain - 1);
    const bool is_drained = !is_yielding() && sample.signals.queueing_delay < get_base_delay_target() / 2;
    const Rate increased = std::max({grow_with_time(sample), by_goodput, is_drained ? capacity_ : Rate{}});
    const Rate limit = std::min(goodput * (is_starting() ? kStartGain : kMaxProbeGain), goodput + kMaxProbeExcess);
    estimate_.rate = std::max(estimate_.rate, std::min(increased, limit));
  }

  Rate grow_with_time(const RateSample& sample) const {
    const auto apply_growth = [&](double growth_per_second) {
      return estimate_.rate * (1 + growth_per_second * to_seconds(sample.interval));
    };
    // A standing queue shows that the disturbance goes on. Group data that overflowed it would be lost to every member.
    const bool has_group_queue = sample.is_from_group && sample.signals.queueing_delay >= get_drained_delay();
    if (!is_yielding() && !has_group_queue && estimate_.rate < recovery_target_ * kRecoveredShare) {
      const double missing_share = 1 - estimate_.rate / recovery_target_;
      return std::min(apply_growth(std::max(kMaxRecoveryGrowth * missing_share, kMinRecoveryGrowth)), recovery_target_);
    }
    const double seconds = to_seconds(std::min(uncongested_time_, kMaxAccelerationTime));
    const double jitter_growth = kGrowthPerJitterSecond * to_seconds(detector_.get_jitter() - kHarmlessJitter);
    return apply_growth((is_stream_ ? kStreamGrowthPerSecond : kDatasetGrowthPerSecond) +
                        std::clamp(jitter_growth, 0.0, kMaxJitterGrowth) + kGrowthAcceleration * seconds * seconds);
  }

  const bool is_stream_;
  CongestionDetector detector_;
  CrossTrafficEstimator cross_traffic_;
  RateEstimate estimate_;
  Rate capacity_;         ///< The goodput during the latest congestion episode; zero before the first.
  Rate recovery_target_;  ///< The highest goodput that lasting congestion has not yet refuted.
  Rate previous_goodput_;
  Rate recent_goodput_;
  Rate average_goodput_;
  Rate peak_goodput_;
  uint32_t congested_sample_count_ = 0;
  Duration uncongested_time_{};
};

}  // namespace

std::unique_ptr<RateController> create_delivery_rate_controller(TransferKind kind) {
  return std::make_unique<DeliveryRateController>(kind);
}

}  // namespace treecast
