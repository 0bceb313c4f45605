#include "protocol/sender/withdrawal_session.h"

#include <fmt/format.h>

#include "protocol/sender/absence.h"
#include "protocol/sender/dropped_fleet_version.h"
#include "protocol/sender/revoked_contents.h"

namespace treecast {
namespace {

constexpr Duration kCheckInterval = 10ms;
/// The read ends without the absent members once nobody has answered for this long. Allows one retransmission.
constexpr Duration kAnswerTimeout = 400ms;
/// A member may still report an earlier storage error while it applies the new entry.
constexpr Duration kFaultTimeout = 2s;
constexpr Duration kMaxLingerTime = 2s;

uint64_t find_latest_verdict_generation(const DesiredState& state) {
  return state.announcements.empty() ? 0 : state.announcements.front().value.generation;
}

}  // namespace

WithdrawalSession::WithdrawalSession(Environment& environment, Inputs inputs, TimePoint now)
    : SenderOperation(inputs.topology->roster.members.size()),
      environment_(environment),
      inputs_(std::move(inputs)),
      start_time_(now) {
  quorum_.start_vote(inputs_.label, nullptr);
}

void WithdrawalSession::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  quorum_.handle_message(message, source_address, now);
  const auto* reply = std::get_if<VoteReply>(&message.body);
  if (reply && reply->version_generation <= inputs_.generation + kMaxForeignGenerationLead)
    held_generation_ = std::max(held_generation_, reply->version_generation);
  if (reply && reply->unfinished && reply->unfinished->value.generation > held_generation_ &&
      reply->unfinished->value.transfer.get_slot_name() == quorum_.get_state().get_slot_name() &&
      (reply->unfinished->value.generation <= inputs_.generation + kMaxForeignGenerationLead ||
       reply->unfinished->verify(Verifier({inputs_.signer.get_public_key()})))) {
    held_generation_ = reply->unfinished->value.generation;
  }
}

TimePoint WithdrawalSession::poll(TimePoint now) {
  if (is_finished_) return kInfiniteFuture;
  PollTimer timer(now);
  quorum_.poll(timer);
  if (verdict_) {
    is_finished_ = quorum_.is_majority(quorum_.find_voters(&Vote::is_durable)) || timer.is_due(linger_deadline_);
    return timer.get_next_deadline();
  }
  const bool was_paused = now >= check_time_ + kAnswerTimeout;
  if (!timer.renew_if_due(check_time_, kCheckInterval)) return timer.get_next_deadline();
  if (was_paused || !entry_time_) query_time_ = now;
  if (!entry_time_) poll_before_write(was_paused, timer);
  if (!verdict_ && entry_time_ && inputs_.label.empty()) check_later_commands(now);
  if (!verdict_ && entry_time_) update_members(now);
  if (const auto& deadline = inputs_.policy.deadline; !verdict_ && deadline && now - start_time_ >= *deadline) {
    fail(fmt::format("--deadline of {:g} s passed before every member had confirmed", to_seconds(*deadline)), now);
  }
  if (verdict_) {
    is_finished_ = !add_final_entries();
    linger_deadline_ = now + kMaxLingerTime;
    timer.schedule(now);
  }
  return timer.get_next_deadline();
}

bool WithdrawalSession::eject_member(MemberIndex member) {
  return !verdict_ && !members_.at(member).is_ejected() &&
         eject_members({{member, EjectionReason::kOperator, "ejected by an operator"}});
}

void WithdrawalSession::poll_before_write(bool was_paused, PollTimer& timer) {
  if (!has_read_records(timer.now)) return;
  if (const auto refusal = inputs_.label.empty() ? check_retirement() : check_revocation()) {
    fail(*refusal, timer.now);
    verdict_->is_usage_error = true;
    return;
  }
  // Another command may have finished since the first answers.
  if (repetition_time_ == kInfiniteFuture || was_paused) {
    start_second_read(timer.now);
  } else if (!has_second_read()) {
    if (timer.now - repetition_time_ >= inputs_.policy.eject_after)
      fail("nothing was changed, because the majority has stopped answering", timer.now);
  } else {
    if (inputs_.label.empty()) check_later_commands(timer.now);
    // A `retire` may be what frees the members' disks, so it waits only kFaultTimeout for a durable proposal.
    const bool awaits_storage = inputs_.label.empty() && timer.now - repetition_time_ < kFaultTimeout &&
                                !quorum_.is_majority(quorum_.find_voters(&Vote::is_durable));
    if (verdict_ || awaits_storage) return;
    inputs_.label.empty() ? add_retirement() : add_revocation();
    entry_time_ = timer.now;
  }
  quorum_.poll(timer);
}

