#pragma once

#include <deque>

#include "base/time.h"

namespace treecast {

/// Tells one child which of its requests the sender's latest statement has followed. It compares only times of this
/// node's clock, so a paused host or a delayed heartbeat cannot make a statement seem recent. See
/// journal/stream-gate.md.
class QueryEcho {
 public:
  void record_query(uint64_t query_time_us, TimePoint now) {
    if (query_time_us == 0) return;
    if (pending_.size() == kMaxPendingCount) pending_.pop_back();
    pending_.push_back({query_time_us, now});
  }

  /// Returns Heartbeat::answered_query_time_us for TransferContext::statement_time.
  uint64_t answer_queries(TimePoint statement_time) {
    for (; !pending_.empty() && pending_.front().arrival_time < statement_time; pending_.pop_front())
      answered_time_us_ = pending_.front().time_us;
    return answered_time_us_;
  }

 private:
  static constexpr size_t kMaxPendingCount = 64;

  struct Query {
    uint64_t time_us = 0;
    TimePoint arrival_time;
  };

  std::deque<Query> pending_;
  uint64_t answered_time_us_ = 0;
};

}  // namespace treecast
