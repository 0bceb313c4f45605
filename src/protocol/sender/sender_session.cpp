#include "protocol/sender/sender_session.h"

#include <utility>

#include "base/check.h"
#include "protocol/head/aggregation.h"
#include "protocol/objects/object_responder.h"
#include "protocol/rate/rate_estimator.h"
#include "protocol/sender/revoked_contents.h"
#include "protocol/state/verdict_reports.h"
#include "protocol/timeline/timeline_recorder.h"

namespace treecast {
namespace {

/// Sending starts without the absent members once nobody has joined for this long, plus the time for
/// kJoinRosterCount transmissions of the roster, which a head sends to all its children at once.
constexpr Duration kJoinTimeout = 400ms;
constexpr int kJoinRosterCount = 4;
/// The label is proposed about this long before the last byte is sent.
constexpr Duration kVoteLeadTime = 2s;
constexpr uint64_t kMinUnprovenRefusalCount = 3;
constexpr Duration kTickInterval = 50ms;
constexpr Duration kRosterWarningDelay = 1s;
constexpr Duration kMaxLingerTime = 1s;
constexpr Duration kSampleInterval = 1s;
/// `cancel` waits this long for the members to store a cancellation.
constexpr Duration kCancellationTimeout = 8s;
constexpr Duration kMaxVerdictOfferTime = 200ms;
/// Up to this fraction of the members may have a smaller spool window than the sender uses.
constexpr double kSpoolWindowQuantile = 0.25;

Signed<Announcement> sign_announcement(const SenderSession::Inputs& inputs,
                                       const std::optional<SenderSession::Handover>& handover) {
  Announcement announcement = inputs.announcement.with_topology(*inputs.topology);
  announcement.allows_revoked = inputs.policy.allows_revoked_contents;
  announcement.notice_floor = handover ? handover->notice_floor : announcement.generation;
  inputs.source.complete_announcement(announcement);
  return Signed<Announcement>::create(std::move(announcement), inputs.signer);
}

}  // namespace

SenderSession::SenderSession(Environment& environment, const Inputs& inputs, TimePoint now,
                             const std::optional<Handover>& handover)
    : SenderOperation(inputs.topology->roster.members.size()),
      context_{environment, sign_announcement(inputs, handover), kSenderIndex, inputs.topology},
      policy_(inputs.policy),
      signer_(inputs.signer),
      source_(inputs.source),
      journal_(inputs.journal),
      quorum_(inputs.quorum),
      timeline_(inputs.timeline),
      has_handover_(handover.has_value()),
      parent_role_(
          context_, [](TimePoint /*now*/) { return HeadState{.is_attached = true}; },
          [this](Offset offset, Offset /*reuse_end*/) {
            return StripeRoute{offset < source_.get_status().release_offset ? Prospect::kTrimmed : Prospect::kRouted,
                               kMaxOffset};
          }),
      ledger_(members_, events_),
      membership_(context_, inputs.journal, members_, events_, policy_.max_ejected_count),
      ejection_policy_(context_, policy_, members_, now),
      notice_sender_(context_, signer_, members_),
      inviter_(context_, members_, now),
      governor_(context_),
      transmitter_(context_, parent_role_, members_, source_),
      election_(context_, quorum_, signer_, source_.get_status(), inputs.known_binding),
      confirmed_end_(handover && context_.is_stream() ? handover->confirmed_end : source_.get_status().release_offset),
      start_time_(handover ? handover->start_time : now),
      tick_time_(now) {
  parent_role_.head.reserve_adoptions_for([this](MemberIndex member, TimePoint time) {
    return members_[member].last_seen_time && inviter_.is_unreported(member, time);
  });
  if (context_.is_stream() && inputs.is_resumed && !handover) {
    resume_check_.emplace(context_, quorum_.get_record().get_trusted_keys(), source_, members_,
                          quorum_.find_neighbour_budget(context_.topology->roster), policy_.eject_after, now);
  }
  start_vote(now);
  context_.sender.tick = 1;
  context_.sender.limit = TimeCause::kStartup;
  context_.sender.release_offset = source_.get_status().release_offset;
  governor_.update(statistics_, 0s, now);
  for (const Notice& notice : membership_.apply_durable_notices()) notice_sender_.enqueue_notice(notice);
  for (const Notice& notice : membership_.record_roster_change(quorum_.get_whole_roster()))
    notice_sender_.enqueue_notice(notice);
  for (const std::string& name : handover.value_or(Handover()).seen_names) {
    if (const auto member = context_.topology->roster.find_member(name))
      members_[*member].was_seen_before_reload = true;
  }
}

// The announcement names the roster that a take-over fences, so it must not precede the roster change.
void SenderSession::start_vote(TimePoint now) {
  const std::string& label = context_.get_announcement().transfer.version;
  quorum_.start_vote(label, context_.topology.get());
  is_announced_ = !resume_check_ && !awaits_roster_change() && !awaits_first_read();
  is_announced_ ? quorum_.add_announcement(context_.signed_announcement, now) : quorum_.start_vote(label, nullptr);
  if (timeline_ && is_announced_) timeline_->start_session(context_.topology, now);
}

void SenderSession::check_superseding_commands(TimePoint now) {
  const DesiredState& state = quorum_.get_state();
  const std::string& label = get_announcement().transfer.version;
  const auto is_later = [this](const auto& entry) {
    return policy_.superseding_generations.begin <= entry.value.generation &&
           entry.value.generation < policy_.superseding_generations.end;
  };
  const auto is_later_version = [&](const LabelEntry& entry) {
    return entry.label != label && !entry.is_revocation() && is_later(entry);
  };
  const auto is_later_verdict = [&](const auto& entry) {
    return entry.value.transfer.version != label && is_later(entry);
  };
  const Signed<Decision>* retirement = state.find_retirement();
  if (std::ranges::any_of(state.labels, is_later_version) ||
      std::ranges::any_of(state.announcements, is_later_verdict) ||
      std::ranges::any_of(state.cancellations, is_later) || (retirement && is_later(*retirement))) {
    fail("a newer sender has taken over since the first attempt of this push; repeat the command to overrule it", now);
    verdict_->is_superseded = true;
    verdict_->superseding_generation = context_.sender.generation;
  } else if (!is_announced_ && now - start_time_ >= policy_.eject_after &&
             !quorum_.is_majority(quorum_.get_answered_voters())) {
    fail("no majority has answered: " + quorum_.describe_shortfall(quorum_.get_answered_voters(), "a repeated push"),
         now);
  }
}

void SenderSession::poll_resume_check(PollTimer& timer) {
  std::optional<ResumeCheck::Result> result = resume_check_->poll(timer);
  if (result && result->failure) {
    fail(std::move(*result->failure), timer.now);
    verdict_->is_cancelled = verdict_->is_state_stale = result->is_cancelled;
    verdict_->is_superseded = result->is_superseded;
  } else if (result && (!result->has_other_roster || quorum_.has_read_majority(timer.now))) {
    resume_check_.reset();
    if (!awaits_roster_change()) start_vote(timer.now);
  }
}

void SenderSession::poll_before_announcement(PollTimer& timer) {
  for (const Notice& notice : membership_.apply_durable_notices()) notice_sender_.enqueue_notice(notice);
  if (std::optional<std::string> failure = find_failure(timer.now)) fail(std::move(*failure), timer.now);
  if (!verdict_ && resume_check_) {
    poll_resume_check(timer);
  } else if (!verdict_) {
    if (quorum_.is_roster_final() && !quorum_.is_writing_roster(timer.now)) start_vote(timer.now);
    quorum_.advance_roster_change(context_.sender.generation, timer);
  }
  is_finished_ = verdict_.has_value();
  timer.schedule(timer.now + kTickInterval);
}

void SenderSession::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  if (resume_check_) resume_check_->handle_message(message, now);
  if (message.transfer_id == 0) return quorum_.handle_message(message, source_address, now);
  if (!is_announced_ || message.transfer_id != context_.get_announcement().transfer.id) return;
  if (const auto* acknowledgment = std::get_if<NoticeAcknowledgment>(&message.body))
    return notice_sender_.handle_acknowledgment(*acknowledgment, message.origin);
  if (message.origin >= members_.size()) return;
  if (const auto* report = std::get_if<Report>(&message.body)) {
    handle_report(*report, now);
  } else if (const auto* query = std::get_if<ExtentQuery>(&message.body)) {
    answer_extent_query(*query, message.origin);
  } else {
    if (std::holds_alternative<ObjectQuery>(message.body))
      answer_object_query(context_, source_, source_.get_available(), message, source_address);
    if (const auto* refusal = std::get_if<Refusal>(&message.body)) handle_refusal(*refusal, message.origin, now);
    group_key_.handle_message(message);
    fork_detector_.handle_message(message, now);
    parent_role_.handle_message(message, source_address, now);
    is_rate_stale_ = true;
  }
}

