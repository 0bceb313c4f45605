#pragma once

#include <algorithm>

#include "protocol/timing.h"
#include "wire/message.h"

namespace treecast {

/// Detects that a child does not keep up with its parent in one stripe. A comparison with the sender's rate can miss
/// that: the sender may have finished, or be held back by a full stream buffer or by the slow child's own subtree.
class FetchLagDetector {
 public:
  struct Sample {
    Offset needed_offset = 0;
    Offset parent_end = 0;  ///< The parent holds the bytes below it.
    Offset window_end = 0;  ///< The child requests the bytes below it.
    TimePoint time;

    Offset get_fetchable_end() const { return std::min(parent_end, window_end); }
  };

  void update(const Sample& sample, Duration round_trip_time) {
    const bool is_behind = sample.needed_offset < std::min(start_.get_fetchable_end(), sample.parent_end);
    const Duration period = std::clamp(kRepairRoundCount * round_trip_time, kMinPeriod, kMaxPeriod);
    if (is_behind && sample.time - start_.time < period) return;
    const uint64_t progress = Range{start_.needed_offset, sample.needed_offset}.size();
    const bool is_lag_growing = progress < Range{start_.parent_end, sample.parent_end}.size() / 10 * 9;
    const bool is_lag_long =
        progress < Range{sample.needed_offset, sample.get_fetchable_end()}.size() / kMaxLagPeriodCount;
    deficit_period_count_ = is_behind && (is_lag_growing || is_lag_long) ? deficit_period_count_ + 1 : 0;
    is_behind_ = is_behind;
    start_ = sample;
  }

  /// True if the child lacks bytes that it could fetch a whole period earlier.
  bool is_behind() const { return is_behind_; }
  /// Consecutive periods in which the child was behind, and its lag grew or was long.
  uint32_t get_deficit_period_count() const { return deficit_period_count_; }

 private:
  static constexpr Duration kMinPeriod = 700ms;
  static constexpr Duration kMaxPeriod = 1s;
  static constexpr int kRepairRoundCount = 4;
  /// More than a receive window lasts, so a child that catches up at full speed has no deficit.
  static constexpr uint64_t kMaxLagPeriodCount = 5;

  Sample start_;  ///< Of the current period.
  bool is_behind_ = false;
  uint32_t deficit_period_count_ = 0;
};

}  // namespace treecast
