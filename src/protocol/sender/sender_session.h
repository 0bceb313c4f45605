#pragma once

#include "protocol/head/parent_role.h"
#include "protocol/identity/group_key_holder.h"
#include "protocol/identity/receipts.h"
#include "protocol/identity/summary_verifier.h"
#include "protocol/sender/absent_member_inviter.h"
#include "protocol/sender/claim_ledger.h"
#include "protocol/sender/ejection_excess.h"
#include "protocol/sender/ejection_policy.h"
#include "protocol/sender/label_election.h"
#include "protocol/sender/membership.h"
#include "protocol/sender/notice_sender.h"
#include "protocol/sender/rate_governor.h"
#include "protocol/sender/sender_operation.h"
#include "protocol/sender/transmitter.h"
#include "protocol/stream/fork_detector.h"
#include "protocol/stream/leadership_check.h"
#include "protocol/stream/resume_check.h"

namespace treecast {

class TimelineRecorder;

/// One run of the sender for a dataset or a stream, from the first offer to the verdict.
///
///   announcing --members have joined--> sending --all remaining members have published--> verdict --> finished
class SenderSession final : public SenderOperation {
 public:
  /// What a session passes to the one that continues on the same source and journal with another roster.
  struct Handover {
    TimePoint start_time;
    Offset confirmed_end = 0;
    uint64_t notice_floor = 0;
    std::vector<std::string> seen_names;
  };

  struct Inputs {
    Announcement announcement;  ///< Its generation is already durable.
    SenderPolicy policy;
    std::shared_ptr<const Topology> topology;
    const Signer& signer;
    LogSource& source;
    MembershipJournal& journal;
    RosterQuorum& quorum;
    std::optional<Signed<LabelBinding>> known_binding;  ///< An earlier run's Verdict::conflicting_binding.
    bool is_resumed = false;                            ///< An earlier run has stored the transfer.
    TimelineRecorder* timeline = nullptr;               ///< May be null.
  };

  SenderSession(Environment& environment, const Inputs& inputs, TimePoint now,
                const std::optional<Handover>& handover = std::nullopt);
  SenderSession(const SenderSession&) = delete;
  SenderSession& operator=(const SenderSession&) = delete;

  void handle_message(const Message& message, const Address& source_address, TimePoint now) override;
  TimePoint poll(TimePoint now) override;

  /// Fails the send and tells the members not to publish.
  void cancel(TimePoint now);
  /// Fails the send resumably, unless it has a verdict.
  void fail(std::string failure, TimePoint now);
  /// While `is_blocked`, the label is neither proposed nor committed.
  void set_election_blocked(bool is_blocked) { is_election_blocked_ = is_blocked; }
  bool eject_member(MemberIndex member) override;
  /// Repeats a decision of an earlier sender, unless it would exceed max_ejected_count.
  void repeat_ejection(const Fault& fault) { membership_.eject(fault); }
  bool is_announced() const { return is_announced_; }

  const Announcement& get_announcement() const { return context_.get_announcement(); }
  /// False until the members have agreed that a stream may resume. Its source must sign no frame before that.
  bool accepts_input() const { return !resume_check_; }
  SessionProgress get_progress() const override;
  std::vector<std::string> list_removed_names() const { return notice_sender_.list_removed_names(); }
  /// Returns nullopt after the verdict, and while a decision is on its way to the journal.
  std::optional<Handover> prepare_handover() const;

