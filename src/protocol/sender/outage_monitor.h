#pragma once

#include <optional>

#include "base/range_set.h"
#include "base/rate.h"

namespace treecast {

constexpr Duration kMinOutageTime = 700ms;

/// Measures, at the sender, the rate of a member that crashes, pauses or loses its link repeatedly. Such a member never
/// completes a window of its own RateFloorMonitor.
class OutageMonitor {
 public:
  struct Sample {
    Duration interval{};  ///< Since the previous sample.
    Duration silence{};   ///< Since the member's latest report.
    Offset confirmed_end = 0;
    uint32_t restart_count = 0;
  };

  /// Returns the member's rate since the first of several outages, if that is below `floor`. Outages that are more than
  /// `window` apart are unrelated.
  std::optional<Rate> add_sample(const Sample& sample, Rate floor, Duration window);
  bool has_recent_outage() const { return series_.has_value(); }
  /// True if the recent outages were restarts of the process, which no link explains.
  bool is_crashing() const;
  Offset get_confirmed_end() const { return max_confirmed_end_; }

 private:
  struct OutageSeries {
    Offset begin_offset = 0;
    uint32_t initial_restart_count = 0;
    uint32_t outage_count = 0;  ///< Those that have ended.
    Duration elapsed{};
    Duration downtime{};
    Duration uptime{};  ///< Since the latest outage.
  };

  std::optional<OutageSeries> series_;
  Duration silence_{};
  uint32_t restart_count_ = 0;
  Offset max_confirmed_end_ = 0;  ///< A restart lowers the confirmed offset for a while.
};

}  // namespace treecast
