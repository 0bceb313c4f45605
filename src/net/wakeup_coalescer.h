#pragma once

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/rate.h"
#include "base/time.h"

namespace treecast {

/// Interrupt moderation for an event loop. Each packet or GRO batch would wake the thread and be relayed alone;
/// a short sleep lets a batch accumulate in the socket instead. Sparse traffic is not delayed.
class WakeupCoalescer {
 public:
  explicit WakeupCoalescer(uint32_t receive_buffer_size)
      : batch_packet_count_(receive_buffer_size / kBufferBytesPerPacket) {}

  /// Takes the cumulative count of received packets after a loop turn. Returns the earliest time for the next turn.
  /// `is_passive`: the node has received group data, and the turn neither received unicast data nor sent any data.
  TimePoint compute_wake_time(uint64_t packet_count, bool has_unread_packets, bool is_passive, TimePoint now) {
    if (const Duration elapsed = now - period_start_time_; elapsed >= kPeriod) {
      const uint64_t period_packet_count = packet_count - std::exchange(period_start_count_, packet_count);
      const Duration packet_interval = elapsed / static_cast<int64_t>(period_packet_count + 1);
      delay_ = packet_interval > kMaxDelay / 4 ? 0s : packet_interval * batch_packet_count_;
      period_start_time_ = now;
    }
    const uint64_t turn_packet_count = packet_count - std::exchange(turn_start_count_, packet_count);
    if (turn_packet_count == 0 || has_unread_packets) return kInfinitePast;
    if (!is_passive) active_time_ = now;
    return now + std::min(delay_, now - active_time_ > kPeriod ? kMaxPassiveDelay : kMaxDelay);
  }
  /// False if the packets are too sparse to be delayed.
  bool has_dense_traffic() const { return delay_ > 0s; }
  /// The longest sleep for which the socket's buffer suffices.
  Duration get_buffer_duration() const { return has_dense_traffic() ? delay_ : Duration::max(); }

 private:
  /// Lets a batch fill at most a third of the socket buffer, the kernel's overhead included.
  static constexpr uint32_t kBufferBytesPerPacket = 7500;
  static constexpr Duration kMaxDelay = 1500us;
  /// The group's rate estimate uses the kernel's arrival times, so this delay does not look like a queue.
  static constexpr Duration kMaxPassiveDelay = 8ms;
  static constexpr Duration kPeriod = 10ms;

  int64_t batch_packet_count_;
  TimePoint period_start_time_;
  TimePoint active_time_;
  uint64_t period_start_count_ = 0;
  uint64_t turn_start_count_ = 0;
  Duration delay_{};
};

/// The same by the number of bytes. A turn of the loop finds the CPU's caches cold, and costs as much as 200 kB of
/// data.
class RecordCoalescer {
 public:
  struct Limits {
    Duration max_delay;
    /// Less than the loop can transfer in one turn, so that the delay shrinks whenever it limits the rate.
    uint64_t max_batch_size;
  };
  /// For streams, and for a connection whose send queue is full.
  static constexpr Limits kLowLatencyLimits{4ms, 768 * kKiB};
  /// For datasets. See journal/cpu-per-byte.md.
  static constexpr Limits kBulkLimits{16ms, 3 * kMiB};

  /// Takes the cumulative size of the sent and received data after a loop turn that began at `now`.
  void record_turn(uint64_t transferred_size, TimePoint now) {
    const Duration elapsed = now - period_start_time_;
    if (elapsed < kPeriod) return;
    rate_ = Rate::from_bytes(transferred_size - std::exchange(period_start_size_, transferred_size), elapsed);
    period_start_time_ = now;
  }
  /// Returns the least time from the start of one turn to the start of the next.
  Duration compute_delay(const Limits& limits) const {
    const uint64_t size = rate_.get_byte_count(limits.max_delay);
    if (size < kMinBatchSize) return 0s;
    return limits.max_delay * static_cast<int64_t>(limits.max_batch_size) /
           static_cast<int64_t>(std::max(size, limits.max_batch_size));
  }

 private:
  /// With less, few events would share a turn.
  static constexpr uint64_t kMinBatchSize = 128 * kKiB;
  static constexpr Duration kPeriod = 20ms;

  TimePoint period_start_time_;
  uint64_t period_start_size_ = 0;
  Rate rate_;
};

}  // namespace treecast
