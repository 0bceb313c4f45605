#include "protocol/state/roster_quorum.h"

#include "protocol/backoff.h"
#include "protocol/state/late_proposals.h"

namespace treecast {
namespace {

constexpr Duration kMinExchangeInterval = 20ms;
constexpr Duration kMaxExchangeInterval = 320ms;
/// Per exchange and distinct vote. The members pass the record on to each other.
constexpr uint64_t kMaxOfferCount = 8;
/// The time for an announcement to reach the members, and for their votes to return.
constexpr Duration kReportTimeout = 500ms;
constexpr Duration kRosterWriteTimeout = 1s;

/// True if `record` has each entry of `required`, except for those that its limits would drop. It must have a proposal
/// for `label` in any case.
bool has_all_entries(const DesiredState& record, const DesiredState& required, const std::string& label) {
  DesiredState missing = record.find_missing_entries(required);
  remove_late_proposals(record, missing);
  if (missing.empty()) return true;
  const auto is_proposal = [&](const LabelEntry& entry) { return entry.label == label && !entry.value.is_final(); };
  if (std::ranges::any_of(missing.labels, is_proposal) && !required.is_revoked(label)) return false;
  DesiredState merged = record;
  merged.merge(missing);
  return record.find_missing_entries(std::move(merged)).empty();
}

}  // namespace

RosterQuorum::RosterQuorum(Environment& environment, const Inputs& inputs)
    : environment_(environment),
      find_neighbour_budget_(inputs.find_neighbour_budget),
      signer_(inputs.signer),
      eject_after_(inputs.eject_after),
      start_time_(inputs.start_time),
      record_(environment, inputs.signer, inputs.earlier_keys, inputs.stored),
      topology_(inputs.topology),
      roster_(record_.add_roster(topology_->encoded_roster)),
      is_forced_(inputs.is_forced),
      proposal_signature_(inputs.own_proposal) {
  record_.set_dscp(inputs.dscp);
  environment_.transport.add_roster(RosterView::from_command(*topology_));
  if (!environment.identity || environment.identity->get_public_key() != signer_.get_public_key())
    environment.identity = std::make_shared<Identity>(signer_);
}

void RosterQuorum::start_vote(const std::string& label, const Topology* reporting) {
  label_ = label;
  vote_roster_ = roster_;
  voters_ = {};
  polled_voters_ = stale_voters_ = skipped_voters_ = empty_voters_ = {};
  if (reporting) voters_.add_roster(record_.add_roster(reporting->encoded_roster), reporting->roster, true);
  const bool was_changing_roster = is_changing_roster_;
  set_roster(topology_);
  is_changing_roster_ = was_changing_roster;
}

void RosterQuorum::set_roster(std::shared_ptr<const Topology> topology) {
  topology_ = std::move(topology);
  roster_ = record_.add_roster(topology_->encoded_roster);
  environment_.transport.add_roster(RosterView::from_command(*topology_));
  is_changing_roster_ = true;
  votes_.clear();
  answered_voters_ = {};
  majority_time_ = kInfiniteFuture;
  restart_poller(voters_.add_roster(roster_, topology_->roster, true));
  count_votes(kInfiniteFuture);
}

// As in Paxos, only the proposal of the highest generation may become final, so that a concurrent one sees it.
void RosterQuorum::advance_roster_change(uint64_t generation, PollTimer& timer) {
  if (!is_changing_roster_) {
    if (is_writing_roster(timer.now) && is_majority(find_voters(&Vote::is_durable))) roster_write_deadline_ = timer.now;
    return;
  }
  // A verdict during a reload would leave its proposal in force.
  if (const Decision* proposal = find_own_proposal(); proposal && proposal->roster == roster_)
    roster_write_deadline_ = timer.now + kRosterWriteTimeout;
  if (!has_read_majority(timer.now)) return;
  const std::vector<ObjectReference> rosters = get_state().list_voting_rosters();
  const Decision* found = get_state().find_latest_roster();
  const Decision latest = found ? *found : Decision();
  const uint64_t next_generation = std::max(generation, latest.generation + 2);
  if (latest.roster == roster_ && rosters.size() == 1) {
    is_changing_roster_ = is_forced_ = false;
    return;
  }
  if (is_forced_) {
    record_.add_decision(DecisionKind::kRoster, next_generation, roster_, topology_->parameters);
  } else if (latest.roster != roster_ || (latest.is_withdrawable && found != find_own_proposal())) {
    if (const Announcement* fleet = get_state().find_fleet_announcement(); !found && !rosters.empty()) {
      record_.add_decision(DecisionKind::kProposedRoster, 1, fleet->roster, fleet->plan);
    }
    propose_roster(next_generation);
  } else if (is_majority(find_voters(&Vote::is_durable))) {
    record_.add_decision(DecisionKind::kRoster, latest.generation, roster_, latest.plan);
    proposal_signature_.reset();
  } else {
    return;
  }
  roster_write_deadline_ = timer.now + kRosterWriteTimeout;
  report_deadline_ = kInfinitePast;
  count_votes(timer.now);
  timer.schedule(timer.now);
}

void RosterQuorum::propose_roster(uint64_t generation) {
  const bool is_reload = roster_ != vote_roster_;
  const auto proposal = Signed<Decision>::create({get_state().get_slot_name(), DecisionKind::kProposedRoster,
                                                  generation, roster_, topology_->parameters, is_reload},
                                                 signer_);
  if (is_reload) proposal_signature_ = proposal.signature;
  record_.add_entries({.decisions = {proposal}});
}

const Decision* RosterQuorum::find_own_proposal() const {
  for (const Signed<Decision>& entry : get_state().decisions) {
    if (entry.signature == proposal_signature_) return &entry.value;
  }
  return nullptr;
}

void RosterQuorum::add_announcement(const Signed<Announcement>& announcement, TimePoint now) {
  const DesiredState entries = DesiredState::from_announcement(announcement);
  if (entries.empty()) return;
  if (is_majority(find_voters(&Vote::is_durable))) report_deadline_ = now + kReportTimeout;
  record_.add_entries(entries);
  count_votes(now);
}

void RosterQuorum::poll_remaining_voters() {
  RangeSet voters{{0, voters_.get_voters().size()}};
  voters.erase_all(polled_voters_);
  // A small roster's votes must stay current, because they may bring a revocation or its proposal.
  if (voters_.get_voters().size() > kMaxSampleSize) voters.erase_all(find_voters(&Vote::is_durable));
  if (!voters.empty()) restart_poller(voters);
}

void RosterQuorum::repeat_read(TimePoint now) {
  stale_voters_ = polled_voters_;
  exchange_time_ = now;
}

void RosterQuorum::record_votes(std::span<const Vote> votes, TimePoint now) {
  for (const Vote& added : votes) {
    stale_voters_.erase_all(added.members);
    const auto same = std::ranges::find(votes_, added.get_key(), &Vote::get_key);
    if (same != votes_.end() && !outranks(added.binding, same->binding) &&
        std::ranges::all_of(added.members.get_ranges(), [&](Range range) { return same->members.contains(range); })) {
      continue;
    }
    Vote vote = added;
    vote.members.erase({voters_.get_voters().size(), std::numeric_limits<uint64_t>::max()});
    if (vote.members.empty()) continue;
    if (vote.state.size == 0 || vote.is_unconfirmed) empty_voters_.insert_all(vote.members);
    if (same == votes_.end()) {
      exchange_time_ = std::min(exchange_time_, now);
    } else {
      vote.members.insert_all(same->members);
      if (!outranks(vote.binding, same->binding)) vote.binding = same->binding;
    }
    for (Vote& other : votes_) other.members.erase_all(vote.members);
    std::erase_if(votes_, [](const Vote& other) { return other.members.empty(); });
    votes_.push_back(std::move(vote));
    ++vote_revision_;
  }
}

void RosterQuorum::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  record_.handle_message(message, source_address, now);
  const auto* reply = std::get_if<VoteReply>(&message.body);
  if (const auto vote = reply && poller_ ? poller_->handle_reply(*reply, now) : std::nullopt)
    record_votes({&*vote, 1}, now);
}