 private:
  void handle_report(const Report& report, TimePoint now);
  void handle_refusal(const Refusal& refusal, MemberIndex origin, TimePoint now);
  /// Fails the run for `held`, which `holder` has.
  void yield_to_newer_run(const Announcement& held, std::string_view holder, TimePoint now);
  /// Fails the run if the record supersedes it, or revokes its label or its contents.
  /// Adds the contents to the revocations that lack them, as those of earlier releases may.
  void complete_revocations(TimePoint now);
  bool allows_revoked_contents() const;
  /// True if enough members have refused the transfer for a generation that the sender cannot verify.
  bool record_unproven_refusal(MemberIndex origin);
  void check_desired_state(TimePoint now);
  /// A stream with data must not leave the members that have confirmed it without their consent.
  bool awaits_roster_change() const {
    return is_continued_stream_ && quorum_.awaits_other_roster() && !transmitter_.is_started();
  }
  /// A repeated push must not fence a later run before it has read whether there is one.
  bool awaits_first_read() const { return !policy_.superseding_generations.empty() && !quorum_.is_roster_final(); }
  /// Fails a repeated push if the record shows a command that began after its first attempt.
  void check_superseding_commands(TimePoint now);
  /// Earlier ejections can exceed the limit of a resumed or reloaded push.
  bool exceeds_ejection_limit() const {
    return !context_.is_stream() && membership_.get_ejected_count() > policy_.max_ejected_count;
  }
  /// After a roster change, a stream's earlier ejections can leave members that a take-over's majority would not
  /// include.
  bool is_confirmation_suspended() const {
    return context_.is_stream() &&
           membership_.get_ejected_count() > std::max<size_t>(policy_.max_ejected_count, members_.size() / 2);
  }
  void start_vote(TimePoint now);
  void poll_resume_check(PollTimer& timer);
  void poll_before_announcement(PollTimer& timer);
  void answer_extent_query(const ExtentQuery& query, MemberIndex origin) const;
  void poll_fork_detector(PollTimer& timer);
  void poll_election(PollTimer& timer);
  RateGovernor::Decision find_rate_limit() const;
  /// See SenderState::limit.
  std::optional<TimeCause> find_time_cause() const;
  bool is_disconnected() const;
  void process_reports(TimePoint now);
  void advance_tick(TimePoint now);
  void apply_policy(TimePoint now);
  /// Returns the cause if a push cannot stay within --max-ejected with these further ejections.
  std::optional<std::string> describe_excess(const std::vector<Fault>& ejections) const;
  void poll_excess(const std::vector<Fault>& ejections, TimePoint now);
  void start_when_joined(PollTimer& timer);
  void release_confirmed_data(TimePoint now);
  /// See RevocationProposal.
  bool is_revocation_proposed() const;
  std::string describe_revocation_proposal() const;
  std::optional<std::string> find_failure(TimePoint now) const;
  void announce(TransferPhase phase, const std::optional<Signed<LabelBinding>>& binding, TimePoint now);
  void announce_cancellation(TimePoint now);
  /// Sets Announcement::has_failed, unless the run has another outcome or a later run replaces it.
  void announce_failure(TimePoint now);
  void poll_after_verdict(PollTimer& timer);
  /// Asks further members until enough have stored the verdict. Returns false once they have, or after the timeout.
  bool poll_verdict_storage(PollTimer& timer);

  TransferContext context_;
  const SenderPolicy policy_;
  const Signer& signer_;
  LogSource& source_;
  const MembershipJournal& journal_;
  RosterQuorum& quorum_;
  TimelineRecorder* const timeline_;
  const bool is_continued_stream_ = context_.is_stream() && source_.get_status().produced_end > 0;
  const bool has_handover_;

  GroupKeyHolder group_key_{context_, signer_};
  SummaryVerifier summary_verifier_{context_, source_};
  ReceiptCollector receipt_collector_{context_, members_};
  ParentRole parent_role_;
  ClaimLedger ledger_;
  Membership membership_;
  EjectionPolicy ejection_policy_;
  NoticeSender notice_sender_;
  AbsentMemberInviter inviter_;
  RateGovernor governor_;
  Transmitter transmitter_;
  ForkDetector fork_detector_{context_, source_};
  LeadershipCheck leadership_check_{context_, ledger_};
  std::optional<ResumeCheck> resume_check_;  ///< Set until it has passed.
  LabelElection election_;
  std::optional<EjectionExcess> excess_;
  ConditionTimer excess_election_wait_;

  SubtreeStatistics statistics_;
  std::vector<ConditionSet> conditions_;
  Offset confirmed_end_;                       ///< See SessionProgress.
  std::optional<MemberIndex> slowest_member_;  ///< The remaining member with the lowest confirmed offset.
  bool has_new_report_ = false;
  bool is_rate_stale_ = false;
  TimePoint start_time_;
  TimePoint join_time_ = kInfiniteFuture;  ///< When the latest member joined.
  TimePoint tick_time_;
  TimePoint verdict_tick_time_ = kInfinitePast;
  TimePoint sample_time_ = kInfinitePast;  ///< When poll_verdict_storage() extends its sample.
  uint64_t tick_byte_count_ = 0;
  std::pair<uint64_t, bool> checked_state_;  ///< The record's revision, and whether the checksum was known.
  bool is_announced_ = false;
  bool is_election_blocked_ = false;
  bool has_logged_roster_wait_ = false;
  bool was_confirmation_suspended_ = false;
  bool are_revocations_complete_ = false;
  RangeSet refusing_members_;                                          ///< See record_unproven_refusal().
  std::optional<MemberIndex> revocation_holder_;                       ///< Has refused the label as revoked.
  std::optional<std::pair<MemberIndex, TimePoint>> unproven_refusal_;  ///< The latest, with its origin.
};

}  // namespace treecast
