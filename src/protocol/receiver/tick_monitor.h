#pragma once

#include <utility>

#include "base/time.h"

namespace treecast {

/// Tells a running sender from a stopped one by its tick alone. Members that have lost the sender may each know another
/// final tick, and a paused member may find several heartbeats queued, so only a long series of increases counts.
class TickMonitor {
 public:
  void record_increase(TimePoint now) {
    if (now > std::exchange(increase_time_, now) + kMaxInterval) {
      series_start_time_ = now;
      increase_count_ = 0;
    }
    ++increase_count_;
  }

  bool is_sender_running(TimePoint now) const {
    return increase_count_ >= kMinIncreaseCount && increase_time_ >= series_start_time_ + kMinSeriesDuration &&
           now <= increase_time_ + kMaxInterval;
  }

 private:
  static constexpr Duration kMaxInterval = 1s;
  static constexpr Duration kMinSeriesDuration = 2s;
  static constexpr uint64_t kMinIncreaseCount = 20;

  TimePoint increase_time_ = kInfinitePast;
  TimePoint series_start_time_;
  uint64_t increase_count_ = 0;
};

}  // namespace treecast
