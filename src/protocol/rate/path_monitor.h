#pragma once

#include <array>

#include "protocol/timing.h"

namespace treecast {

/// Congestion signals of the worst of a receiver's paths, over one sampling interval.
struct PathSignals {
  Duration queueing_delay{};     ///< The interval's minimum, so that only a standing queue counts.
  double loss = 0;               ///< The measured loss fraction less three standard deviations.
  uint64_t sent_byte_count = 0;  ///< Summed over the paths, as is lost_byte_count.
  uint64_t lost_byte_count = 0;
  /// The parent with the longest queue is the sender, and it sends no more than one copy.
  bool is_queue_at_sender = false;

  bool has_queue() const { return queueing_delay > 1ms; }
};

/// Measures the queueing delay, loss and reordering of the packets from one parent or one group source.
/// Only differences between one-way delays are used, so the two clocks need not agree.
class PathMonitor {
 public:
  /// Takes a heartbeat or beacon, with the cumulative payload that the source sent before it.
  void record_count(Timestamp timestamp, uint64_t sent_byte_count, TimePoint now);
  /// Ignores a packet whose timestamp does not fit the counts' clock: a replay, or another source's with the same tag.
  void record_data(Timestamp timestamp, uint64_t payload_size, TimePoint now);
  /// Merges this path's signals into `signals` and starts the next interval.
  void take_signals(PathSignals& signals, uint32_t packet_size, TimePoint now);

  Timestamp get_latest_timestamp() const { return latest_timestamp_; }
  /// A moving average of queueing delay and loss on one scale, for comparing paths.
  double get_congestion_level() const { return congestion_level_; }
  /// How long to wait before a gap counts as loss.
  Duration get_reordering_delay() const { return 1ms + reordering_extent_ * 5 / 4; }

 private:
  static constexpr Duration kNoDelay = Duration::max();

  Duration compute_delay(Timestamp timestamp, TimePoint now) const;
  void record_delay(Timestamp timestamp, Duration delay);
  void shift_delays(Duration shift);
  void take_loss(PathSignals& signals, uint32_t packet_size, TimePoint now);

  Timestamp clock_difference_ = 0;  ///< Arrival time less timestamp of the first packet; delays are relative to it.
  Timestamp latest_timestamp_ = 0;
  Duration latest_delay_{};
  Duration reordering_extent_{};
  Duration interval_min_delay_ = kNoDelay;
  /// Of the latest bursts' first packets. A slow path has too few bursts in one interval to show a standing queue.
  std::array<Duration, 6> burst_delays_{};
  Timestamp burst_timestamp_ = 0;
  std::array<Duration, 2> base_delays_{kNoDelay, kNoDelay};  ///< Minima of two periods, so that clock drift ages out.
  TimePoint base_period_end_ = kInfinitePast;

  uint64_t received_byte_count_ = 0;  ///< Not yet matched with sent bytes.
  std::optional<uint64_t> source_byte_count_;
  uint64_t unsampled_sent_count_ = 0;
  uint64_t unsampled_lost_count_ = 0;
  double congestion_level_ = 0;
  double loss_ = 0;
  TimePoint loss_expiry_ = kInfinitePast;
};

}  // namespace treecast
