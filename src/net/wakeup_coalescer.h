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

/// The same for TCP connections. A turn of the loop finds the CPU's caches cold, and costs as much as 100 kB of data.
class RecordCoalescer {
 public:
  /// Takes the cumulative size of the sent and received records after a loop turn that began at `now`. Returns the
  /// earliest time for the next turn.
  TimePoint compute_wake_time(uint64_t transferred_size, bool has_send_backlog, TimePoint now) {
    if (const Duration elapsed = now - period_start_time_; elapsed >= kPeriod) {
      const Rate rate =
          Rate::from_bytes(transferred_size - std::exchange(period_start_size_, transferred_size), elapsed);
      const uint64_t max_size = rate.get_byte_count(kMaxDelay);
      delay_ = max_size < kMinBatchSize
                   ? 0s
                   : kMaxDelay * int64_t{kMaxBatchSize} / static_cast<int64_t>(std::max(max_size, kMaxBatchSize));
      period_start_time_ = now;
    }
    return has_send_backlog || delay_ == 0s ? kInfinitePast : now + delay_;
  }

 private:
  /// With less, few events would share a turn.
  static constexpr uint64_t kMinBatchSize = 128 * kKiB;
  /// Less than a connection transfers in one turn, so that the delay shrinks whenever it limits the rate.
  static constexpr uint64_t kMaxBatchSize = 768 * kKiB;
  static constexpr Duration kMaxDelay = 4ms;
  static constexpr Duration kPeriod = 20ms;

  TimePoint period_start_time_;
  uint64_t period_start_size_ = 0;
  Duration delay_{};
};

}  // namespace treecast