TimePoint SenderSession::poll(TimePoint now) {
  PollTimer timer(now);
  context_.sender.stream = source_.get_stream_state();
  quorum_.poll(timer);
  if (abandon_fleet_proposals(quorum_, signer_)) quorum_.poll(timer);
  if (!verdict_) complete_revocations(now);
  if (!verdict_ && !policy_.superseding_generations.empty()) check_superseding_commands(now);
  if (!verdict_) check_desired_state(now);
  if (awaits_roster_change() && timer.is_due(start_time_ + kRosterWarningDelay) &&
      !std::exchange(has_logged_roster_wait_, true)) {
    context_.write_log(LogLevel::kWarning, "waiting for a majority: {}",
                       quorum_.describe_shortfall(quorum_.get_answered_voters(), "the roster change"));
  }
  if (!is_announced_) poll_before_announcement(timer);
  if (!is_announced_) return timer.get_next_deadline();
  if (!verdict_) {
    quorum_.advance_roster_change(context_.sender.generation, timer);
    const std::span<const Notice> new_notices = membership_.apply_durable_notices();
    for (const Notice& notice : new_notices) notice_sender_.enqueue_notice(notice);
    const bool is_tick_due = timer.is_due(tick_time_ + kTickInterval);
    const bool are_records_due = is_tick_due || !new_notices.empty() || timer.is_due(ledger_.get_update_time());
    if (are_records_due) ledger_.update_records(now);
    if (is_tick_due) {
      advance_tick(now);
      apply_policy(now);
      inviter_.offer_to_next_member(now);
      timer.schedule(now + kTickInterval);
    }
    if (std::exchange(has_new_report_, false) || is_tick_due) process_reports(now);
    // The members' records may still show that the roster has changed.
    if (are_records_due && (!is_continued_stream_ || transmitter_.is_started())) release_confirmed_data(now);
    if (std::exchange(is_rate_stale_, false))
      governor_.update(statistics_, ejection_policy_.get_feedback_silence(), now);
    if (std::optional<std::string> failure = find_failure(now)) fail(std::move(*failure), now);
  }
  if (!verdict_ && context_.get_announcement().needs_label_votes()) poll_election(timer);
  if (!verdict_) poll_fork_detector(timer);
  if (verdict_) announce_failure(now);
  notice_sender_.poll(verdict_.has_value(), timer);
  if (verdict_) {
    poll_after_verdict(timer);
  } else {
    start_when_joined(timer);
    // A root's request may raise the transmitter's flow limit.
    parent_role_.server.poll(transmitter_.get_served_log(), timer);
    if (!is_disconnected()) transmitter_.poll(governor_.get_decision(), statistics_.min_packet_size, timer);
    context_.sender.sent_end = transmitter_.get_served_log().end;
    parent_role_.poll(transmitter_.get_served_log(), timer);
  }
  return timer.get_next_deadline();
}

