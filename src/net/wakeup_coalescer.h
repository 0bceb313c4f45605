#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace treecast {

/// Interrupt moderation for an event loop. Without GRO, each packet would wake the thread and be relayed alone;
/// a short sleep lets a batch accumulate in the socket instead. Sparse traffic is not delayed.
class WakeupCoalescer {
 public:
  /// Takes the cumulative count of received packets after a loop turn. Returns the earliest time for the next turn.
  TimePoint compute_wake_time(uint64_t packet_count, TimePoint now) {
    if (const Duration elapsed = now - period_start_time_; elapsed >= kPeriod) {
      const uint64_t period_packet_count = packet_count - std::exchange(period_start_count_, packet_count);
      const Duration batch_time = elapsed * kBatchPacketCount / static_cast<int64_t>(period_packet_count + 1);
      delay_ = batch_time > 8 * kMaxDelay ? 0s : std::min(batch_time, kMaxDelay);
      period_start_time_ = now;
    }
    const uint64_t turn_packet_count = packet_count - std::exchange(turn_start_count_, packet_count);
    return turn_packet_count > 0 && turn_packet_count < kFullBatchPacketCount ? now + delay_ : kInfinitePast;
  }

 private:
  /// A third of what the kernel's default socket buffer holds.
  static constexpr int64_t kBatchPacketCount = 28;
  /// A turn with this many packets has read a GRO batch, or may have left packets in the socket.
  static constexpr uint64_t kFullBatchPacketCount = 44;
  static constexpr Duration kMaxDelay = 1500us;
  static constexpr Duration kPeriod = 10ms;

  TimePoint period_start_time_;
  uint64_t period_start_count_ = 0;
  uint64_t turn_start_count_ = 0;
  Duration delay_{};
};

}  // namespace treecast
