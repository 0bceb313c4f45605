#pragma once

// The window is the larger of two, as in Compound TCP (Tan et al., 2006):
//
// - One follows the queueing delay. It fills the path and keeps a short queue, and random loss does not affect it.
// - The other is CUBIC's. It holds a share of the path while other flows keep the queue long.
//
// Where a queue is too short to show, as at a policer, loss above the path's own rate reduces the window.
// journal/datagram-connection.md has the measurements behind each rule and constant.

#include "base/rate.h"
#include "protocol/connection/cubic_window.h"
#include "protocol/connection/loss_classifier.h"
#include "protocol/connection/queue_estimator.h"

namespace treecast {

/// Sizes are in stream bytes.
class CongestionController {
 public:
  /// `sibling_count` connections together compete like one TCP flow.
  explicit CongestionController(uint32_t sibling_count);

  void start(Duration handshake_round_trip, TimePoint now);
  /// `in_flight_size` includes what was just sent.
  void handle_sent(uint64_t in_flight_size, TimePoint now);
  void handle_outcomes(const PacketOutcomes& outcomes, Duration round_trip, uint32_t segment_size, TimePoint now);

  uint64_t get_window() const;
  /// The most that should leave at once.
  uint64_t get_burst_size() const;
  Rate get_pacing_rate() const;

 private:
  enum class Phase : uint8_t {
    kSlowStart,
    kTrackingDelay,
    kSearching,  ///< After congestive loss. Approaches the plateau, and then leaves it, as BIC does.
  };

  void update_target_delay();
  /// `excess` is the share of the round trip by which the queue exceeds its target.
  double compute_growth_gain(double excess) const;

  QueueEstimator queue_;
  LossClassifier losses_;
  CubicWindow cubic_;
  Phase phase_ = Phase::kSlowStart;
  double window_;       ///< Below the size of a packet, it only sets the pacing rate.
  double plateau_ = 0;  ///< The window at the latest sign of congestion.
  Duration round_trip_ = 100ms;
  Duration target_delay_ = 100ms;
  TimePoint limited_time_ = kInfinitePast;  ///< When at least half of the window was last in use.
  bool has_overflowed_ = false;
  TimePoint reduction_time_ = kInfinitePast;
};

}  // namespace treecast