void SenderSession::cancel(TimePoint now) {
  if (verdict_) return;
  fail("the transfer was cancelled", now);
  verdict_->is_cancelled = true;
  verdict_->is_state_stale = true;
  // Members can publish only after a commit, of this run or of an earlier one that this sender may not know.
  const Announcement& announcement = get_announcement();
  verdict_->is_unconfirmed =
      announcement.is_label_committed() || announcement.is_label_reused || !announcement.transfer.has_generated_label;
  announce_cancellation(now);
}

bool SenderSession::eject_member(MemberIndex member) {
  return !verdict_ && !members_.at(member).is_ejected() &&
         membership_.eject({member, EjectionReason::kOperator, "ejected by an operator"});
}

// A host with several interfaces may still be reachable through another.
bool SenderSession::is_disconnected() const {
  return context_.environment.network_failure && ejection_policy_.get_feedback_silence() > 2 * kHeartbeatInterval;
}

RateGovernor::Decision SenderSession::find_rate_limit() const {
  if (is_disconnected()) return {{}, RateLimitCause::kLocalNetwork};
  const RateGovernor::Decision& decision = governor_.get_decision();
  const SourceStatus& source = source_.get_status();
  if (election_.is_waiting_for_majority() || !is_announced_ || awaits_roster_change())
    return {decision.rate, RateLimitCause::kMajority};
  const bool is_blocked =
      decision.cause == RateLimitCause::kStorage || transmitter_.is_spool_window_full() || source.buffer_usage >= 1;
  if (is_blocked && slowest_member_ && ejection_policy_.has_unread_spool(*slowest_member_)) {
    return {decision.rate, RateLimitCause::kSpoolUnread, slowest_member_};
  }
  if (transmitter_.is_pulled() && !transmitter_.is_idle() && decision.cause != RateLimitCause::kNoFeedback) {
    if (transmitter_.is_paced()) return {decision.max_rate, RateLimitCause::kMaxRate};
    const bool is_member_limit =
        decision.cause < RateLimitCause::kMaxRate || decision.cause == RateLimitCause::kMaxSiteRate;
    return {context_.sender.rate, is_member_limit ? decision.cause : RateLimitCause::kQueueing,
            decision.limiting_member};
  }
  if (!transmitter_.is_idle() || decision.cause == RateLimitCause::kNoFeedback) return decision;
  if (transmitter_.is_spool_window_full()) return {decision.rate, RateLimitCause::kSpoolWindow, slowest_member_};
  if (source.final_digest) return decision;
  if (source.buffer_usage >= 1) return {decision.rate, RateLimitCause::kBufferFull, slowest_member_};
  return {decision.rate, RateLimitCause::kSource};
}

std::optional<TimeCause> SenderSession::find_time_cause() const {
  if (!transmitter_.is_started()) return TimeCause::kStartup;
  const SourceStatus& source = source_.get_status();
  if (source.final_digest && context_.sender.sent_end >= source.produced_end) return std::nullopt;
  const TimeCause pacing_cause = transmitter_.is_pulled() ? TimeCause::kSender : TimeCause::kGroupRate;
  switch (find_rate_limit().cause) {
    case RateLimitCause::kSource:
      return TimeCause::kSource;
    case RateLimitCause::kMajority:
      return TimeCause::kMajority;
    case RateLimitCause::kMaxRate:
      return get_announcement().max_rate < kUnlimitedRate ? TimeCause::kMaxRate : pacing_cause;
    case RateLimitCause::kMaxSiteRate:
      return transmitter_.is_pulled() ? pacing_cause : TimeCause::kSiteRate;
    case RateLimitCause::kBufferFull:
    case RateLimitCause::kSpoolWindow:
    case RateLimitCause::kSpoolUnread:
      return TimeCause::kBuffer;
    default:
      return pacing_cause;
  }
}