void WithdrawalSession::record_first_read() {
  const std::vector<VotePoller::Answer>& answers = quorum_.get_answers();
  for (size_t index = 0; index < answers.size(); ++index) {
    if (answers[index].reply && !answers[index].reply->is_current) cleared_answers_.insert_value(index);
  }
  cleared_generation_ = find_latest_verdict_generation(quorum_.get_state());
}

void WithdrawalSession::start_second_read(TimePoint now) {
  if (repetition_time_ == kInfiniteFuture) record_first_read();
  repetition_time_ = now;
  quorum_.repeat_read(now);
  proposal_ = sign_revocation_proposal(/*is_abandoned=*/false);
  quorum_.get_record().add_entries(proposal_);
}

// The proposal need not be durable, because members with full disks must close their gates too.
bool WithdrawalSession::has_second_read() const {
  return quorum_.has_repeated_read() && quorum_.is_majority(quorum_.find_voters([this](const Vote& vote) {
    const DesiredState* record = quorum_.get_record().find_merged_record(vote.state);
    return record != nullptr && record->find_missing_entries(proposal_).empty();
  }));
}

DesiredState WithdrawalSession::sign_revocation_proposal(bool is_abandoned) const {
  const RevocationProposal proposal{quorum_.get_state().get_slot_name(), inputs_.label, inputs_.generation,
                                    is_abandoned};
  return {.revocation_proposals = {Signed<RevocationProposal>::create(proposal, inputs_.signer)}};
}

bool WithdrawalSession::add_final_entries() {
  DesiredState entries;
  if (!inputs_.label.empty() && !proposal_.empty() && !entry_time_)
    entries = sign_revocation_proposal(/*is_abandoned=*/true);
  // A revocation's own generation may be lower than the fleet-wide version's.
  EjectionList list{quorum_.get_state().get_slot_name(), inputs_.label,
                    std::max(inputs_.generation, quorum_.get_state().get_min_generation())};
  for (const Signed<EjectionList>& earlier : quorum_.get_state().ejection_lists)
    list.generation = std::max(list.generation, earlier.value.generation + 1);
  for (const MemberRecord& member : members_) {
    if (member.is_ejected())
      list.entries.push_back({NameHash::compute(member.notice->member_name).whole_name, *member.notice->reason});
  }
  if (entry_time_ && !list.entries.empty())
    entries.ejection_lists = {Signed<EjectionList>::create(std::move(list), inputs_.signer)};
  quorum_.get_record().add_entries(entries);
  return (verdict_->is_usage_error && abandon_fleet_proposals(quorum_, inputs_.signer)) || !entries.empty();
}

void WithdrawalSession::check_later_commands(TimePoint now) {
  const DesiredState& state = quorum_.get_state();
  const uint64_t generation =
      std::max({held_generation_, state.get_min_generation(), find_latest_verdict_generation(state)});
  if (generation < inputs_.generation || (entry_time_ && generation == inputs_.generation)) return;
  allow_retry(inputs_.generation, generation, quorum_.get_run_time(now));
  fail(fmt::format("a newer sender has taken over: the members hold generation {}, and this sender has generation {}",
                   generation, inputs_.generation),
       now);
}

