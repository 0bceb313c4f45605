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

/// On a shared link, a path yields to those of later classes, because they tolerate a longer queue.
enum class TrafficClass : uint8_t {
  kBackfill,  ///< A push's old data.
  kSource,    ///< A push's live data, from the group or the sender. The sender follows these paths' estimates.
  kRelay,     ///< A push's live data, from a member.
  kStream,
};

/// The paths that relay one cursor's stripes to a member. All fields are zero for a group's path.
struct SiblingPaths {
  Rate fair_rate;  ///< The goodput that would keep this path level with the others.
  Rate mean_sent_rate;
  double max_random_loss = 0;
};

/// Estimates the rate at which one path, from a parent or a group source, may be sent to. Paths that share a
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

  void add_sample(const PathSample& sample, uint32_t packet_size, const SiblingPaths& siblings = {});
  /// Continues on another path from the present estimate, but from little more than a nonzero `mean_sent_rate`.
  void change_path(TrafficClass traffic_class, bool may_be_faster, Rate mean_sent_rate);
  /// Starts anew at the path's share of `rate`, which another path to the member has delivered.
  void assume_rate(Rate rate);

  const RateEstimate& get_estimate() const { return estimate_; }
  /// The estimate less the loss that the path has at any rate.
  Rate get_goodput() const { return estimate_.rate * (1 - get_tolerated_loss()); }
  double get_loss() const { return loss_; }
  double get_random_loss() const { return random_loss_; }
  Rate get_sent_rate() const { return sent_rate_; }
  Rate get_delivered_rate() const { return delivered_rate_; }
  /// The factor by which the path alone, without `fair_rate`, would have the sent rate changed.
  double get_gain() const { return gain_; }
  /// True if a queue remains although the path has yielded all that it will.
  bool is_delay_persistent() const { return is_delay_persistent_; }
  /// True if the source has kept sending far more than the path passes.
  bool is_overloaded() const { return overload_.get_duration() >= kMaxOverloadTime; }

 private:
  static constexpr Duration kMaxOverloadTime = 800ms;

  void update_averages(const PathSample& sample);
  bool detect_excess_loss(const PathSample& sample, uint32_t packet_size);
  void update_random_loss(Duration interval, bool has_queue, const SiblingPaths& siblings);
  Duration compute_delay_target(const PathSample& sample, uint32_t packet_size) const;
  /// Updates peak_rate_. Returns true if the path should give way to the queue, if there is one.
  bool update_peak(const PathSample& sample, bool has_queue, bool is_lossy);
  void decrease_rate(const PathSample& sample, Duration delay_target, RateLimitCause cause, double balance);
  void increase_rate(Duration interval, double balance);
  double get_tolerated_loss() const { return std::min(loss_, random_loss_); }
  /// What passed the bottleneck, before or after random loss.
  Rate get_passed_rate() const { return delivered_rate_ * (1 / (1 - get_tolerated_loss())); }

  TrafficClass traffic_class_;
  double share_;
  RateEstimate estimate_;
  double headroom_;
  double gain_;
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