SessionProgress SenderSession::get_progress() const {
  const RateGovernor::Decision decision = find_rate_limit();
  return {context_.sender.sent_end,
          confirmed_end_,
          context_.sender.release_offset,
          decision.rate,
          decision.cause,
          decision.limiting_member,
          statistics_,
          conditions_,
          is_confirmation_suspended()};
}

std::optional<SenderSession::Handover> SenderSession::prepare_handover() const {
  if (verdict_ || resume_check_ || membership_.has_pending_decisions()) return std::nullopt;
  Handover handover{start_time_, confirmed_end_, context_.get_announcement().notice_floor};
  for (MemberIndex member = 0; member < members_.size(); ++member) {
    if (members_[member].was_seen()) handover.seen_names.emplace_back(context_.get_name(member));
  }
  return handover;
}

void SenderSession::handle_report(const Report& report, TimePoint now) {
  if (!parent_role_.collector.handle_report(report, now)) return;
  if (timeline_) timeline_->record_report(report, transmitter_.get_sent_byte_count(), verdict_ ? verdict_->time : now);
  Summary summary = report.summary;
  parent_role_.collector.forward_rejections(summary_verifier_.verify_summary(summary));
  parent_role_.collector.acknowledge_receipts(
      receipt_collector_.record_receipts(summary.receipts, source_.get_status().final_digest, now));
  if (verdict_) return quorum_.record_votes(summary.votes, now);
  const std::vector<BranchMatch> branches = fork_detector_.check_summary(summary, now);
  quorum_.record_votes(summary.votes, now);
  const size_t first_event_index = events_.size();
  const size_t joined_count = ledger_.get_joined_count();
  ledger_.apply_summary(summary, branches, source_.get_status().final_digest, now);
  if (ledger_.get_joined_count() > joined_count) join_time_ = now;
  leadership_check_.record_claims(summary.claims);
  ejection_policy_.record_feedback();
  context_.sender.epoch = ledger_.get_epoch();
  parent_role_.collector.forward_admissions(report.summary.registrations);
  for (const MemberEvent& event : std::span(events_).subspan(first_event_index)) {
    // A restarted member may have lost the notice that it acknowledged.
    if (event.kind != MemberEvent::Kind::kPublished && members_[event.member].notice)
      notice_sender_.enqueue_notice(*members_[event.member].notice);
  }
  has_new_report_ = true;
}

void SenderSession::handle_refusal(const Refusal& refusal, MemberIndex origin, TimePoint now) {
  const uint64_t generation = context_.sender.generation;
  if (refusal.is_revoked && refusal.offered_generation == generation) revocation_holder_ = origin;
  if (verdict_ || refusal.offered_generation != generation || !refusal.held) return;
  const TransferIdentity& transfer = context_.get_announcement().transfer;
  const Announcement& held = refusal.held->value;
  const bool is_fencing =
      held.generation > generation ||
      (held.transfer == transfer ? held.get_branch_generation() > context_.get_announcement().get_branch_generation()
                                 : held.generation == generation);
  if (!is_fencing || held.transfer.get_slot_name() != transfer.get_slot_name()) return;
  if (refusal.held->verify(Verifier({signer_.get_public_key()}))) {
    return yield_to_newer_run(held, context_.get_name(origin), now);
  }
  if (!context_.is_stream() && held.generation - generation <= kMaxForeignGenerationLead &&
      (refusal.held->verify(Verifier(quorum_.get_record().get_trusted_keys())) || record_unproven_refusal(origin))) {
    return yield_to_newer_run(held, context_.get_name(origin), now);
  }
  if (std::exchange(unproven_refusal_, std::pair(origin, now))) return;
  context_.write_log(LogLevel::kWarning, "{} refuses the transfer for a later one that this key has not signed",
                     context_.get_name(origin));
}

bool SenderSession::record_unproven_refusal(MemberIndex origin) {
  refusing_members_.insert_value(origin);
  return 2 * ledger_.get_joined_count() <= members_.size() &&
         refusing_members_.count_values() >= std::min<uint64_t>(kMinUnprovenRefusalCount, members_.size() / 2 + 1);
}

void SenderSession::complete_revocations(TimePoint now) {
  if (are_revocations_complete_ || !quorum_.has_read_majority(now)) return;
  are_revocations_complete_ = true;
  for (const LabelEntry& entry : std::vector(quorum_.get_state().labels)) {
    if (!entry.is_revocation() || entry.value.content_hashes.data != 0) continue;
    revoke_label(quorum_, signer_, entry.label, {policy_.find_sent_contents(entry.label)}, context_.sender.generation);
  }
}

bool SenderSession::allows_revoked_contents() const {
  const SourceStatus& source = source_.get_status();
  return context_.get_announcement().allows_revoked ||
         (!context_.is_stream() && source.final_digest &&
          has_fleet_contents(quorum_.get_record(), *source.final_digest, source.content_hashes));
}

