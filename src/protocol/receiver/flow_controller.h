#pragma once

#include "protocol/receiver/backlog_limiter.h"
#include "protocol/receiver/request_rates.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// How much and how fast one receiver can receive: its window, the rate that it reports to the sender, the rates that
/// it asks of its parents, and whether it has fallen behind the others.
class FlowController {
 public:
  FlowController(const TransferContext& context, const Replica& replica, RateControllerKind kind, TimePoint now);

  /// Takes the arrived bytes that were not duplicates. `end` is the offset after the packet.
  void record_arrival(uint64_t byte_count, Offset end, bool is_from_group);
  void record_skip(uint64_t byte_count);
  bool is_sample_due(PollTimer& timer);
  /// `is_background`: the receiver catches up outside the transfer, at the catch-up rate at most.
  void take_sample(const PathSignals& signals, bool is_background, TimePoint now);

  /// The receiver requests bytes below this offset, and drops those that are more than a margin above it.
  Offset get_window_end() const { return replica_.get_status().consumed_end + window_span_; }
  /// In log bytes, of which skipped ones need no RAM.
  uint64_t get_window_span() const { return window_span_; }
  bool is_acceptable(Range offsets) const { return offsets.end <= get_window_end() + window_size_ / 8; }

  const RateEstimate& get_estimate() const { return estimate_; }
  /// Keeps each stripe's requests a small fraction of its data packets, so that a lower rate also lowers control
  /// traffic.
  Duration get_min_request_interval() const { return min_request_interval_; }
  Rate get_path_limit() const { return network_estimate_.rate; }
  Rate get_goodput() const { return goodput_; }
  Rate get_request_rate(StripeIndex stripe, bool is_relay) const { return request_rates_.get_rate(stripe, is_relay); }
  /// True if the receiver is slower than the sender or far behind it. Group packets would then only congest its link
  /// or fall outside its window.
  bool is_lagging() const { return is_overloaded_ || is_catching_up_; }
  /// True if the receiver lacked few of the sent bytes at its latest sample.
  bool is_in_step() const { return is_in_step_; }
  /// How long the receiver's paths or storage have been much slower than the sender.
  Duration get_overload_time(TimePoint now) const { return overload_.get_duration(now); }

 private:
  /// Bytes sent and not yet stored, in which skipped bytes count at a fraction of their size.
  struct Lag {
    uint64_t missing_size = 0;
    uint64_t unstored_size = 0;  ///< Received in order.
    uint64_t distance = 0;       ///< From the first unstored byte to the last sent one.

    /// From the first missing byte to the last sent one.
    uint64_t get_unordered_size() const { return distance - std::min(distance, unstored_size); }
  };

  Offset get_sent_end() const { return std::max(arrived_end_, context_.sender.sent_end); }
  uint64_t count_skipped(Range offsets) const;
  uint64_t compute_weighted_size(Range offsets) const;
  Lag measure_lag() const;
  uint64_t get_lag_allowance() const;
  void update_window();
  void update_storage_rate(const Lag& lag, Duration interval);
  Rate compute_missing_drain_rate(const Lag& lag) const;
  void update_estimate(const Lag& lag, Duration interval, TimePoint now);
  void update_lagging(const Lag& lag, TimePoint now);
  void update_request_rates(const Lag& lag, Rate group_goodput, bool is_background);

  const TransferContext& context_;
  const Replica& replica_;
  std::unique_ptr<RateController> rate_controller_;
  BacklogLimiter backlog_limiter_;

  TimePoint sample_time_;
  TimePoint log_time_ = kInfinitePast;
  uint64_t sample_byte_count_ = 0;
  uint64_t sample_group_byte_count_ = 0;
  uint64_t polled_byte_count_ = 0;
  Offset sample_consumed_end_ = 0;
  Offset arrived_end_ = 0;

  Rate goodput_;
  Rate sustained_goodput_;
  bool is_from_group_ = false;
  bool is_starting_ = true;
  Rate storage_rate_;
  bool is_storage_busy_ = false;
  Duration storage_busy_time_{};
  RateEstimate network_estimate_;
  RateEstimate estimate_;
  Rate own_limit_;  ///< Of the receiver's own paths and storage, whatever its parents deliver.
  uint64_t window_size_ = 0;
  uint64_t window_span_ = 0;
  RequestRates request_rates_;
  std::optional<uint32_t> head_stripes_;  ///< The stripes with planned children; unset until the roster has arrived.
  Duration min_request_interval_{};

  bool is_in_step_ = false;
  bool is_overloaded_ = false;
  bool is_catching_up_ = false;
  ConditionTimer deficit_;
  ConditionTimer overload_;
  ConditionTimer recovery_;
};

}  // namespace treecast
