#pragma once

#include <utility>

#include "protocol/log_store.h"
#include "protocol/timing.h"

namespace treecast {

/// Detects a catch-up that no neighbour can complete. The missing bytes may be on this receiver's own disk, discarded
/// after a transient read error, so the replica is then opened again, at doubling intervals.
class CatchUpWatchdog {
 public:
  /// Returns true if `replica` should be reopened.
  bool poll(const Replica& replica, TimePoint now) {
    const ReplicaStatus& status = replica.get_status();
    const uint64_t progress = status.durable_end + replica.get_received().get_contiguous_end(0);
    // A publishable replica lacks no byte. Reopening it would start its wait for a majority again.
    const bool is_complete = status.published_digest || status.is_publishable;
    const bool is_stalled = std::exchange(progress_, progress) == progress && !is_complete;
    if (stall_.update(is_stalled, now) < timeout_) return false;
    stall_ = {};
    timeout_ *= 2;
    return true;
  }

  /// Reopening would start a late join's wait for a silent node again. The wait for a prompt reply does not count.
  void record_wait(bool is_awaiting_node, TimePoint now) {
    if (wait_.update(is_awaiting_node, now) >= kMinWaitTime) stall_ = {};
  }

 private:
  static constexpr Duration kMinWaitTime = 5s;

  uint64_t progress_ = 0;
  ConditionTimer stall_;
  ConditionTimer wait_;
  Duration timeout_ = 60s;
};

}  // namespace treecast
