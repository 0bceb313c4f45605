#pragma once

#include "protocol/timing.h"

namespace treecast {

/// Keeps the cost of finished transfers independent of their number. One that nobody has asked for data is idle: all
/// that it still does is to offer itself to its neighbours, so the idle transfers of a receiver share one poll rate.
class IdlePollLimiter {
 public:
  void record_activity(TimePoint now) { quiet_timer_.update(false, now); }
  bool is_idle(TimePoint now) const { return quiet_timer_.get_duration(now) >= kIdleDelay; }

  /// Calls `poll_transfer(PollTimer&)` unless the transfer is idle and not due.
  void poll(bool is_finished, size_t transfer_count, PollTimer& timer, const auto& poll_transfer) {
    quiet_timer_.update(is_finished, timer.now);
    if (!is_idle(timer.now)) {
      deadline_ = kInfinitePast;
      poll_transfer(timer);
    } else if (timer.is_due(deadline_)) {
      PollTimer own_timer(timer.now);
      poll_transfer(own_timer);
      // Rounding lets many transfers share one wake-up.
      const TimePoint earliest_time = std::chrono::floor<std::chrono::seconds>(
          timer.now + static_cast<int64_t>(transfer_count) * kSharedPollInterval);
      deadline_ = std::max(own_timer.get_next_deadline(), earliest_time);
      timer.schedule(deadline_);
    }
  }

 private:
  /// Longer than any child's silence between two requests.
  static constexpr Duration kIdleDelay = 3s;
  static constexpr Duration kSharedPollInterval = 100ms;

  ConditionTimer quiet_timer_;
  TimePoint deadline_ = kInfinitePast;
};

}  // namespace treecast
