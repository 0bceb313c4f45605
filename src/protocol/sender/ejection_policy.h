#pragma once

#include <map>

#include "protocol/sender/outage_monitor.h"
#include "protocol/sender/sender_policy.h"
#include "protocol/sender/sender_status.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// Decides whom to eject or readmit. Its timers run only while the sender itself runs and receives reports, so the
/// sender's own outage ejects nobody.
class EjectionPolicy {
 public:
  struct Decisions {
    std::vector<Fault> ejections;
    std::vector<MemberIndex> readmissions;
  };

  EjectionPolicy(const TransferContext& context, const SenderPolicy& policy, const std::vector<MemberRecord>& members,
                 TimePoint now)
      : context_(context), policy_(policy), members_(members), timers_(members.size()), evaluation_time_(now) {}

  void record_feedback() { feedback_silence_ = {}; }
  void record_faults(const std::vector<Fault>& faults, TimePoint now);
  void record_conditions(const std::vector<ConditionSet>& conditions);
  /// Most members can store `size` bytes above the release point, so a stream's buffer counts as full at that size.
  void set_spool_window(uint64_t size) { spool_window_ = std::clamp<uint64_t>(size, 1, kMaxOffset); }
  /// Call at least every kHeartbeatInterval.
  Decisions evaluate(SourceStatus source, TimePoint now);
  /// How long the sender has run without receiving a report.
  Duration get_feedback_silence() const { return feedback_silence_; }
  bool has_unread_spool(MemberIndex member) const { return members_with_unread_spool_.contains_value(member); }

 private:
  struct MemberTimers {
    Duration silence{};
    Duration lag{};  ///< Time spent over half a stream buffer behind the majority, or blocking it without progress.
    Offset confirmed_end = 0;  ///< At the previous evaluation of a stream's buffer.
    OutageMonitor outages;
    TimePoint outage_time = kInfinitePast;  ///< Of its latest silence of kMinOutageTime, even if it is not awaited.
  };
  struct ReportedFault {
    Fault fault;
    TimePoint time;
  };
  /// Of a rack, a site or the fleet.
  struct ScopeProgress {
    uint32_t member_count = 0;  ///< Those that are awaited, or have reported recently.
    uint32_t outage_count = 0;  ///< The members with a recent outage.
    Offset leading_end = 0;     ///< The highest confirmed offset among the others.
  };

  void evaluate_faults(Decisions& decisions, TimePoint now);
  /// Returns the member's rate if its outages keep it below the floor.
  std::optional<Rate> sample_outages(MemberIndex member, Duration elapsed);
  void evaluate_outages(std::span<const std::pair<MemberIndex, Rate>> suspects, Decisions& decisions) const;
  /// True if neither a shared link nor a lack of data explains the member's low rate across its outages.
  bool has_own_outages(MemberIndex member, const ScopeProgress& rack, const ScopeProgress& site,
                       const ScopeProgress& fleet) const;
  void evaluate_absent_members(Decisions& decisions) const;
  /// The offset that all remaining members but a slow minority have confirmed. It leaves out the members below
  /// `release_offset`, if --max-ejected permits their ejection.
  Offset find_majority_end(Offset release_offset) const;
  void evaluate_stream_buffer(const SourceStatus& source, Offset majority_end, Duration elapsed, Decisions& decisions);
  void evaluate_readmissions(const SourceStatus& source, Offset majority_end, Decisions& decisions) const;
  Fault describe_absence(MemberIndex member) const;
  /// False once a member is ejected, or has confirmed the whole log and so may fall silent.
  bool is_awaited(MemberIndex member) const {
    return !members_[member].is_ejected() && !members_[member].published_time;
  }

  const TransferContext& context_;
  const SenderPolicy& policy_;
  const std::vector<MemberRecord>& members_;
  std::vector<MemberTimers> timers_;
  std::map<MemberIndex, ReportedFault> faults_;
  RangeSet faulted_members_;  ///< Have been in faults_ at any time.
  RangeSet members_awaiting_release_;
  RangeSet members_with_unread_spool_;
  uint64_t spool_window_ = kMaxOffset;
  TimePoint evaluation_time_;
  /// A silent or unfinished member may hold the only copy for a rollback, so kDataExpired ejects nobody before this.
  TimePoint earliest_expiry_time_ = kInfinitePast;
  Duration feedback_silence_{};
};

}  // namespace treecast
