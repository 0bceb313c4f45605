#include "protocol/standby/standby_monitor.h"

#include <fmt/format.h>

#include <utility>

#include "protocol/stream/fence_conflict.h"

namespace treecast {
namespace {

constexpr Duration kSurveyInterval = 500ms;
/// While most of this many members hear the leader, a standby asks no others.
constexpr size_t kSampleSize = 16;
/// Each new sample takes entries of the kernel's neighbour table.
constexpr Duration kSampleLifetime = 10s;
/// A member with a more recent tick shows that the sender runs now.
constexpr Duration kMaxRunningSilence = 1s;
/// An elected standby reads the record again if its last read is older.
constexpr Duration kMaxReadAge = 5s;
/// A name has only kMaxTakeOverCount terms. Producers that always fail use them up in six days with this value.
constexpr Duration kRunAgePerTerm = 1s;

std::vector<PublicKey> list_trusted_keys(const RosterQuorum::Inputs& inputs) {
  std::vector<PublicKey> keys = inputs.earlier_keys;
  keys.insert(keys.begin(), inputs.signer.get_public_key());
  return keys;
}

Duration get_silence(const LeaderReply& reply) {
  return std::chrono::milliseconds(std::min<uint64_t>(reply.silence_ms, UINT32_MAX));
}

/// Members that have a stream's cancellation refuse its fence, so the cancellation is final.
bool is_later_run(const Announcement& run, const Announcement& latest) {
  if (run.transfer.kind == TransferKind::kDataset) return run.get_revision() > latest.get_revision();
  return is_fence_of_cancelled_stream(latest, run) ||
         (!is_fence_of_cancelled_stream(run, latest) && is_later_stream_announcement(run, latest));
}

}  // namespace

StandbyMonitor::StandbyMonitor(Environment& environment, StandbyCommand& command, Inputs inputs, TimePoint now)
    : environment_(environment),
      command_(command),
      inputs_(std::move(inputs)),
      verifier_(list_trusted_keys(inputs_.quorum)),
      budget_(inputs_.quorum.find_neighbour_budget(inputs_.selected_topology->roster)),
      candidacy_time_(now + command.compute_candidacy_delay()),
      latest_time_(now) {
  start_read(now);
}

void StandbyMonitor::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  if (survey_) survey_->handle_message(message, now);
  if (history_survey_) history_survey_->handle_message(message, now);
  if (quorum_) quorum_->handle_message(message, source_address, now);
}

std::optional<StandbyDecision> StandbyMonitor::poll(PollTimer& timer) {
  if (!survey_ && timer.is_due(survey_time_)) {
    survey_time_ = timer.now + kSurveyInterval;
    if (timer.now >= sample_change_time_) {
      sample_change_time_ = timer.now + kSampleLifetime;
      sample_index_ = environment_.generate_random() % inputs_.selected_topology->roster.members.size();
    }
    start_survey();
  }
  if (survey_ && survey_->poll(timer)) finish_survey(timer);
  poll_read(timer);
  if (!has_surveyed_majority_ || !read_time_ || needs_history() || !std::exchange(is_decision_due_, false))
    return std::nullopt;
  return decide_action(timer.now);
}

void StandbyMonitor::start_survey() {
  const Roster& roster = inputs_.selected_topology->roster;
  LeaderQuery query = command_.build_query();
  query.requests_lease = state_ >= State::kCampaigning;
  if (state_ == State::kWatching) {
    survey_.emplace(environment_, roster, std::move(query), NeighbourBudget(), kSampleSize, sample_index_);
  } else {
    survey_.emplace(environment_, roster, std::move(query), budget_);
  }
}

void StandbyMonitor::finish_survey(PollTimer& timer) {
  const State survey_state = state_;
  for (const LeaderReply& reply : survey_->get_replies()) {
    if (reply.announcement) merge_announcement(*reply.announcement, timer.now);
  }
  const Tally tally = count_replies(timer.now);
  const size_t member_count = survey_->get_member_count();
  const bool is_complete = member_count == inputs_.selected_topology->roster.members.size();
  fleet_.is_sender_running = 2 * tally.hearing_count > member_count;
  has_surveyed_majority_ |= is_majority(tally.reply_count);
  is_key_unknown_ = is_complete && is_majority(tally.untrusted_count);
  if (is_complete && !is_majority(tally.reply_count)) {
    log_change(LogLevel::kWarning,
               fmt::format("standby: waiting for a majority of the {} members to answer", member_count));
  }
  state_ = select_state(tally, timer.now);
  survey_.reset();
  if (state_ > survey_state && state_ != State::kElected) survey_time_ = timer.now;
  timer.schedule(survey_time_);
  is_decision_due_ = true;
}

