#pragma once

#include "sim/core/link.h"

namespace treecast::sim {

/// A bulk TCP flow with CUBIC's window (RFC 9438), whose only bottleneck is one link. Acknowledgments clock its
/// transmissions, and it detects every loss after one round trip, so it has no retransmission timeouts.
class CubicFlow {
 public:
  /// Starts the flow. `round_trip` adds to the link's own delay and queueing.
  CubicFlow(Link& link, Duration round_trip);
  CubicFlow(const CubicFlow&) = delete;

  /// The mean rate of delivered wire bytes since the start.
  Rate get_throughput() const;

 private:
  void send_segments();
  void handle_acknowledgment(TimePoint send_time, uint32_t sent_count, uint32_t delivered_count);
  void reduce_window();
  void grow_window(uint32_t delivered_count);

  Link& link_;
  Duration base_round_trip_;
  Duration latest_round_trip_;
  TimePoint start_time_;
  LinkCounters counters_;
  uint32_t in_flight_count_ = 0;
  uint32_t local_batch_count_ = 0;  ///< In the queue of the flow's own host, if the link is that host's output.
  // Windows are in segments.
  double window_ = 10;
  double max_window_ = 0;                    ///< The plateau of the cubic function.
  double reno_window_ = 0;                   ///< What Reno would have reached since the last reduction.
  double plateau_seconds_ = 0;               ///< From the last reduction to the plateau.
  std::optional<TimePoint> reduction_time_;  ///< Unset in slow start.
};

}  // namespace treecast::sim