void SenderSession::yield_to_newer_run(const Announcement& held, std::string_view holder, TimePoint now) {
  const TransferIdentity& transfer = context_.get_announcement().transfer;
  // A stream that another sender has continued or replaced must not displace that sender.
  const bool is_superseded = context_.is_stream() && (held.transfer == transfer || confirmed_end_ > transfer.log_begin);
  if (!transmitter_.is_started() && !has_handover_ && !is_superseded) {
    allow_retry(context_.sender.generation, held.generation, quorum_.get_run_time(now));
  }
  fail(
      fmt::format("a newer sender has taken over: {} holds generation {} from {}, and this sender has generation {}",
                  holder, held.generation, held.transfer.is_retirement() ? "`retire`" : held.sender_address.to_string(),
                  context_.sender.generation),
      now);
  // After a whole period, the remainders cannot tell a later run from a slow clock.
  const Duration elapsed = quorum_.get_run_time(now);
  const auto elapsed_us = static_cast<uint64_t>(elapsed / 1us);
  const bool has_begun_later = elapsed_us < kGenerationPeriod
                                   ? may_have_begun_later(context_.sender.generation, held.generation, elapsed)
                                   : held.generation - context_.sender.generation <= elapsed_us;
  verdict_->is_superseded = is_superseded || has_begun_later;
  if (!context_.is_stream()) verdict_->superseding_generation = held.generation;
}

void SenderSession::check_desired_state(TimePoint now) {
  const SourceStatus& source = source_.get_status();
  const std::pair inputs(quorum_.get_record().get_revision(), source.final_digest.has_value());
  if (std::exchange(checked_state_, inputs) == inputs) return;
  const DesiredState& state = quorum_.get_state();
  const TransferIdentity& transfer = context_.get_announcement().transfer;
  for (const LabelEntry& entry : state.labels) {
    const bool has_revoked_contents = source.final_digest && entry.is_revocation() &&
                                      entry.value.has_contents(*source.final_digest, source.content_hashes) &&
                                      !allows_revoked_contents();
    if (!entry.is_revocation() || (entry.label != transfer.version && !has_revoked_contents)) continue;
    if (entry.label == transfer.version) {
      fail(fmt::format("version_conflict: version {} of dataset {} was revoked; send with a new --version", entry.label,
                       transfer.name),
           now);
      verdict_->conflicting_binding = entry;
    } else {
      fail(
          fmt::format("the source has the contents of version {} of dataset {}, which was revoked; correct the source, "
                      "or send it with --allow-revoked",
                      entry.label, transfer.name),
          now);
      verdict_->is_usage_error = verdict_->is_state_stale = true;
      // The members must store a revocation that this run has completed.
      verdict_->is_unconfirmed = entry.value.generation >= context_.sender.generation;
    }
    if (ledger_.get_joined_count() > 0 || verdict_->is_usage_error) announce_cancellation(now);
    return;
  }
  const Announcement* fleet = state.find_fleet_announcement();
  const Announcement newest = fleet ? *fleet : Announcement{.generation = state.get_min_generation()};
  const uint64_t generation = context_.sender.generation;
  if (newest.generation > generation) return yield_to_newer_run(newest, "the fleet", now);
  // The retirement that follows such a proposal may have reached only a minority.
  for (const Signed<RevocationProposal>& proposal : state.revocation_proposals) {
    if (proposal.value.label.empty() && proposal.value.generation > generation)
      return yield_to_newer_run({.generation = proposal.value.generation}, "the fleet", now);
  }
  for (const Signed<Announcement>& canary : state.announcements) {
    if (canary.value.generation <= generation) break;
    // A later canary may have selected other members. Those that both have selected refuse this one.
    if (get_announcement().is_fleet_wide() ||
        !may_have_begun_later(generation, canary.value.generation, quorum_.get_run_time(now)))
      return yield_to_newer_run(canary.value, "the fleet", now);
  }
}

void SenderSession::answer_extent_query(const ExtentQuery& query, MemberIndex origin) const {
  const Offset release_offset = context_.sender.release_offset;
  const ReleasePoint point{context_.get_announcement().transfer.id, release_offset};
  context_.send(origin, ExtentReply{.token = query.token,
                                    .extent = LogExtent{.retained = {release_offset, context_.sender.sent_end},
                                                        .entry_offset = release_offset},
                                    .release_point = Signed<ReleasePoint>::create(point, signer_)});
}

void SenderSession::poll_fork_detector(PollTimer& timer) {
  if (std::optional<std::string> failure = fork_detector_.poll(timer)) fail(std::move(*failure), timer.now);
}

void SenderSession::poll_election(PollTimer& timer) {
  const uint64_t unsent_size = Range{context_.sender.sent_end, source_.get_status().produced_end}.size();
  const bool is_nearly_sent = unsent_size <= governor_.get_decision().rate.get_byte_count(kVoteLeadTime);
  if (const auto binding = election_.poll(is_nearly_sent, timer); binding && !is_election_blocked_)
    announce(TransferPhase::kActive, binding, timer.now);
  const std::optional<LabelConflict>& conflict = election_.get_conflict();
  if (!conflict) return;
  fail(conflict->description, timer.now);
  // A cancellation is final, so it needs the signed evidence.
  verdict_->conflicting_binding = conflict->evidence;
  if (conflict->evidence) announce_cancellation(timer.now);
}