StandbyMonitor::State StandbyMonitor::select_state(const Tally& tally, TimePoint now) const {
  const bool may_campaign = read_time_ && !needs_history() && now >= candidacy_time_;
  if (state_ >= State::kCampaigning && may_campaign && is_majority(tally.granted_count)) return State::kElected;
  if (may_campaign && is_majority(tally.lost_count) && !tally.has_preferred_candidate) return State::kCampaigning;
  // A standby that withdraws returns its leases in a complete survey.
  const bool has_sender = 2 * (tally.reply_count - tally.lost_count) > survey_->get_member_count();
  return has_sender && has_surveyed_majority_ && state_ <= State::kSuspecting && tally.untrusted_count == 0
             ? State::kWatching
             : State::kSuspecting;
}

StandbyMonitor::Tally StandbyMonitor::count_replies(TimePoint now) {
  const std::optional<Announcement>& latest = fleet_.latest;
  const uint64_t own_id = command_.get_inputs().candidate_id;
  Tally tally{.reply_count = survey_->get_replies().size()};
  for (const LeaderReply& reply : survey_->get_replies()) {
    const Announcement* held = reply.announcement ? &reply.announcement->value : nullptr;
    const bool is_active = held != nullptr && held->phase == TransferPhase::kActive;
    // merge_announcement() has refused it. A push replaces any run that has stopped.
    if (is_active && (!latest || is_later_run(*held, *latest)) &&
        (held->transfer.kind == TransferKind::kStream || get_silence(reply) < kContactTimeout)) {
      ++tally.untrusted_count;
      continue;
    }
    if (is_active && latest && held->transfer == latest->transfer)
      durable_end_ = std::max(durable_end_, reply.durable_end);
    if (is_active && latest && held->get_revision() == latest->get_revision()) {
      tally.hearing_count += reply.has_tick && get_silence(reply) < kMaxRunningSilence;
      has_seen_fence_lease_ |= held->is_fenced && reply.lease_holder_id != 0;
    }
    tally.has_preferred_candidate |= reply.lease_holder_id != 0 && reply.lease_holder_id < own_id;
    if (!has_lost_sender(reply, now)) continue;
    ++tally.lost_count;
    tally.granted_count += reply.lease_holder_id == own_id;
  }
  return tally;
}

void StandbyMonitor::merge_announcement(const Signed<Announcement>& announcement, TimePoint now) {
  const Announcement& run = announcement.value;
  std::optional<Announcement>& latest = fleet_.latest;
  if (run.transfer.kind != command_.get_inputs().kind || run.transfer.name != command_.get_inputs().name ||
      (latest && !is_later_run(run, *latest)) || !announcement.verify(verifier_)) {
    return;
  }
  if (!latest || latest->transfer != run.transfer) {
    durable_end_ = 0;
    has_read_history_ = false;
  }
  if (!latest || latest->generation != run.generation) {
    latest_time_ = now;
    has_seen_fence_lease_ = fleet_.is_sender_running = false;
    state_ = std::min(state_, State::kCampaigning);
  }
  latest = run;
}

bool StandbyMonitor::has_lost_sender(const LeaderReply& reply, TimePoint now) const {
  const Announcement* held = reply.announcement ? &reply.announcement->value : nullptr;
  const bool is_active = held != nullptr && held->phase == TransferPhase::kActive;
  if (is_active && get_silence(reply) < kContactTimeout) return false;
  if (!fleet_.latest || fleet_.latest->phase != TransferPhase::kActive) return true;
  // The announcement of a run that has just begun may be on its way to the member.
  const Duration known_age = now - latest_time_;
  const Duration silence = is_active && held->generation == fleet_.latest->generation ? get_silence(reply) : known_age;
  return silence >= get_leader_timeout() && std::max(silence, known_age) >= compute_min_run_age();
}

