#pragma once

#include <utility>

#include "protocol/backoff.h"
#include "protocol/rate/rate_estimator.h"

namespace treecast {

/// With a single stripe, only a parent outside the site shows whether the site's link or its entry is slow. If that
/// parent is no faster, the member shares the entry's link. It then returns, so that each byte crosses the link once.
///
///   idle --start()--> running, or failed --start_hold()--> holding --a timeout, or a lower rate--> idle
class SiteTrial {
 public:
  /// `is_slow`: the parent holds much that the member lacks.
  void update(Rate goodput, bool is_slow, TimePoint now) {
    const Duration interval = std::min<Duration>(now - std::exchange(update_time_, now), kAveragePeriod);
    goodput_ = update_average(goodput_, goodput, interval, kAveragePeriod);
    if (state_ == State::kIdle) return;
    const Duration elapsed = now - start_time_;
    if (state_ == State::kHolding) {
      held_goodput_ = std::max(held_goodput_, goodput_);
      const bool has_degraded = is_slow || goodput_ < held_goodput_ * kMinHoldShare;
      const bool has_expired = elapsed > compute_backoff(kFirstHoldTime, kMaxHoldTime, expired_hold_count_);
      expired_hold_count_ += has_expired ? 1 : 0;
      if (has_expired || (has_degraded && elapsed > kMinHoldTime)) cancel();
    } else if (elapsed >= kTrialTime) {
      state_ = goodput_ > site_goodput_ * kMinGain ? State::kIdle : is_slow ? State::kFailed : State::kRunning;
    }
  }
  /// The member leaves a parent in its site for one outside. Unless `is_slow`, that parent lacked the data too, so the
  /// latest rate may be far below what the site's link carries.
  void start(bool is_slow, TimePoint now) {
    state_ = State::kRunning;
    start_time_ = now;
    site_goodput_ = is_slow ? goodput_ : std::max(goodput_, held_goodput_);
  }
  /// The member returns to its site, because it was slow outside too.
  void start_hold(TimePoint now) {
    state_ = State::kHolding;
    start_time_ = now;
    held_goodput_ = site_goodput_;
  }
  void cancel() { state_ = State::kIdle; }

  bool is_running() const { return state_ == State::kRunning || has_failed(); }
  bool has_failed() const { return state_ == State::kFailed; }
  bool is_holding() const { return state_ == State::kHolding; }

 private:
  enum class State : uint8_t { kIdle, kRunning, kFailed, kHolding };

  static constexpr Duration kAveragePeriod = 600ms;
  static constexpr Duration kTrialTime = 1500ms;
  static constexpr double kMinGain = 1.25;
  /// Covers the trials of the site's other members, which lower the entry's rate.
  static constexpr Duration kMinHoldTime = 4s;
  /// Each hold that expires doubles the next, so a member notices a recovery within about the length of the outage.
  static constexpr Duration kFirstHoldTime = 8s;
  static constexpr Duration kMaxHoldTime = 4min;
  static constexpr double kMinHoldShare = 0.5;

  State state_ = State::kIdle;
  uint32_t expired_hold_count_ = 0;
  TimePoint start_time_;
  TimePoint update_time_ = kInfinitePast;
  Rate goodput_;
  Rate site_goodput_;  ///< What the trial must exceed.
  Rate held_goodput_;  ///< The highest of the latest hold.
};

}  // namespace treecast
