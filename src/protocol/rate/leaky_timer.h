#pragma once

#include <algorithm>

#include "base/time.h"

namespace treecast {

/// Measures how long a condition has held, less the time without it divided by `leak_divisor`, up to `max_duration`.
class LeakyTimer {
 public:
  LeakyTimer(Duration max_duration, int leak_divisor) : max_duration_(max_duration), leak_divisor_(leak_divisor) {}

  void update(bool is_true, Duration interval) {
    duration_ = std::clamp<Duration>(duration_ + (is_true ? interval : -interval / leak_divisor_), 0s, max_duration_);
  }
  Duration get_duration() const { return duration_; }

 private:
  Duration max_duration_;
  int leak_divisor_;
  Duration duration_{};
};

}  // namespace treecast