// An operator's take-over holds no lease, and sends no tick while it waits for silent members.
Duration StandbyMonitor::get_leader_timeout() const {
  const bool may_be_manual_take_over = fleet_.latest->is_fenced && !has_seen_fence_lease_;
  return kContactTimeout + (may_be_manual_take_over ? inputs_.eject_after : 0s);
}

Duration StandbyMonitor::compute_min_run_age() const {
  const Announcement& latest = *fleet_.latest;
  const bool has_progressed =
      !latest.is_fenced && (latest.take_overs.empty() || latest.take_overs.back().offset < durable_end_);
  return has_progressed ? 0s : kRunAgePerTerm * static_cast<int64_t>(latest.get_branch_generation() / kTermSize);
}

void StandbyMonitor::start_read(TimePoint now) {
  read_warning_time_ = now + 2 * RosterQuorum::kAbsentVoterTimeout;
  quorum_.emplace(environment_, inputs_.quorum);
  quorum_->start_vote("", nullptr);
}

void StandbyMonitor::poll_read(PollTimer& timer) {
  if (quorum_) quorum_->poll(timer);
  if (quorum_ && quorum_->has_read_majority(timer.now)) {
    fleet_.record = quorum_->get_state();
    quorum_.reset();
    read_time_ = timer.now;
    for (const Signed<Announcement>& entry : fleet_.record.announcements) merge_announcement(entry, timer.now);
    for (const Cancellation& entry : fleet_.record.cancellations) merge_announcement(entry, timer.now);
    is_decision_due_ = true;
  }
  if (quorum_ && has_surveyed_majority_ && timer.is_due(read_warning_time_)) {
    read_warning_time_ = kInfiniteFuture;
    log_change(LogLevel::kWarning, "standby: cannot read the members' record: " +
                                       quorum_->describe_shortfall(quorum_->get_answered_voters(), "a take-over"));
  }
  if (!history_survey_ && has_surveyed_majority_ && needs_history()) {
    const StandbyCommand::Inputs& command = command_.get_inputs();
    history_survey_.emplace(
        environment_, std::vector<PublicKey>(), inputs_.selected_topology->roster,
        ExtentQuery{.stream_name = command.name, .transfer = TransferIdentity{.base = command.base}}, NeighbourBudget(),
        kHistorySampleSize);
  }
  if (!history_survey_ || !history_survey_->poll(timer)) return;
  // A member that has just joined a stream with this base must not count.
  std::array<size_t, 2> vote_counts{};
  for (const StreamSurvey::Respondent& member : history_survey_->get_respondents()) {
    if (member.spool && member.announcement && member.announcement->transfer == fleet_.latest->transfer)
      ++vote_counts.at(member.spool->name_reuse == NameReuse::kSameBase);
  }
  fleet_.is_base_used = vote_counts[1] > 0 && vote_counts[1] >= vote_counts[0];
  history_survey_.reset();
  has_read_history_ = is_decision_due_ = true;
}

bool StandbyMonitor::needs_history() const {
  return !has_read_history_ && fleet_.latest && command_.has_other_base(*fleet_.latest);
}

std::optional<StandbyDecision> StandbyMonitor::decide_action(TimePoint now) {
  if (is_key_unknown_) {
    return StandbyDecision{StandbyAction::kRefuse,
                           "the leader signs with a key that --key lacks; add that key's line to the file"};
  }
  StandbyDecision decision = command_.decide_action(fleet_);
  decision.durable_end = durable_end_;
  if (!decision.starts_run() || (state_ == State::kElected && !quorum_ && now <= *read_time_ + kMaxReadAge))
    return decision;
  if (state_ == State::kElected && !quorum_) start_read(now);
  if (fleet_.is_sender_running)
    log_change(LogLevel::kInfo, "standby: the leader is " + fleet_.latest->sender_address.to_string());
  return std::nullopt;
}

void StandbyMonitor::log_change(LogLevel level, const std::string& text) {
  if (std::exchange(logged_text_, text) != text)
    environment_.write_log(level, command_.get_inputs().name + ": " + text);
}

}  // namespace treecast
