#include <cmath>
#include <utility>

#include "protocol/rate/rate_controller.h"

namespace treecast {
namespace {

/// Loss without queueing counts as random up to this fraction.
constexpr double kRandomLossLimit = 0.06;
constexpr Duration kEmptyQueueDelay = 1ms;
/// A stream tolerates a longer queue than a dataset, so a dataset yields to it.
constexpr Duration kDatasetDelayTarget = 2ms;
constexpr Duration kStreamDelayTarget = 60ms;
constexpr Duration kMaxDelayTarget = 200ms;
/// The time over which a queue is drained. It exceeds the feedback delay of a deep tree, for stability.
constexpr Duration kDrainPeriod = 800ms;
constexpr double kMaxGain = 3;
constexpr double kShareTolerance = 0.015;
constexpr Duration kSharePeriod = 800ms;
constexpr double kMaxYieldJitter = 0.008;
constexpr double kMaxYieldedShare = 0.35;

/// While a path is congested, the goodput is its capacity, and the estimate is slightly less, to drain the queue.
/// Otherwise the estimate grows: slowly near the last capacity, and faster the further the goodput exceeds it.
/// The estimate is an absolute rate, so delayed or repeated feedback does not compound.
class DeliveryRateController final : public RateController {
 public:
  explicit DeliveryRateController(TransferKind kind) : is_stream_(kind == TransferKind::kStream) {}

  RateEstimate update(const RateSample& sample) override {
    average_goodput_ = update_average(average_goodput_, sample.goodput, sample.interval, 500ms);
    peak_goodput_ = std::max(peak_goodput_, average_goodput_);
    // Goodput that the link has just carried, busy or not, was not in use by other traffic.
    busy_goodput_ = std::max(busy_goodput_, std::min(average_goodput_, link_capacity_));
    measure_jitter(sample);
    const std::optional<RateLimitCause> congestion = detect_congestion(sample);
    // One congested sample is usually a stall of this process or of the source.
    congested_sample_count_ = congestion ? congested_sample_count_ + 1 : 0;
    if (!congestion) {
      increase_rate(sample);
    } else if (congested_sample_count_ >= 2) {
      decrease_rate(sample, *congestion);
    }
    recent_goodput_ = update_average(recent_goodput_, sample.goodput, sample.interval, 100ms);
    estimate_.rate = std::clamp(estimate_.rate, kLowestRate, kUnlimitedRate);
    estimate_.random_loss = random_loss_;
    if (capacity_.is_zero())
      start_goodput_ =
          std::max(start_goodput_, std::min(sample.goodput, std::exchange(previous_goodput_, sample.goodput)));
    return estimate_;
  }

 private:
  /// Jitter is the second difference of the delay, so that a queue that fills or drains steadily does not count.
  void measure_jitter(const RateSample& sample) {
    const double delay = to_seconds(sample.signals.queueing_delay);
    const double change = delay - std::exchange(previous_delay_, delay);
    const double deviation = std::abs(change - std::exchange(previous_delay_change_, change));
    jitter_ = update_average(jitter_, std::min(deviation, 3 * jitter_ + 0.002), sample.interval, 500ms);
  }

  /// The target lies above the jitter of busy hosts. It rises as the goodput falls below its peak, so that a loss-based
  /// TCP flow that keeps the queue full takes a share of the link and not all of it.
  Duration get_delay_target(double jitter_weight = 4) const {
    // On a slow link, one batch is a queue by itself.
    const Duration batch_time = std::max(capacity_, kInitialRate * 0.5).get_transmission_time(kMaxPacketSize);
    const Duration base = is_stream_ ? kStreamDelayTarget : std::max(kDatasetDelayTarget, batch_time * 3 / 8);
    const double shortfall = capacity_.is_zero() ? 1 : std::clamp(peak_goodput_ / capacity_, 1.0, 10.0);
    return std::min(from_seconds(to_seconds(base) * std::pow(shortfall, 3) + jitter_weight * jitter_), kMaxDelayTarget);
  }

