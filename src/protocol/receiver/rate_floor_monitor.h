#pragma once

#include <optional>
#include <utility>

#include "base/range_set.h"
#include "base/rate.h"
#include "protocol/timing.h"

namespace treecast {

/// The time after which a blocked storage job violates the floor. One sync of a healthy file system can take longer
/// than `rate_window`.
constexpr Duration compute_storage_stall_timeout(Duration rate_window) {
  return std::max<Duration>(3 * rate_window, 10s);
}

/// Detects that a receiver's own rate has been below the floor for a whole window in which data was available to it.
class RateFloorMonitor {
 public:
  RateFloorMonitor(Rate floor, Duration window) : floor_(floor), window_(window) {}

  /// Cumulative byte counts. The faster one decides, because arrivals pause while storage drains a full window.
  struct Progress {
    uint64_t fetched_size = 0;
    uint64_t stored_size = 0;

    bool operator==(const Progress&) const = default;
  };

  /// `has_own_limit`: data is available, and no shared link explains the rate.
  void update(Progress progress, bool has_own_limit, TimePoint now) {
    // Nothing is known of the data's availability during a gap between calls.
    const bool is_data_available = now - std::exchange(update_time_, now) <= kMaxUpdateGap && has_own_limit;
    const Duration elapsed = now - start_time_;
    const uint64_t byte_count = std::max(Range{start_progress_.fetched_size, progress.fetched_size}.size(),
                                         Range{start_progress_.stored_size, progress.stored_size}.size());
    const bool is_below_floor = is_data_available && elapsed > 0s && byte_count < floor_.get_byte_count(elapsed);
    is_at_risk_ = is_below_floor && elapsed >= window_ / 4 && !violation_ &&
                  byte_count + (floor_ * kRecoveryFactor).get_byte_count(std::max<Duration>(window_ - elapsed, 0s)) <
                      floor_.get_byte_count(window_);
    idleness_.update(progress_ == progress, now);
    if (std::exchange(progress_, progress) != progress || !is_data_available) progress_time_ = now;
    has_stalled_ |= now - progress_time_ > kMaxUpdateGap;
    const Duration window = has_stalled_ ? std::max(window_, kMinStalledWindow) : window_;
    if (is_below_floor && elapsed < window) return;
    // Arrivals are bursty, so a short interval above the floor does not restart the window.
    if (is_data_available && elapsed >= 0s && elapsed < window_ / 4) return;
    violation_ = is_below_floor ? std::optional(Rate::from_bytes(byte_count, elapsed)) : std::nullopt;
    start_time_ = now;
    has_stalled_ = false;
    start_progress_ = progress;
  }

  /// The rate over the last window, if it was below the floor.
  const std::optional<Rate>& get_violation() const { return violation_; }
  /// True before a first violation, if a rate just above the floor in the rest of the window would not avert it.
  bool is_at_risk() const { return is_at_risk_; }
  /// For how long the byte counts have been constant.
  Duration get_idle_time(TimePoint now) const { return idleness_.get_duration(now); }

 private:
  static constexpr double kRecoveryFactor = 1.2;
  static constexpr Duration kMaxUpdateGap = 1s;
  /// A path that stops delivering data is replaced after about 3 s, and the receiver then needs time to catch up.
  static constexpr Duration kMinStalledWindow = 7s;

  Rate floor_;
  Duration window_;
  TimePoint start_time_ = kInfiniteFuture;
  TimePoint update_time_ = kInfinitePast;
  TimePoint progress_time_;
  Progress progress_;
  ConditionTimer idleness_;
  bool is_at_risk_ = false;
  bool has_stalled_ = false;  ///< In the current window.
  Progress start_progress_;
  std::optional<Rate> violation_;
};

}  // namespace treecast