void SenderSession::process_reports(TimePoint now) {
  Summary summary{SubtreeStatistics{}};
  parent_role_.collect_summaries(summary, now);
  summary.claims.clear();  // The ledger has applied each on arrival, without rounding.
  compact_summary(summary, 0);
  fork_detector_.revise_conflicts(summary.faults, now);
  ejection_policy_.record_faults(summary.faults, now);
  statistics_ = std::move(*summary.statistics);
  source_.set_has_base(2 * statistics_.baseless_member_count < ledger_.get_joined_count());
  conditions_ = std::move(summary.conditions);
  for (const ConditionSet& set : conditions_) condition_history_[set.condition].insert_all(set.members);
  ejection_policy_.record_conditions(conditions_);
  if (!statistics_.spool_windows.empty()) {
    const uint64_t spool_window = find_quantile(statistics_.spool_windows, kSpoolWindowQuantile).size;
    ejection_policy_.set_spool_window(spool_window);
    transmitter_.set_spool_window(spool_window);
  }
  is_rate_stale_ = true;
}

void SenderSession::advance_tick(TimePoint now) {
  const uint64_t byte_count = transmitter_.get_sent_byte_count();
  const Duration interval = now - std::exchange(tick_time_, now);
  const Rate measured_rate = Rate::from_bytes(byte_count - std::exchange(tick_byte_count_, byte_count), interval);
  // The pacing rate is exact where the measured one is rounded to whole batches.
  const Rate pacing_rate = governor_.get_decision().rate;
  context_.sender.rate = transmitter_.is_pulled()
                             ? update_average(context_.sender.rate, measured_rate, interval, 4 * kTickInterval)
                         : transmitter_.is_paced() ? pacing_rate
                                                   : measured_rate;
  // After a restart of the fleet, the roots join before they have opened their replicas.
  if (transmitter_.is_started() && !context_.is_stream()) transmitter_.skip_held_bytes();
  transmitter_.update_fallback(governor_.get_decision(), measured_rate, interval, now);
  context_.sender.is_group_suspended = transmitter_.is_group_suspended();
  context_.sender.frame_begin = transmitter_.find_live_frame(context_.sender.rate);
  context_.sender.limit = find_time_cause();
  if (timeline_ && transmitter_.is_started()) timeline_->record_transmission(!context_.sender.limit, now);
  ++context_.sender.tick;
  if (context_.is_stream()) leadership_check_.poll(now);
}

void SenderSession::apply_policy(TimePoint now) {
  for (MemberIndex member = 0; member < members_.size(); ++member) {
    const std::optional<Notice>& notice = members_[member].notice;
    if (notice && notice->reason == EjectionReason::kOperator) quorum_.skip_voter(member);
  }
  SourceStatus source_status = source_.get_status();
  source_status.release_offset = confirmed_end_;  // A pending trim cannot be revoked for a readmitted member.
  EjectionPolicy::Decisions decisions = ejection_policy_.evaluate(source_status, now);
  std::erase_if(decisions.ejections,
                [&](const Fault& fault) { return get_announcement().suppliers.contains_value(fault.member); });
  for (const MemberIndex member : decisions.readmissions) membership_.readmit(member);
  poll_excess(decisions.ejections, now);
  if (excess_) return;
  // A stream that cannot eject a member waits for it.
  for (const Fault& fault : decisions.ejections) membership_.eject(fault);
}

std::optional<std::string> SenderSession::describe_excess(const std::vector<Fault>& ejections) const {
  if (exceeds_ejection_limit()) {
    return fmt::format(
        "{} earlier ejection(s) exceed --max-ejected ({}); resume with a higher limit, or remove the "
        "ejected members from the roster",
        membership_.get_ejected_count(), policy_.max_ejected_count);
  }
  if (context_.is_stream() || membership_.can_eject(ejections)) return std::nullopt;
  const Fault& fault = ejections.front();
  return fmt::format("ejecting {} more member(s) would exceed --max-ejected ({}); the first is {}: {}: {}",
                     ejections.size(), policy_.max_ejected_count, context_.get_name(fault.member),
                     to_string(fault.reason), fault.detail);
}

void SenderSession::poll_excess(const std::vector<Fault>& ejections, TimePoint now) {
  std::optional<std::string> new_cause = excess_ ? std::nullopt : describe_excess(ejections);
  if (new_cause) excess_.emplace(context_, members_, *new_cause);
  if (!excess_) return;
  excess_->record_faults(ejections);
  // The label needs a majority of other rosters too, and a dataset's first push waits --eject-after for absent members.
  const bool is_waiting = election_.is_waiting_for_majority();
  const bool cannot_publish = excess_election_wait_.update(is_waiting, now) >= policy_.eject_after ||
                              (is_waiting && !quorum_.is_majority(quorum_.get_answered_voters()));
  if (std::optional<std::string> failure = cannot_publish ? excess_->get_cause() : excess_->find_failure()) {
    fail(std::move(*failure), now);
  } else if (new_cause) {
    context_.write_log(LogLevel::kWarning, "the push will fail once the other members have published: {}", *new_cause);
  }
}

