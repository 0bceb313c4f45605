#pragma once

#include <chrono>

namespace treecast {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
/// Monotonic time, real or simulated. Never compared across hosts.
using TimePoint = std::chrono::steady_clock::time_point;

/// Sentinels that leave room for adding and subtracting durations without overflow.
constexpr TimePoint kInfinitePast{Duration::min() / 4};
constexpr TimePoint kInfiniteFuture{Duration::max() / 4};

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace treecast
