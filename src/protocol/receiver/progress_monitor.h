#pragma once

#include "protocol/rate/leaky_timer.h"
#include "protocol/rate/rate_estimator.h"

namespace treecast {

/// A member's position at its live cursor, in bytes.
struct ProgressSample {
  Duration interval{};
  Rate sender_rate;
  Duration round_trip_time{};  ///< To the nearest parent, so mostly the queues of the member's own link.
  bool is_group_path_overloaded = false;
  Duration group_delay{};  ///< See GroupListener::get_backlog_delay().
  uint64_t window_size = 0;
  uint64_t arrived_size = 0;     ///< New bytes during the interval, at either cursor.
  uint64_t distance = 0;         ///< From the first unstored byte to the last sent one.
  uint64_t missing_size = 0;     ///< Sent and not received.
  uint64_t transit_size = 0;     ///< Sent after the last byte that has arrived.
  uint64_t queued_size = 0;      ///< The part of missing_size that waits in the group's socket.
  uint64_t obtainable_size = 0;  ///< Requested from parents that hold it, as far as most stripes have such a backlog.
  uint64_t unstored_size = 0;    ///< Whole frames that wait for storage.
  bool is_awaiting_local_job = false;  ///< See ReplicaStatus. Counts as an outage, and not as a low rate.
};

/// A larger backlog of storage stays in the group's socket, so that the window has room for
/// repairs.
constexpr uint64_t compute_max_backlog_size(uint64_t window_size) { return window_size * 3 / 8; }

/// The one measure of a member's progress: how many seconds of data it is behind. From that follow the rate that it
/// asks of the sender, and whether it can follow the sender at all.
class ProgressMonitor {
 public:
  /// `cycle_size` is one run of each stripe, by which the stripes are out of step in any case.
  ProgressMonitor(uint64_t cycle_size, bool has_group);

  void add_sample(const ProgressSample& sample);
  /// Lets the member follow the sender again before it has gained the lost time. Failing at that is no relapse.
  void end_lagging();

  Rate get_goodput() const { return goodput_; }
  Rate get_peak_goodput() const { return peak_goodput_; }
  /// The rate of the bytes that arrive and do not queue for storage.
  Rate get_progress_rate() const { return Rate::from_bytes(static_cast<uint64_t>(std::max(progress_rate_, 0.0)), 1s); }
  /// The bytes that wait for the member: at its parents, in its socket or for its storage.
  uint64_t get_backlog_size() const { return backlog_size_; }
  /// The sender's rate at which the member's backlog would settle at its target.
  const RateEstimate& get_backlog_limit() const { return backlog_limit_; }
  /// True if the group's packets arrive faster than the member's CPU or disk takes them.
  bool is_overloaded() const;
  /// The back-fill that the member can fetch, or serve, without delaying the group's data.
  Rate get_spare_rate() const { return spare_rate_; }
  /// True if the member is behind its own parents, so that its link, CPU or disk is the limit.
  bool is_slow() const { return is_slow_; }
  /// True if the member has kept falling behind the sender although data arrived, wherever the limit is.
  bool is_lagging() const { return is_lagging_; }
  /// True if the member could follow the sender, but has missed much, as after a late start, an outage or an overload.
  bool needs_backfill() const { return needs_backfill_; }

 private:
  void update_backlog_limit(const ProgressSample& sample, double progress_size, uint64_t target_size);
  void update_overload(const ProgressSample& sample);
  void update_slowness(const ProgressSample& sample);
  void update_deficit(const ProgressSample& sample, double progress_size, uint64_t target_size, bool was_overloaded);
  void update_backfill_need(const ProgressSample& sample, uint64_t target_size);

  uint64_t cycle_size_;
  bool has_group_;
  LeakyTimer overload_;  ///< The time for which the group's socket has had a queue.
  Rate spare_rate_ = kUnlimitedRate;
  uint64_t unstored_size_ = 0;
  uint64_t backlog_size_ = 0;
  Rate goodput_;
  Rate peak_goodput_;
  double progress_rate_ = 0;  ///< Bytes per second that arrive and do not queue for storage.
  RateEstimate backlog_limit_{kUnlimitedRate};
  Duration deficit_{};    ///< The time lost to the sender while data arrived.
  Duration outage_time_;  ///< The time lost without arrivals, since the member was last in step.
  uint32_t lagging_count_ = 0;
  bool is_slow_ = false;
  bool is_lagging_ = false;
  bool needs_backfill_ = false;
};

}  // namespace treecast
