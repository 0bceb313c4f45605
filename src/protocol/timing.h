#pragma once

#include <algorithm>

#include "base/time.h"
#include "wire/data_packet.h"

namespace treecast {

/// Interval of requests, heartbeats, reports and beacons when nothing is urgent.
constexpr Duration kHeartbeatInterval = 100ms;
/// A child that needs data renews its request at least this often.
constexpr Duration kMaxRenewalInterval = 4 * kHeartbeatInterval;
/// kHeartbeatInterval while a node has heard nothing of the sender for kDormancyTimeout.
constexpr Duration kDormantInterval = 800ms;
constexpr Duration kDormancyTimeout = 10s;
/// A member has lost contact once it has heard nothing of the sender for this long.
constexpr Duration kContactTimeout = 5s;
/// A parent answers the requests of one binding at most this often.
constexpr Duration kMinReplyInterval = kHeartbeatInterval * 7 / 10;

constexpr Timestamp to_timestamp(TimePoint time) {
  return static_cast<Timestamp>(std::chrono::floor<std::chrono::microseconds>(time.time_since_epoch()).count());
}

/// Returns later - earlier, which must be within 35 minutes.
constexpr Duration subtract_timestamps(Timestamp later, Timestamp earlier) {
  return std::chrono::microseconds(static_cast<int32_t>(later - earlier));
}

constexpr bool is_after(Timestamp first, Timestamp second) { return subtract_timestamps(first, second) > 0s; }

/// Issues strictly increasing timestamps that follow the clock.
class TimestampSequence {
 public:
  /// Returns the first of `count` consecutive timestamps.
  Timestamp allocate(TimePoint now, uint64_t count = 1) {
    const TimePoint first = std::max(now, next_);
    next_ = first + std::chrono::microseconds(count);
    return to_timestamp(first);
  }

 private:
  TimePoint next_ = kInfinitePast;
};

/// One poll of a node: the current time, and the earliest deadline that any component has set.
class PollTimer {
 public:
  explicit PollTimer(TimePoint current_time) : now(current_time) {}

  /// Returns true if `deadline` has passed, and otherwise schedules a poll for `slack` after it. Any poll in between
  /// finds it due, so deadlines with slack share their wake-ups with each other and with arriving packets.
  bool is_due(TimePoint deadline, Duration slack = {}) {
    if (deadline > now) schedule(deadline + slack);
    return deadline <= now;
  }
  /// As is_due(), and moves a passed `deadline` to `interval` from now.
  bool renew_if_due(TimePoint& deadline, Duration interval) {
    if (!is_due(deadline)) return false;
    deadline = now + interval;
    schedule(deadline);
    return true;
  }
  void schedule(TimePoint deadline) { next_deadline_ = std::min(next_deadline_, std::max(deadline, now)); }
  TimePoint get_next_deadline() const { return next_deadline_; }

  const TimePoint now;

 private:
  TimePoint next_deadline_ = kInfiniteFuture;
};

/// Measures how long a condition has held without interruption.
class ConditionTimer {
 public:
  /// Returns the time since the first of the consecutive calls with is_true, or zero.
  Duration update(bool is_true, TimePoint now) {
    start_time_ = is_true ? std::min(start_time_, now) : kInfiniteFuture;
    return get_duration(now);
  }
  Duration get_duration(TimePoint now) const { return std::max(now - start_time_, Duration::zero()); }

 private:
  TimePoint start_time_ = kInfiniteFuture;
};

}  // namespace treecast
