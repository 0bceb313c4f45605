#pragma once

#include "base/rate.h"
#include "protocol/timing.h"

namespace treecast {

/// What a path did with the batches between two points in its traffic.
struct PathSample {
  Duration send_interval{};     ///< By the source's clock. Positive.
  Duration arrival_interval{};  ///< Positive.
  uint64_t sent_size = 0;
  uint64_t received_size = 0;  ///< At most sent_size.
  uint64_t gap_size = 0;       ///< The mean size of a loss, which tells how much the lost fraction varies by chance.
  Duration queueing_delay{};   ///< The sample's minimum, so that only a standing queue counts.
  Duration jitter{};           ///< The mean change in delay from one batch to the next, as in RFC 3550.
  Duration delay_variation{};  ///< The mean of how far the delay both rises and falls within a sample.
};

/// Measures the delivery, delay and reordering of the packets from one group source.
/// Only differences between one-way delays are used, so the two clocks need not agree.
///
/// Clock drift and a growing queue both raise the one-way delay, but only a queue raises the round-trip time. While
/// the source replies to requests, the base delay therefore follows only drift. Otherwise it may rise at a bounded
/// rate, which also absorbs a standing queue.
class PathMonitor {
 public:
  /// Takes a beacon.
  void record_message(Timestamp timestamp, TimePoint now);
  /// Ignores a packet whose timestamp does not fit the messages' clock: a replay, or another source's with the same
  /// tag.
  void record_data(const DataHeader& header, uint64_t payload_size, TimePoint now);
  /// Takes a heartbeat in which the path's source replies to a request.
  void record_reply(Timestamp timestamp, Timestamp echoed_timestamp, TimePoint now);
  /// `is_persistent`: a lower rate has not removed the delay, so the route may have become longer.
  void set_delay_persistent(bool is_persistent) { is_delay_persistent_ = is_persistent; }
  /// Returns the latest complete sample, once.
  std::optional<PathSample> take_sample();

  /// The lost fraction of the last thousand or so packets.
  double get_loss() const { return loss_; }
  /// How long to wait before a gap counts as loss.
  Duration get_reordering_delay() const { return 1ms + reordering_extent_ * 5 / 4; }

 private:
  static constexpr Duration kNoDelay = Duration::max();
  static constexpr Duration kMaxDelayChange = 3s;
  static constexpr double kMinClockDrift = 250e-6;
  /// NTP slews each of two clocks by up to 500 ppm.
  static constexpr double kMaxClockDrift = 1200e-6;

  /// The first packet that arrived of a batch.
  struct Batch {
    Timestamp timestamp = 0;
    PathCount path_count = 0;
    TimePoint arrival_time = kInfinitePast;
    uint64_t received_size = 0;
  };

  /// The delays of a sample's batches.
  struct DelayRange {
    Duration min_delay{};
    Duration max_delay{};
    Duration max_rise{};
    Duration max_fall{};

    void add_delay(Duration delay);
  };

  Duration compute_delay(Timestamp timestamp, TimePoint now) const;
  void update_base_delay(Duration delay, TimePoint now);
  void shift_base_delay(Duration change);
  void record_delay(Timestamp timestamp, bool is_overtaken, TimePoint now);
  void record_batch(const Batch& batch);
  void restart_sample();

  std::optional<Timestamp> clock_difference_;  ///< Arrival time less timestamp, with empty queues.
  Timestamp latest_timestamp_ = 0;
  Duration latest_delay_{};
  Duration reordering_extent_{};
  Duration jitter_{};
  double loss_ = 0;
  uint64_t loss_sample_size_ = 0;
  TimePoint drift_time_;                 ///< Up to which clock_difference_ has been raised for drift.
  double clock_drift_ = kMinClockDrift;  ///< The rate at which clock_difference_ may rise.
  TimePoint period_start_time_;
  Duration period_min_delay_{};
  Duration previous_min_delay_{};
  Duration base_round_trip_time_ = kMaxDelayChange;
  TimePoint reply_time_ = kInfinitePast;
  bool is_delay_persistent_ = false;

  Batch batch_;
  PathSample sample_;
  DelayRange delay_range_;
  Duration delay_variation_{};
  uint64_t largest_gap_size_ = 0;
  uint64_t mean_gap_size_ = 0;
  uint32_t sample_batch_count_ = 0;
  std::optional<PathSample> complete_sample_;
};

}  // namespace treecast
