#pragma once

#include "base/rate.h"
#include "protocol/connection/loss_recovery.h"

namespace treecast {

/// A congestion window in stream bytes, which shrinks for a loss by as much as the queue has grown.
class CongestionController {
 public:
  /// `is_window_limited` is true if more could have been sent.
  void handle_sent(bool is_window_limited, TimePoint now);
  void handle_outcomes(const PacketOutcomes& outcomes, TimePoint now);

  uint64_t get_window() const { return static_cast<uint64_t>(window_); }
  /// The most that should leave at once.
  uint64_t get_burst_size() const { return get_window() / 2; }
  Rate get_pacing_rate(Duration round_trip) const;

 private:
  double window_ = 64 * kKiB;
  bool is_in_slow_start_ = true;
  Duration min_round_trip_ = 1h;
  Duration latest_round_trip_ = 1h;
  TimePoint limited_time_ = kInfinitePast;
  TimePoint reduction_time_ = kInfinitePast;
};

}  // namespace treecast
