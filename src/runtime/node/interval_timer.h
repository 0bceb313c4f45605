#pragma once

#include "base/time.h"

namespace treecast {

/// Limits an action to once per interval. It is due at first.
class IntervalTimer {
 public:
  explicit IntervalTimer(Duration interval) : interval_(interval) {}

  /// Returns true, and starts the next interval, if the deadline has passed.
  bool restart_if_due(TimePoint now) {
    if (now < deadline_) return false;
    deadline_ = now + interval_;
    return true;
  }
  TimePoint get_deadline() const { return deadline_; }

 private:
  Duration interval_;
  TimePoint deadline_ = kInfinitePast;
};

}  // namespace treecast
