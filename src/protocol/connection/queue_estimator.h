#pragma once

#include "protocol/connection/loss_recovery.h"

namespace treecast {

/// Estimates the standing queue on the way to the peer. The one-way delay leaves out the queue on the way back, and
/// the round trip bounds the error that the drift between the two clocks causes.
class QueueEstimator {
 public:
  /// The handshake has passed before this connection's data could queue.
  void start(Duration handshake_round_trip, TimePoint now) {
    base_round_trip_.add_sample(handshake_round_trip, {}, 0, now);
  }
  void add_sample(const DelaySample& sample, Duration smoothed_round_trip, TimePoint now);

  /// The lowest of the samples of the last half round trip or so, which filters out jitter and bursts.
  Duration get_queue_delay() const { return queue_delay_.get_minimum(); }
  /// The highest sample ever. A target that followed a recent peak would lower that peak, and so itself.
  Duration get_peak_delay() const { return peak_delay_; }
  Duration get_base_round_trip() const { return base_round_trip_.get_minimum(); }

 private:
  /// The minimum of the current period and the previous one.
  class MinimumFilter {
   public:
    /// A period lasts at least for `period` and `min_count` samples.
    void add_sample(Duration sample, Duration period, uint32_t min_count, TimePoint now);
    Duration get_minimum() const { return std::min(previous_, current_); }

   private:
    Duration previous_{};
    Duration current_{};
    TimePoint start_time_ = kInfinitePast;
    uint32_t count_ = 0;
  };

  MinimumFilter base_round_trip_;
  MinimumFilter queue_delay_;
  Duration peak_delay_{};
  std::optional<uint32_t> base_one_way_us_;
};

}  // namespace treecast