  std::optional<RateLimitCause> detect_congestion(const RateSample& sample) {
    const PathSignals& signals = sample.signals;
    const bool has_queue = signals.queueing_delay > kEmptyQueueDelay;
    if (!has_queue && signals.sent_byte_count > 0) {
      const double loss = static_cast<double>(signals.lost_byte_count) / static_cast<double>(signals.sent_byte_count);
      random_loss_ = update_average(random_loss_, loss, sample.interval, random_loss_time_);
      random_loss_time_ = std::min<Duration>(random_loss_time_ + sample.interval, 1s);
      heavy_loss_time_ = std::clamp<Duration>(
          heavy_loss_time_ + (loss > kRandomLossLimit ? sample.interval : -sample.interval), 0s, 2s);
    }
    // Loss that persists without a queue, although the rate was reduced, comes from a faulty link.
    const bool is_link_faulty = heavy_loss_time_ > 1s;
    const double loss_limit = has_queue && !is_stream_ ? random_loss_ + 0.005 : kRandomLossLimit;
    if (signals.loss > std::max(loss_limit, is_link_faulty ? std::min(random_loss_ + 0.02, 0.5) : 0))
      return RateLimitCause::kLoss;
    // Jitter empties the queue now and then; a queue that stays above the plain target does not come from it.
    standing_time_ = signals.queueing_delay > get_delay_target(1) ? standing_time_ + sample.interval : 0s;
    if (signals.queueing_delay > get_delay_target() || standing_time_ > 150ms) return RateLimitCause::kQueueing;
    return std::nullopt;
  }

  void decrease_rate(const RateSample& sample, RateLimitCause cause) {
    if (congested_sample_count_ == 2) {
      previous_capacity_ = capacity_.is_zero() ? start_goodput_ : capacity_;
      const bool is_new_level = std::abs(sample.goodput / std::max(capacity_, kLowestRate) - 1) > 0.1;
      if (is_new_level) capacity_ = capacity_.is_zero() ? sample.goodput : recent_goodput_;
      congested_time_ = {};
    }
    congested_time_ += sample.interval;
    // A queue that overflows is too short to absorb the jitter, which is then the transfer's own oscillation.
    if (cause == RateLimitCause::kLoss) jitter_ = std::min(jitter_, to_seconds(sample.signals.queueing_delay) / 40);
    const Rate lost_rate = Rate::from_bytes(sample.signals.lost_byte_count, sample.interval);
    const Rate min_capacity = sample.signals.queueing_delay > kEmptyQueueDelay ? Rate{} : capacity_ - lost_rate;
    capacity_ = std::max(update_average(capacity_, sample.goodput, sample.interval, 100ms), min_capacity);
    const Duration excess_delay = sample.signals.queueing_delay - get_delay_target() / 2;
    const double max_gain = cause == RateLimitCause::kLoss ? 0.95 : 0.99;
    estimate_ = {capacity_ * std::clamp(1 - to_seconds(excess_delay) / to_seconds(kDrainPeriod), 0.7, max_gain), cause};
    yield_to_other_traffic(sample);
    estimate_.rate = std::max(estimate_.rate, std::min(kProgressRate, peak_goodput_ * 0.4));
    // Moderate delay that persists at a fraction of the peak rate has another cause, which a lower rate cannot remove.
    if (cause == RateLimitCause::kQueueing && sample.signals.queueing_delay < 3 * kMaxDelayTarget) {
      estimate_.rate = std::max(estimate_.rate, peak_goodput_ * 0.125);
    }
    uncongested_time_ = {};
  }

