#pragma once

#include <optional>

#include "base/range_set.h"
#include "base/time.h"

namespace treecast::sim {

/// Measures, from periodic samples, for how long an offset has not advanced while data was outstanding.
class StallMeter {
 public:
  /// Returns the length of the current stall.
  Duration add_sample(TimePoint now, Offset offset, bool is_data_outstanding) {
    if (offset > offset_ || !is_data_outstanding || !progress_time_) progress_time_ = now;
    offset_ = offset;
    return now - *progress_time_;
  }

 private:
  Offset offset_ = 0;
  std::optional<TimePoint> progress_time_;
};

}  // namespace treecast::sim
