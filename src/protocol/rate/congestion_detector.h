#pragma once

#include "protocol/rate/leaky_timer.h"
#include "protocol/rate/rate_controller.h"

namespace treecast {

constexpr Duration kMaxDelayTarget = 200ms;

/// Tells congestion from jitter and random loss.
class CongestionDetector {
 public:
  explicit CongestionDetector(bool is_stream);

  /// Returns the cause if `sample` shows congestion. `base_target` is the tolerated queueing delay without jitter.
  std::optional<RateLimitCause> detect_congestion(const RateSample& sample, Duration base_target);
  /// A queue that overflows at `queueing_delay` cannot absorb jitter, which is then the transfer's own oscillation.
  void record_overflow(Duration queueing_delay);

  /// The tolerated queueing delay, which lies above the jitter of busy hosts.
  Duration get_delay_target(Duration base_target) const;
  Duration get_jitter() const { return from_seconds(jitter_seconds_); }
  /// The fraction of packets that are lost while the queue is empty.
  double get_random_loss() const { return random_loss_; }

 private:
  void measure_jitter(const RateSample& sample);
  void measure_random_loss(const RateSample& sample);
  double get_loss_limit(const PathSignals& signals) const;

  const bool is_stream_;
  Duration previous_delay_{};
  Duration previous_delay_change_{};
  double jitter_seconds_ = 0;
  Duration standing_queue_time_{};
  double random_loss_ = 0;
  Duration random_loss_time_{};
  LeakyTimer heavy_loss_;  ///< Of samples without a queue.
};

}  // namespace treecast