void SenderSession::start_when_joined(PollTimer& timer) {
  const Duration timeout =
      kJoinTimeout + kJoinRosterCount * compute_roster_transmission_time(context_.get_announcement());
  if (transmitter_.is_started()) return;
  // The members' records come first, because they may revoke the contents.
  const bool have_all_joined = ledger_.get_joined_count() == members_.size() && quorum_.has_read_majority(timer.now);
  if (awaits_roster_change() || !(have_all_joined || timer.is_due(join_time_ + timeout))) return;
  transmitter_.start();
  // Members may publish before the next tick.
  if (timeline_) timeline_->record_transmission(false, timer.now);
}

void SenderSession::release_confirmed_data(TimePoint now) {
  Offset confirmed_end = kMaxOffset;
  bool is_published = true;
  for (MemberIndex member = 0; member < members_.size(); ++member) {
    if (!membership_.is_counted(member)) continue;
    if (members_[member].confirmed_end < confirmed_end) slowest_member_ = member;
    confirmed_end = std::min(confirmed_end, members_[member].confirmed_end);
    is_published &= members_[member].published_time.has_value();
  }
  if (confirmed_end == kMaxOffset) {
    // An empty membership confirms nothing. A stream waits for a readmission until its input ends.
    if (!context_.is_stream() || source_.get_status().final_digest) fail("every member was ejected", now);
    return;
  }
  if (!std::exchange(was_confirmation_suspended_, is_confirmation_suspended()) && was_confirmation_suspended_) {
    context_.write_log(LogLevel::kWarning,
                       "{} of {} members are ejected, which exceeds --max-ejected ({}); no further bytes are confirmed "
                       "until some return or leave the roster",
                       membership_.get_ejected_count(), members_.size(), policy_.max_ejected_count);
  }
  if (was_confirmation_suspended_) return;
  confirmed_end = std::min(confirmed_end, source_.get_status().produced_end);
  if (confirmed_end > confirmed_end_) {
    confirmed_end_ = confirmed_end;
    source_.release(confirmed_end);
  }
  const SourceStatus& source = source_.get_status();
  const Offset release_offset = context_.is_stream() ? source.release_offset : confirmed_end_;
  TREECAST_CHECK(context_.sender.release_offset <= release_offset && release_offset <= confirmed_end_);
  context_.sender.release_offset = release_offset;
  if (is_published && !verdict_ && !membership_.has_pending_decisions() && !(source.error && context_.is_stream()) &&
      !exceeds_ejection_limit() && !excess_ && !quorum_.is_writing_roster(now) &&
      context_.get_announcement().is_label_committed()) {
    TREECAST_CHECK(source.final_digest.has_value());
    verdict_ = Verdict{.is_delivered = true, .time = now};
    const Announcement& announcement = context_.get_announcement();
    verdict_->is_unconfirmed = announcement.binding.has_value();  // Only a run with a vote has had a majority.
    announce(TransferPhase::kConcluded,
             announcement.transfer.has_generated_label ? election_.sign_binding(BindingState::kCommitted)
                                                       : announcement.binding,
             now);
  }
}

bool SenderSession::is_revocation_proposed() const {
  return get_announcement().is_fleet_wide() &&
         quorum_.get_state().has_open_revocation_proposal(get_announcement().transfer.version);
}

std::string SenderSession::describe_revocation_proposal() const {
  return fmt::format(
      "a `revoke` of version {} is in progress or was interrupted; repeat it, or send with a new --version",
      get_announcement().transfer.version);
}

std::optional<std::string> SenderSession::find_failure(TimePoint now) const {
  if (const SourceStatus& source = source_.get_status(); source.error) {
    // Once a member holds the whole dataset, the others need no source.
    const auto holds_log = [&](const MemberRecord& member) {
      return !member.is_ejected() && member.confirmed_end >= source.produced_end;
    };
    if (context_.is_stream() || !source.final_digest || std::ranges::none_of(get_members(), holds_log))
      return source.error;
  }
  if (journal_.get_error()) return journal_.get_error();
  // Further votes may show that a proposal for the fleet's version can be abandoned. The verdict waits for that.
  if (is_revocation_proposed() && quorum_.has_read_majority(now) &&
      find_fleet_label(quorum_) != get_announcement().transfer.version) {
    return describe_revocation_proposal();
  }
  if (policy_.deadline && now - start_time_ + policy_.elapsed_time >= *policy_.deadline) {
    return fmt::format("--deadline of {:g} s passed before every member had confirmed", to_seconds(*policy_.deadline));
  }
  if (ejection_policy_.get_feedback_silence() < policy_.eject_after) return std::nullopt;
  if (context_.is_stream()) {
    if (!unproven_refusal_ || now - unproven_refusal_->second > policy_.eject_after) return std::nullopt;
    return fmt::format(
        "a newer sender has taken over: {} holds a later run of another key, and no member follows this one",
        context_.get_name(unproven_refusal_->first));
  }
  if (is_disconnected()) return "local network failure: " + *context_.environment.network_failure;
  if (revocation_holder_) {
    return fmt::format(
        "version_conflict: {} reports that version {} was revoked with another key; send with a new --version",
        context_.get_name(*revocation_holder_), context_.get_announcement().transfer.version);
  }
  const bool has_joined = ledger_.get_joined_count() > 0;
  return fmt::format(
      "no feedback from any receiver for {:g} s while {}. Check that the receivers are running{}, and that they can "
      "reach UDP {} through any firewall",
      to_seconds(policy_.eject_after), has_joined ? "sending" : "announcing the transfer",
      has_joined ? "" : " at the roster's addresses with the roster's names and the matching key",
      context_.get_announcement().sender_address.to_string());
}

