#pragma once

#include <algorithm>

#include "base/time.h"

namespace treecast {

/// Decides which batches wait for room in the interface's queue. Every member would need a repair of a group's batch
/// that is dropped there. Unicast batches wait only after such a batch, whose retries would take each free slot.
class QueueRetryPolicy {
 public:
  bool should_detect_rejection(bool is_for_group, TimePoint now) const {
    return is_for_group || now < unicast_retry_end_time_;
  }

  /// Returns true if the batch should be sent again, and false if it should be dropped.
  bool handle_rejection(bool is_for_group, TimePoint now) {
    if (!should_detect_rejection(is_for_group, now)) return true;  // The kernel lacked memory.
    if (is_for_group) unicast_retry_end_time_ = now + kUnicastRetryPeriod;
    deadline_ = std::min(deadline_, now + kMaxRejectionTime);
    return now < deadline_;
  }

  /// Unicast may have a queue of its own, so its success does not show that the group's queue moves.
  void handle_success(bool is_for_group) {
    if (is_for_group) deadline_ = kInfiniteFuture;
  }

 private:
  /// Exceeds a batch's transmission time. A queue that rejects batches for longer must not block control messages.
  static constexpr Duration kMaxRejectionTime = 50ms;
  static constexpr Duration kUnicastRetryPeriod = 1s;

  TimePoint deadline_ = kInfiniteFuture;
  TimePoint unicast_retry_end_time_ = kInfinitePast;
};

}  // namespace treecast
