#pragma once

#include "protocol/rate/leaky_timer.h"
#include "protocol/rate/rate_controller.h"

namespace treecast {

/// The rate at which a backlog above `allowance` bytes drains; unlimited for a smaller one.
Rate compute_drain_rate(uint64_t backlog_size, uint64_t allowance, Rate service_rate);

/// Lifts the limit that a backlog of missing bytes has put on a receiver's rate. A bottleneck further up the tree shows
/// only as such a backlog and is still there when that has drained, so its limit is lifted gradually.
class BacklogLimiter {
 public:
  struct Sample {
    Duration interval{};
    Rate drain_rate;  ///< Unlimited without a backlog.
    Rate goodput;
    bool is_upstream = false;  ///< The receiver's own paths and storage have spare capacity.
  };

  explicit BacklogLimiter(bool is_stream);

  /// Returns the limit.
  Rate update(const Sample& sample, TimePoint now);
  bool has_backlog() const { return has_backlog_; }

 private:
  const bool is_stream_;
  bool has_backlog_ = false;
  TimePoint backlog_time_ = kInfinitePast;
  LeakyTimer upstream_backlog_;
};

}  // namespace treecast