void SenderSession::fail(std::string failure, TimePoint now) {
  if (election_.is_waiting_for_majority()) failure += "; it was " + election_.describe_wait();
  if (!verdict_) verdict_ = Verdict{.failure = std::move(failure), .time = now};
}

void SenderSession::announce_cancellation(TimePoint now) {
  const Announcement& announcement = context_.get_announcement();
  announce(TransferPhase::kCancelled, announcement.is_label_committed() ? announcement.binding : std::nullopt, now);
}

void SenderSession::announce_failure(TimePoint now) {
  const Announcement& announcement = get_announcement();
  if (context_.is_stream() || !context_.is_active() || announcement.has_failed || verdict_->superseding_generation)
    return;
  announce(TransferPhase::kActive, announcement.binding, now);
}

void SenderSession::announce(TransferPhase phase, const std::optional<Signed<LabelBinding>>& binding, TimePoint now) {
  Announcement announcement = context_.get_announcement();
  announcement.phase = phase;
  announcement.has_failed = verdict_ && phase == TransferPhase::kActive;
  announcement.binding = binding;
  if (phase == TransferPhase::kConcluded) announcement.final_run_id = source_.get_last_run_id();
  if (binding && binding->value.is_final()) announcement.allows_revoked = allows_revoked_contents();
  TREECAST_CHECK(announcement.get_revision() > context_.get_announcement().get_revision());
  context_.signed_announcement = Signed<Announcement>::create(std::move(announcement), signer_);
  if (!context_.is_active()) context_.sender.rate = {};
  is_announced_ = true;
  parent_role_.announcer.restart();
  quorum_.add_announcement(context_.signed_announcement, now);
}

bool SenderSession::poll_verdict_storage(PollTimer& timer) {
  if (!verdict_->is_unconfirmed) return false;
  const Duration report_time = compute_verdict_poll_delay(members_.size());
  if (timer.is_due(verdict_->time + report_time) && timer.renew_if_due(sample_time_, kSampleInterval)) {
    quorum_.poll_remaining_voters();
    timer.schedule(timer.now);
  }
  const std::string& label = get_announcement().transfer.version;
  if (verdict_->is_delivered && quorum_.get_state().is_revoked(label)) {
    verdict_->is_delivered = false;
    verdict_->failure = fmt::format("version_conflict: version {} was revoked; send with a new --version", label);
  }
  // A `revoke` that has seen the verdict abandons its proposal.
  const bool awaits_revocation = verdict_->is_delivered && is_revocation_proposed();
  verdict_->is_unconfirmed = !quorum_.is_stored_by_majority() || awaits_revocation;
  if (!verdict_->is_unconfirmed) return false;
  const bool is_cancelled = get_announcement().phase == TransferPhase::kCancelled;
  if (!timer.is_due(verdict_->time + (is_cancelled ? kCancellationTimeout : policy_.eject_after))) return true;
  if (std::exchange(verdict_->is_delivered, false)) {
    verdict_->failure = awaits_revocation
                            ? describe_revocation_proposal()
                            : fmt::format(
                                  "the remaining members have published version {}, but too few have confirmed within "
                                  "{:g} s that they stored "
                                  "the verdict, so absent members may not fetch it; the same command resumes the send",
                                  label, to_seconds(policy_.eject_after));
  }
  return false;
}

void SenderSession::poll_after_verdict(PollTimer& timer) {
  bool is_phase_known = true;
  if (!context_.is_active() || get_announcement().has_failed) {
    // Members report for as long as the tick shows that their votes can arrive.
    if (!context_.is_active() && timer.renew_if_due(verdict_tick_time_, kTickInterval)) ++context_.sender.tick;
    parent_role_.poll(transmitter_.get_served_log(), timer);
    // A child that has the verdict unbinds, or puts the new revision in its requests.
    const std::vector<ChildBinding>& bindings = parent_role_.head.get_bindings();
    is_phase_known = timer.is_due(verdict_->time + kMaxVerdictOfferTime) ||
                     std::none_of(bindings.begin(), bindings.end(), [&](const ChildBinding& binding) {
                       return binding.is_live(timer.now) &&
                              binding.get_request().revision < context_.get_announcement().get_revision();
                     });
  }
  const bool has_receipts = get_announcement().phase != TransferPhase::kConcluded ||
                            receipt_collector_.poll_completion(verdict_->time, timer);
  const bool is_verdict_stored = !poll_verdict_storage(timer);
  is_finished_ = !notice_sender_.poll_copy_acknowledgments(is_verdict_stored, timer) && is_verdict_stored &&
                 has_receipts &&
                 ((is_phase_known && notice_sender_.are_notices_delivered(timer.now)) ||
                  (timer.is_due(verdict_->time + kMaxLingerTime) && !notice_sender_.has_unsent_notices()));
}

}  // namespace treecast
