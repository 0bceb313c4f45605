#pragma once

#include "protocol/head/parent_role.h"
#include "protocol/sender/absent_member_inviter.h"
#include "protocol/sender/claim_ledger.h"
#include "protocol/sender/ejection_policy.h"
#include "protocol/sender/label_election.h"
#include "protocol/sender/membership.h"
#include "protocol/sender/notice_sender.h"
#include "protocol/sender/rate_governor.h"
#include "protocol/sender/removal_notifier.h"
#include "protocol/sender/transmitter.h"
#include "protocol/sender/vote_collector.h"
#include "protocol/stream/fork_detector.h"

namespace treecast {

/// One run of the sender for a dataset or a stream, from the first offer to the verdict.
///
///   announcing --members have joined--> sending --all remaining members have published--> verdict --> finished
class SenderSession {
 public:
  /// What a session passes to the one that continues on the same source and journal with another roster.
  struct Handover {
    TimePoint start_time;
    Offset confirmed_end = 0;
    std::vector<std::string> seen_names;
  };

  struct Inputs {
    Announcement announcement;  ///< Its generation is already durable.
    SenderPolicy policy;
    std::shared_ptr<const Topology> topology;
    const Signer& signer;
    LogSource& source;
    MembershipJournal& journal;
    std::optional<Signed<LabelBinding>> known_binding;  ///< An earlier run's Verdict::conflicting_binding.
    std::shared_ptr<const Topology> voter_topology;     ///< The whole roster, if `topology` is a part of it.
  };

  SenderSession(Environment& environment, const Inputs& inputs, TimePoint now,
                const std::optional<Handover>& handover = std::nullopt);
  SenderSession(const SenderSession&) = delete;
  SenderSession& operator=(const SenderSession&) = delete;

  void handle_message(const Message& message, const Address& source_address, TimePoint now);
  /// Sends what is due and returns the next deadline. Also call after each batch of messages or completions.
  TimePoint poll(TimePoint now);

  /// Fails the send and tells the members not to publish.
  void cancel(TimePoint now);
  /// Returns false if the member is already ejected or the ejection would exceed max_ejected_count.
  bool eject_member(MemberIndex member);

  const Announcement& get_announcement() const { return context_.get_announcement(); }
  const std::optional<Verdict>& get_verdict() const { return verdict_; }
  /// True once the verdict and the notices have been passed on, at most about a second after the verdict.
  bool is_finished() const { return is_finished_; }
  /// Set if the run failed at its start because receivers hold this later generation, as after the loss of the
  /// sender's state. A new session with a higher generation succeeds.
  std::optional<uint64_t> get_blocking_generation() const { return blocking_generation_; }
  SessionProgress get_progress() const;
  const ConditionHistory& get_condition_history() const { return condition_history_; }
  /// Indexed by MemberIndex.
  const std::vector<MemberRecord>& get_members() const { return members_; }
  std::vector<std::string> list_removed_names() const { return removal_notifier_.list_removed_names(); }
  /// Returns nullopt after the verdict, and while a decision is on its way to the journal.
  std::optional<Handover> prepare_handover() const;
  /// Returns the events since the last call.
  std::vector<MemberEvent> take_events();

 private:
  void handle_report(const Report& report, TimePoint now);
  void handle_voter_message(const Message& message, const Address& source_address, TimePoint now);
  void handle_refusal(const Refusal& refusal, const TransferContext& refused, MemberIndex origin, TimePoint now);
  void answer_extent_query(const ExtentQuery& query, MemberIndex origin) const;
  void poll_fork_detector(PollTimer& timer);
  void poll_election(PollTimer& timer);
  RateGovernor::Decision find_rate_limit() const;
  bool is_disconnected() const;
  void process_reports(TimePoint now);
  void advance_tick(TimePoint now);
  void apply_policy(TimePoint now);
  void start_when_joined(PollTimer& timer);
  void release_confirmed_data(TimePoint now);
  std::optional<std::string> find_failure(TimePoint now) const;
  void fail(std::string failure, TimePoint now);
  void announce(TransferPhase phase, const std::optional<Signed<LabelBinding>>& binding);
  void announce_cancellation();
  void poll_after_verdict(PollTimer& timer);

  TransferContext context_;
  const SenderPolicy policy_;
  const Signer& signer_;
  LogSource& source_;
  const MembershipJournal& journal_;
  std::vector<MemberRecord> members_;
  std::vector<MemberEvent> events_;

  ParentRole parent_role_;
  ClaimLedger ledger_;
  Membership membership_;
  EjectionPolicy ejection_policy_;
  NoticeSender notice_sender_;
  RemovalNotifier removal_notifier_{context_, signer_, journal_};
  AbsentMemberInviter inviter_;
  RateGovernor governor_;
  Transmitter transmitter_;
  ForkDetector fork_detector_{context_, source_};
  std::unique_ptr<VoteCollector> vote_collector_;  ///< Null unless other members than the push's vote.
  LabelElection election_;

  SubtreeStatistics statistics_;
  std::vector<ConditionSet> conditions_;
  ConditionHistory condition_history_;
  Offset confirmed_end_;                       ///< See SessionProgress.
  std::optional<MemberIndex> slowest_member_;  ///< The remaining member with the lowest confirmed offset.
  bool has_new_report_ = false;
  bool is_rate_stale_ = false;
  TimePoint start_time_;
  TimePoint join_time_ = kInfiniteFuture;  ///< When the latest member joined.
  TimePoint tick_time_;
  uint64_t tick_byte_count_ = 0;
  std::optional<Verdict> verdict_;
  std::optional<uint64_t> blocking_generation_;
  bool has_unproven_refusal_ = false;
  bool is_finished_ = false;
};

}  // namespace treecast