void RosterQuorum::poll(PollTimer& timer) {
  start_time_ = std::min(start_time_, timer.now);
  record_.poll(timer);
  if (counted_revision_ != record_.get_revision() + vote_revision_) count_votes(timer.now);
  // The stored entries may be those of another fleet, or of a command that the members have since overruled.
  const bool starts_offers =
      !may_offer_record_ && (get_state().kind == TransferKind::kStream || has_read_majority(timer.now));
  may_offer_record_ |= starts_offers;
  if (std::exchange(exchanged_revision_, record_.get_revision()) != record_.get_revision() || starts_offers) {
    exchange_count_ = 0;
    exchange_time_ = timer.now;
  }
  if (timer.renew_if_due(exchange_time_,
                         compute_backoff(kMinExchangeInterval, kMaxExchangeInterval, exchange_count_))) {
    ++exchange_count_;
    exchange_records(timer.now);
    timer.schedule(timer.now);
  }
  poller_->poll(timer);
}

RangeSet RosterQuorum::find_voters(const std::function<bool(const Vote&)>& predicate) const {
  RangeSet voters;
  for (const Vote& vote : counted_votes_) {
    if (predicate(vote)) voters.insert_all(vote.members);
  }
  return voters;
}

bool RosterQuorum::is_majority(const RangeSet& voters) const {
  return std::ranges::all_of(required_rosters_,
                             [&](const auto& roster) { return voters_.is_majority(roster, voters); });
}

