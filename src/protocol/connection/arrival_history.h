#pragma once

#include "base/time.h"
#include "protocol/connection/packet.h"

namespace treecast {

/// The packets that a datagram connection has received, and when to acknowledge them: on request, or after reordering.
/// The sender asks whenever it needs an answer, so no acknowledgment waits for a timer.
class ArrivalHistory {
 public:
  /// Packets that are older than the history count as duplicates.
  bool is_duplicate(const ConnectionPackets& packets) const;
  void record_packets(const ConnectionPackets& packets, TimePoint arrival_time);

  PacketNumber get_next_number() const { return numbers_.get_upper_bound(); }
  bool is_feedback_due() const { return is_feedback_due_; }
  /// True if further gaps would not fit into one feedback.
  bool is_feedback_full() const;
  /// Sets the packet numbers and the delay.
  Feedback create_feedback(TimePoint now) const;
  void mark_feedback_sent();

 private:
  /// Each packet is in this many feedbacks, in case some are lost.
  static constexpr size_t kRepeatCount = 4;

  RangeSet numbers_;
  PacketNumber forgotten_end_ = 0;
  TimePoint highest_arrival_time_;
  /// What the next feedback is the first to cover, and then the same for the preceding ones.
  std::array<RangeSet, kRepeatCount> new_numbers_;
  bool is_feedback_due_ = false;
};

}  // namespace treecast
