#pragma once

#include "protocol/stripe_layout.h"
#include "protocol/timing.h"

namespace treecast {

/// Decides when the gaps in one stripe call for a request: when one appears, and when the oldest stays unrepaired.
class LossDetector {
 public:
  LossDetector(const StripeLayout& layout, StripeIndex stripe) : layout_(layout), stripe_(stripe) {}

  /// The stripe's bytes below `offset` have been sent towards this receiver.
  void advance_expected_end(Offset offset) { expected_end_ = std::clamp(offset, expected_end_, kMaxOffset); }
  Offset get_expected_end() const { return expected_end_; }

  /// Returns true if a request is needed.
  bool poll(const RangeSet& received, Range window, Duration round_trip_time, PollTimer& timer);

 private:
  const StripeLayout& layout_;
  StripeIndex stripe_;
  Offset expected_end_ = 0;
  Offset scanned_end_ = 0;
  Offset oldest_gap_ = 0;
  Duration retry_interval_{};
  TimePoint retry_time_ = kInfiniteFuture;
};

}  // namespace treecast