  /// Capacity that is missing from the link's is in use by other traffic. Leaving that traffic three times its share
  /// lets a TCP flow grow, which it cannot do behind this transfer's queue.
  void yield_to_other_traffic(const RateSample& sample) {
    // The link is busy throughout a sample only if the queue never empties.
    if (sample.signals.queueing_delay > kEmptyQueueDelay) {
      busy_goodput_ =
          update_average(busy_goodput_, sample.goodput, sample.interval, std::min(busy_time_, kSharePeriod));
      busy_time_ += sample.interval;
    }
    if (busy_time_ < kSharePeriod) return;
    // Averaged within the tolerance, because the maximum of a noisy value would creep up during a long push.
    if (busy_goodput_ > link_capacity_ * (1 - kShareTolerance)) {
      link_capacity_ = std::max(update_average(link_capacity_, busy_goodput_, sample.interval, 4 * kSharePeriod),
                                busy_goodput_ * (1 - kShareTolerance / 3));
    }
    // Relayed goodput varies with the parents' supply, and busy hosts' with their load, so neither shows that share.
    is_yielding_ = sample.is_from_group && jitter_ < kMaxYieldJitter &&
                   std::max(busy_goodput_, capacity_) < link_capacity_ * (1 - kShareTolerance) &&
                   std::min(capacity_, previous_capacity_) > link_capacity_ * (1 - kMaxYieldedShare);
    if (!is_yielding_) return;
    const double other_share = 1 - std::min(capacity_, busy_goodput_) / link_capacity_;
    estimate_.rate = std::min(estimate_.rate, link_capacity_ * (1 - std::min(3 * other_share, kMaxYieldedShare)));
  }

  void increase_rate(const RateSample& sample) {
    uncongested_time_ += sample.interval;
    if (uncongested_time_ > 2s) estimate_.cause = RateLimitCause::kProbing;
    const double seconds = std::min(to_seconds(uncongested_time_), 5.0);
    const bool is_recovering = !is_yielding_ && estimate_.rate < previous_capacity_ * 0.9;
    const double growth_per_second = is_recovering
                                         ? 2
                                         : (is_stream_ ? kStreamGrowthPerSecond : 0.03) +
                                               std::clamp(30 * jitter_ - 0.08, 0.0, 0.3) + 0.15 * seconds * seconds;
    const Rate by_time = estimate_.rate * (1 + growth_per_second * to_seconds(sample.interval));
    const Rate goodput = capacity_.is_zero() ? sample.goodput : std::min(sample.goodput, recent_goodput_);
    const Rate surplus = goodput - capacity_ * 1.05;
    const Rate by_goodput = surplus.is_zero() ? Rate{} : goodput + surplus * (kMaxGain - 1);
    const Rate after_drain =
        !is_yielding_ && sample.signals.queueing_delay < get_delay_target(0) / 2 ? capacity_ : Rate{};
    const Rate increased =
        std::min({std::max({by_time, by_goodput, after_drain}), goodput * (capacity_.is_zero() ? kMaxGain : 1.6),
                  goodput + Rate::from_mbit(3000)});
    estimate_.rate = std::max(estimate_.rate, increased);
  }

  const bool is_stream_;
  RateEstimate estimate_;
  Rate capacity_;           ///< The goodput during the latest congestion episode; zero before the first.
  Rate previous_capacity_;  ///< The same at the end of the episode before it.
  Rate recent_goodput_;
  Rate previous_goodput_;
  Rate start_goodput_;
  Rate average_goodput_;
  Rate peak_goodput_;
  Rate busy_goodput_;
  Rate link_capacity_;
  Duration busy_time_{};
  double previous_delay_ = 0;
  double previous_delay_change_ = 0;
  double jitter_ = 0;  ///< In seconds.
  double random_loss_ = 0;
  Duration random_loss_time_{};
  Duration heavy_loss_time_{};
  bool is_yielding_ = false;
  Duration standing_time_{};
  Duration congested_time_{};
  uint32_t congested_sample_count_ = 0;
  Duration uncongested_time_{};
};

}  // namespace

std::unique_ptr<RateController> create_delivery_rate_controller(TransferKind kind) {
  return std::make_unique<DeliveryRateController>(kind);
}

}  // namespace treecast
