#pragma once

#include "protocol/rate/path_monitor.h"

namespace treecast {

/// Detects a rate limit on multicast alone, such as storm control: the group loses packets without a queue, or in one
/// of its own, and the parents' repairs do not. Random loss affects both, and congestion builds a shared queue.
class PolicerDetector {
 public:
  void update(const PathSignals& group, const PathSignals& unicast, TimePoint now);
  bool is_group_policed() const;

 private:
  /// Byte counts that decay exponentially.
  struct LossCounts {
    double sent = 0;
    double lost = 0;
  };

  LossCounts group_;
  LossCounts unicast_;
  std::optional<TimePoint> update_time_;
  TimePoint symptom_time_ = kInfinitePast;  ///< Of the latest sample in which the group had loss or its own queue.
};

}  // namespace treecast