bool WithdrawalSession::has_read_records(TimePoint now) {
  if (const uint64_t count = quorum_.get_answered_voters().count_values(); count > answered_count_) {
    answered_count_ = count;
    answer_time_ = now;
  }
  const RangeSet& voters = quorum_.get_answered_voters();
  const bool is_retirement = inputs_.label.empty();
  std::string shortfall;
  const uint64_t absent_count = members_.size() - voters.count_values({0, members_.size()});
  // A minority may not know the fleet's version, and neither entry can be undone.
  if (!quorum_.is_majority(voters)) {
    shortfall =
        "no majority has answered: " + quorum_.describe_shortfall(voters, is_retirement ? "`retire`" : "`revoke`");
  } else if (is_retirement && absent_count > inputs_.policy.max_ejected_count) {
    shortfall = fmt::format("ejecting the {} member(s) that have not answered would exceed --max-ejected ({})",
                            absent_count, inputs_.policy.max_ejected_count);
  } else {
    shortfall_timer_.update(false, now);
    // Only their rosters show which entry of an earlier release is the fleet's version.
    if (quorum_.get_record().is_fetching() && now - answer_time_ < kFaultTimeout) return false;
    return quorum_.has_read_majority(now) && (quorum_.contains_all(voters) || now - answer_time_ >= kAnswerTimeout);
  }
  if (shortfall_timer_.update(true, now) >=
      std::max(inputs_.policy.eject_after, RosterQuorum::kAbsentVoterTimeout + kFaultTimeout))
    fail(fmt::format("nothing was {}, because {}", is_retirement ? "retired" : "revoked", shortfall), now);
  return false;
}

// A few members that have missed a rollback must not prevent the revocation, which closes their gates too.
std::optional<std::string> WithdrawalSession::check_revocation() const {
  const DesiredState& state = quorum_.get_state();
  if (state.is_revoked(inputs_.label)) return std::nullopt;
  // A fleet-wide run that has made the label current since the proposal either has a verdict or fails for the proposal.
  const bool has_new_verdict = find_latest_verdict_generation(state) > cleared_generation_;
  const std::vector<VotePoller::Answer>& answers = quorum_.get_answers();
  size_t current_count = 0;
  for (size_t index = 0; index < answers.size(); ++index) {
    const bool is_current = answers[index].reply && answers[index].reply->is_current;
    current_count += is_current && (has_new_verdict || !cleared_answers_.contains_value(index)) ? 1 : 0;
  }
  if (2 * current_count > answers.size() || find_fleet_label(quorum_) == inputs_.label ||
      (current_count > 0 && may_be_dropped_fleet_version(quorum_, inputs_.label))) {
    return fmt::format("cannot revoke version {:?}, which is the current one; roll back or send another first",
                       inputs_.label);
  }
  // The members that have the fleet's version as their current one may be exactly those that are down.
  const uint64_t absent_count = members_.size() - quorum_.get_answered_voters().count_values({0, members_.size()});
  if (absent_count > 0 && may_be_dropped_fleet_version(quorum_, inputs_.label) &&
      is_label_of_earlier_key(quorum_, inputs_.label)) {
    return fmt::format(
        "cannot revoke version {:?}, which may be the current one of the {} member(s) that have not answered; roll "
        "back or send another first",
        inputs_.label, absent_count);
  }
  const RangeSet free_voters =
      quorum_.find_voters([](const Vote& vote) { return vote.has_label_vote && !vote.checksum; });
  if (inputs_.is_known_locally || !quorum_.contains_all(free_voters)) return std::nullopt;
  return fmt::format("cannot revoke version {:?}: no member keeps it, and --state-dir has not sent it", inputs_.label);
}

std::optional<std::string> WithdrawalSession::check_retirement() const {
  const DesiredState& state = quorum_.get_state();
  const bool has_holder = std::ranges::any_of(quorum_.get_answers(), [](const VotePoller::Answer& answer) {
    return answer.reply && answer.reply->has_dataset;
  });
  if (!has_holder && state.empty() && !inputs_.is_known_locally) {
    return fmt::format("cannot retire dataset {:?}: no member that answers holds it, and --state-dir has not sent it",
                       state.name);
  }
  if (quorum_.is_majority({{0, members_.size()}})) return std::nullopt;
  return fmt::format("cannot retire dataset {:?}: --roster lacks a majority of the roster that it was sent to",
                     state.name);
}

void WithdrawalSession::add_revocation() {
  LabelBinding reported;  // The contents that most members report.
  uint64_t holder_count = 0;
  for (const Vote& vote : quorum_.get_votes()) {
    if (vote.checksum.value_or(Digest{}) == Digest{} || vote.members.count_values() <= holder_count) continue;
    holder_count = vote.members.count_values();
    reported.checksum = *vote.checksum;
  }
  revoke_label(quorum_, inputs_.signer, inputs_.label, {reported, inputs_.policy.find_sent_contents(inputs_.label)},
               inputs_.generation);
  // Members offer a record only within a roster that it names. Any other roster decision has a higher generation.
  if (quorum_.get_state().list_voting_rosters().empty()) {
    quorum_.get_record().add_decision(DecisionKind::kProposedRoster, 1,
                                      ObjectReference::compute(inputs_.topology->encoded_roster),
                                      inputs_.topology->parameters);
  }
}