bool RosterQuorum::contains_all(const RangeSet& voters) const {
  return std::ranges::all_of(required_rosters_,
                             [&](const auto& roster) { return voters_.contains_all(roster, voters); });
}

std::string RosterQuorum::describe_shortfall(const RangeSet& voters, std::string_view purpose) const {
  for (const ObjectReference& roster : required_rosters_) {
    if (roster == roster_ || voters_.is_majority(roster, voters) || !voters_.is_majority(roster_, voters)) continue;
    return "in the previous roster, " + voters_.describe_count(roster, voters, purpose) +
           "; if its other members are gone for good, pass --force-roster once to `send`, `rollback` or `stream`";
  }
  return voters_.describe_count(roster_, voters, purpose);
}

bool RosterQuorum::has_read_majority(TimePoint now) const {
  if (!is_majority(answered_voters_)) return false;
  RangeSet informed_voters = answered_voters_;
  informed_voters.erase_all(empty_voters_);
  RangeSet settled_voters = answered_voters_;
  settled_voters.insert_all(skipped_voters_);
  if (is_majority(informed_voters) || contains_all(settled_voters)) return true;
  // The members that a roster change adds have had no record to lose.
  const bool has_read_previous_rosters =
      required_rosters_.size() > 1 && std::ranges::all_of(required_rosters_, [&](const auto& roster) {
        return roster == roster_ || voters_.is_majority(roster, informed_voters) ||
               voters_.contains_all(roster, settled_voters);
      });
  const bool awaits_ejection = get_state().kind == TransferKind::kDataset && !has_read_previous_rosters;
  return now >= majority_time_ + std::max(kAbsentVoterTimeout, awaits_ejection ? eject_after_ : Duration());
}

bool RosterQuorum::has_repeated_read() const {
  RangeSet voters = find_voters([](const Vote&) { return true; });
  voters.erase_all(stale_voters_);
  return is_majority(voters);
}

