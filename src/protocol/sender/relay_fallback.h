#pragma once

#include "protocol/rate/leaky_timer.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// Suspends the group while relay is much faster. A limit on multicast can look like a shallow queue that all traffic
/// shares, so a trial of relay decides.
class RelayFallback {
 public:
  struct Sample {
    Duration interval{};
    Rate sent_rate;
    Rate pacing_rate;
    bool is_send_blocked = false;                     ///< The socket refused a batch for the group in this interval.
    RateLimitCause cause = RateLimitCause::kProbing;  ///< Of pacing_rate.
    bool is_group_policed = false;                    ///< According to most roots; see Request.
    bool is_demand_met = false;                       ///< The source or --max-rate limits the rate.
  };

  explicit RelayFallback(const TransferContext& context);

  void update(const Sample& sample, TimePoint now);
  bool is_group_suspended() const { return state_ != State::kGroup; }

 private:
  enum class State : uint8_t { kGroup, kTrial, kRelay };

  void end_trial(bool is_demand_met, TimePoint now);

  const TransferContext& context_;
  State state_ = State::kGroup;
  TimePoint state_end_time_ = kInfinitePast;  ///< For kGroup, the earliest start of a trial.
  Duration retry_interval_;
  LeakyTimer group_limit_;
  LeakyTimer met_demand_;
  Rate average_rate_;
  Rate group_rate_;  ///< average_rate_ at the start of the latest trial.
};

}  // namespace treecast