void WithdrawalSession::add_retirement() {
  quorum_.get_record().add_decision(DecisionKind::kRetirement, inputs_.generation,
                                    ObjectReference::compute(inputs_.topology->encoded_roster),
                                    inputs_.topology->parameters);
}

void WithdrawalSession::update_members(TimePoint now) {
  const RangeSet confirmed_members = quorum_.find_voters(&Vote::is_durable);
  std::vector<Fault> faults;
  std::vector<Fault> absences;  // Of the awaited members that the previous push could not reach either.
  size_t awaited_count = 0;
  for (MemberIndex member = 0; member < members_.size(); ++member) {
    MemberRecord& record = members_[member];
    if (record.published_time || record.is_ejected()) continue;
    const VotePoller::Answer& answer = quorum_.get_answers()[member];
    if (answer.reply && !std::exchange(record.last_seen_time, answer.contact_time)) {
      events_.push_back({MemberEvent::Kind::kJoined, member});
    }
    if (confirmed_members.contains_value(member)) {
      record.published_time = now;
      events_.push_back({MemberEvent::Kind::kPublished, member});
    } else if (answer.reply && answer.reply->fault && now - entry_time_.value() >= kFaultTimeout) {
      faults.push_back({member, answer.reply->fault->reason, answer.reply->fault->detail});
    } else if (now - std::max(answer.contact_time, answer.reply ? query_time_ : kInfinitePast) >=
               inputs_.policy.eject_after) {
      faults.push_back(describe_absence(member, inputs_.policy.eject_after));
    } else {
      ++awaited_count;
      if (!record.was_seen() && now - answer.contact_time >= kAbsentMemberTimeout &&
          inputs_.policy.absent_member_names.contains(roster_.members[member].name)) {
        absences.push_back(describe_absence(member, kAbsentMemberTimeout));
      }
    }
  }
  // Members whose ejection would fail the command get the full timeout.
  if (faults.empty() && absences.size() == awaited_count && eject_members(absences)) awaited_count = 0;
  if (!eject_members(faults)) {
    fail(fmt::format("ejecting {} more member(s) would exceed --max-ejected ({}); the first is {}: {}: {}",
                     faults.size(), inputs_.policy.max_ejected_count, roster_.members[faults.front().member].name,
                     to_string(faults.front().reason), faults.front().detail),
         now);
  } else if (ejected_count_ == members_.size()) {
    fail("every member was ejected", now);
  } else if (awaited_count == 0) {
    RangeSet remaining_members;
    for (MemberIndex member = 0; member < members_.size(); ++member) {
      if (members_[member].published_time) remaining_members.insert_value(member);
    }
    // A later command reads any majority. Members of a previous roster may still be storing the entry.
    if (quorum_.is_majority(confirmed_members)) {
      verdict_ = Verdict{.is_delivered = true, .time = now};
    } else if (!is_majority(roster_, remaining_members) || now - query_time_ >= inputs_.policy.eject_after) {
      fail("too few members have stored the entry: " + quorum_.describe_shortfall(confirmed_members, "the command"),
           now);
    }
  }
}

Fault WithdrawalSession::describe_absence(MemberIndex member, Duration silence) const {
  const Address& address = roster_.members[member].address;
  return build_absence_fault(inputs_.policy, member, members_[member], address,
                             fmt::format("no reply from {} for {:g} s", address.to_string(), to_seconds(silence)));
}

bool WithdrawalSession::eject_members(const std::vector<Fault>& faults) {
  if (ejected_count_ + faults.size() > inputs_.policy.max_ejected_count) return false;
  for (const Fault& fault : faults) {
    const std::string& name = roster_.members[fault.member].name;
    ++ejected_count_;
    members_[fault.member].notice = Notice{.member_name = name, .reason = fault.reason, .detail = fault.detail};
    events_.push_back({MemberEvent::Kind::kEjected, fault.member});
    environment_.write_log(LogLevel::kWarning, fmt::format("{}: ejected {}: {}: {}", quorum_.get_state().name, name,
                                                           to_string(fault.reason), fault.detail));
  }
  return true;
}

}  // namespace treecast