std::optional<Roster> RosterQuorum::find_stream_roster() const {
  const Announcement* latest = get_state().find_fleet_announcement();
  // The record keeps no announcement of an earlier key, but it keeps that key's roster.
  const std::vector<ObjectReference> references =
      latest ? std::vector{latest->roster} : get_state().list_voting_rosters();
  if (is_forced_ || references.empty() || references.back().size == 0) return topology_->roster;
  std::optional<Roster> roster = record_.find_roster(references.back());
  if (!roster) return std::nullopt;
  roster->public_keys.resize(roster->members.size());
  for (MemberIndex member = 0; member < roster->members.size(); ++member) {
    const std::optional<MemberIndex> index = topology_->roster.find_member(roster->members[member].name);
    if (!index) continue;
    roster->members[member].address = topology_->roster.members[*index].address;
    roster->public_keys[member] = topology_->roster.find_public_key(*index);
  }
  return roster;
}

void RosterQuorum::restart_poller(const RangeSet& added_voters) {
  polled_voters_.insert_all(added_voters);
  poller_.emplace(environment_, voters_, polled_voters_,
                  VoteRequest{.kind = get_state().kind,
                              .name = get_state().name,
                              .label = label_,
                              .dscp = record_.get_dscp(),
                              .signing_key = signer_.get_public_key()},
                  polled_voters_.empty() ? NeighbourBudget() : find_neighbour_budget_({voters_.get_voters()}));
}

void RosterQuorum::count_votes(TimePoint now) {
  counted_revision_ = record_.get_revision() + vote_revision_;
  required_rosters_ = {roster_};
  const std::vector<ObjectReference> voting_rosters = get_state().list_voting_rosters();
  for (const ObjectReference& reference : voting_rosters) {
    // Nobody else may make the proposal of a failed reload final, so the change back needs no majority of it.
    const Decision* proposal = find_own_proposal();
    const bool is_withdrawn =
        proposal && proposal->roster == reference && std::ranges::count(voting_rosters, reference) == 1;
    if (reference != roster_ && !is_forced_ && !is_withdrawn) required_rosters_.push_back(reference);
    const std::optional<Roster> roster = voters_.has_roster(reference) ? std::nullopt : record_.find_roster(reference);
    if (roster) environment_.transport.add_roster({*roster});
    const RangeSet added_voters = roster ? voters_.add_roster(reference, *roster, false) : RangeSet();
    if (!added_voters.empty()) restart_poller(added_voters);
  }
  counted_votes_.clear();
  for (const Vote& vote : votes_) {
    const DesiredState* state = record_.find_merged_record(vote.state);
    if (state == nullptr) continue;
    counted_votes_.emplace_back(vote).is_durable = vote.is_durable && has_all_entries(*state, get_state(), label_);
  }
  for (const Vote& vote : counted_votes_) answered_voters_.insert_all(vote.members);
  majority_time_ = is_majority(answered_voters_) ? std::min(majority_time_, now) : kInfiniteFuture;
}

void RosterQuorum::exchange_records(TimePoint now) {
  // Only the first supplier of an object is asked, and it may lack a roster that its record names.
  const size_t first_index = environment_.generate_random() % std::max<size_t>(votes_.size(), 1);
  for (size_t index = 0; index < votes_.size(); ++index) {
    const Vote& vote = votes_[(first_index + index) % votes_.size()];
    record_.fetch_record(vote.state, select_address(vote.members), now);
  }
  for (const Vote& vote : counted_votes_) {
    if (!may_offer_record_ || vote.is_durable || (polled_voters_.empty() && now < report_deadline_)) continue;
    for (uint64_t count = std::min(kMaxOfferCount, vote.members.count_values()); count > 0; --count) {
      record_.send_offer(select_address(vote.members));
    }
  }
  // Before the first offer, another answer would add nothing.
  RangeSet settled_voters = may_offer_record_ ? find_voters(&Vote::is_durable) : answered_voters_;
  settled_voters.erase_all(stale_voters_);
  poller_->repeat_queries(settled_voters, now);
}

const Address& RosterQuorum::select_address(const RangeSet& voters) const {
  const Range range = voters.get_ranges()[environment_.generate_random() % voters.get_ranges().size()];
  return voters_.get_voters()[range.begin + environment_.generate_random() % range.size()].address;
}

}  // namespace treecast
