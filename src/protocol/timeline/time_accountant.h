#pragma once

#include "protocol/timeline/account_relay.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// Assigns each moment of a member's transfer to one TimeCause, and reports that with its children's accounts.
class TimeAccountant {
 public:
  /// What only the member's fetching knows.
  struct Sample {
    bool is_backlogged = false;           ///< It requests less because received bytes wait for storage.
    std::optional<TimeCause> wait_cause;  ///< Unset if it lacks nothing that the sender has sent.
    uint64_t received_size = 0;           ///< Since the start of the session.
  };

  TimeAccountant(const TransferContext& context, const Replica& replica, TimePoint now);

  /// True if add_sample() should be called, which is also the case once after the member has finished.
  bool is_sample_due(TimePoint now) const;
  /// The time of an ejected member delays no verdict, so it does not count.
  void add_sample(const Sample& sample, bool is_ejected, TimePoint now);
  /// Takes a child's report that is not stale.
  void handle_report(const Report& report, TimePoint now);
  /// Adds this member's account, and the sites' accounts for the binding with `parent_token`.
  void add_to_summary(Summary& summary, Token parent_token);

 private:
  /// Measures whether one offset follows another within kMaxLag.
  class LagDetector {
   public:
    bool update(Offset leading_end, Offset following_end, TimePoint now);

   private:
    Offset target_end_ = 0;
    TimePoint target_time_;
    bool is_lagging_ = false;
  };

  bool is_finished() const { return replica_.get_status().published_digest.has_value(); }
  TimeCause find_cause(const Sample& sample, Duration interval, TimePoint now);
  bool is_cpu_busy(CpuScope scope, TimePoint now) const;

  const TransferContext& context_;
  const Replica& replica_;
  const TimePoint start_time_;
  TimePoint sample_time_;
  LagDetector reception_lag_;
  LagDetector storage_lag_;
  MemberAccount account_;
  SiteAccount counted_;  ///< This member's sizes, as far as writer_ has them.
  bool is_ejected_ = false;
  AccountReader reader_;
  AccountWriter writer_;
};

}  // namespace treecast
