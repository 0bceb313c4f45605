#pragma once

#include "protocol/connection/loss_recovery.h"

namespace treecast {

/// The window of RFC 9438, in bytes, scaled down so that several connections together compete like one TCP flow.
class CubicWindow {
 public:
  explicit CubicWindow(uint32_t sibling_count);

  void handle_losses(const std::vector<SentPackets>& lost, TimePoint now);
  /// `round_count` is the share of a round trip's packets that was acknowledged.
  void grow(double round_count, Duration round_trip, TimePoint now);

  double get_size() const { return size_; }

 private:
  double segment_size_;  ///< Scaled.
  double size_;
  std::optional<TimePoint> plateau_time_;
  TimePoint reduction_time_ = kInfinitePast;
};

}  // namespace treecast
