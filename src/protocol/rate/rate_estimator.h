#pragma once

#include "protocol/rate/leaky_timer.h"
#include "protocol/rate/pacer.h"
#include "protocol/rate/path_monitor.h"
#include "wire/summary.h"

namespace treecast {

struct RateEstimate {
  Rate rate = kInitialRate;
  RateLimitCause cause = RateLimitCause::kProbing;
};

/// On a shared link, a push yields to a stream, which tolerates a longer queue.
enum class TrafficClass : uint8_t { kPush, kStream };

/// Estimates the rate at which the path from a group source may be sent to. Paths that share a
/// bottleneck see the same queue and loss, and so divide it without knowing of each other.
///
///   probing --a standing queue, or more loss than at lower rates--> congested --neither--> probing
///
/// While probing, the estimate is the sent rate plus a headroom that doubles steadily, like Copa's velocity. While
/// congested, it is the delivered rate less what drains the queue, as in Google Congestion Control, and the headroom
/// shrinks. Both start from a measured rate, so delayed or repeated feedback does not compound.
class RateEstimator {
 public:
  /// `share` is the part of a transfer that the path carries.
  RateEstimator(TrafficClass traffic_class, double share);

  void add_sample(const PathSample& sample, uint32_t packet_size);

  const RateEstimate& get_estimate() const { return estimate_; }
  /// True if a queue remains although the path has yielded all that it will.
  bool is_delay_persistent() const { return is_delay_persistent_; }
  /// True if the source has kept sending far more than the path passes.
  bool is_overloaded() const { return overload_.get_duration() >= kMaxOverloadTime; }

 private:
  static constexpr Duration kMaxOverloadTime = 800ms;

  void update_averages(const PathSample& sample);
  bool detect_excess_loss(const PathSample& sample, uint32_t packet_size);
  void update_random_loss(Duration interval, bool has_queue);
  Duration compute_delay_target(const PathSample& sample, uint32_t packet_size) const;
  /// Updates peak_rate_. Returns true if the path should give way to the queue, if there is one.
  bool update_peak(const PathSample& sample, bool has_queue, bool is_lossy);
  void decrease_rate(const PathSample& sample, Duration delay_target, RateLimitCause cause);
  void increase_rate(Duration interval);
  double get_tolerated_loss() const { return std::min(loss_, random_loss_); }
  /// What passed the bottleneck, before or after random loss.
  Rate get_passed_rate() const { return delivered_rate_ * (1 / (1 - get_tolerated_loss())); }

  TrafficClass traffic_class_;
  double share_;
  RateEstimate estimate_;
  double headroom_;
  Duration congested_time_{};  ///< Of the current episode.
  bool is_delay_persistent_ = false;

  // Moving averages over averaged_time_.
  Duration averaged_time_{};
  Rate sent_rate_;
  Rate delivered_rate_;
  double loss_ = 0;

  Rate episode_rate_ = kUnlimitedRate;  ///< What passed at the start of the latest episode.
  double random_loss_;                  ///< The loss that remains below episode_rate_.
  double max_random_loss_;
  Rate low_loss_rate_;  ///< The latest mean sent rate at which the loss was low.
  double excess_gap_count_ = 0;
  LeakyTimer overload_{kMaxOverloadTime, /*leak_divisor=*/1};
  Rate sustained_rate_;
  Rate peak_rate_;  ///< The highest sustained rate since the latest overload. Zero during the start-up.
};

/// An exponentially weighted moving average with the time constant `period`.
template <typename T>
T update_average(T average, T value, Duration interval, Duration period) {
  const double weight = to_seconds(interval) / to_seconds(interval + period);
  return average * (1 - weight) + value * weight;
}

}  // namespace treecast
