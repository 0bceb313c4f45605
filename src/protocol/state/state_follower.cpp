#include "protocol/state/state_follower.h"

#include <set>

#include "protocol/objects/packed_roster.h"
#include "protocol/state/fleet_version.h"
#include "protocol/state/late_proposals.h"

namespace treecast {
namespace {

constexpr size_t kMaxMergedReferenceCount = 8;
constexpr Duration kSaveRetryInterval = 1s;
/// A member that may have lost its record counts towards a majority after this time, the default of --eject-after.
constexpr Duration kUnconfirmedTimeout = 60s;
/// Limits the memory that entries without a valid signature can occupy.
constexpr uint64_t kMaxUnverifiedSize = 4 * kMiB;

/// Moves the decisions that satisfy `predicate` from `state` to the result.
DesiredState extract_decisions(DesiredState& state, const auto& predicate) {
  DesiredState extracted;
  for (Signed<Decision>& entry : std::exchange(state.decisions, {})) {
    (predicate(entry.value) ? extracted : state).decisions.push_back(std::move(entry));
  }
  return extracted;
}

// The neighbours are at doubling distances in a roster, so some stay reachable when a host, rack or site is down.
std::set<Address> list_neighbours(const Roster& roster, MemberIndex self) {
  const std::vector<Member>& members = roster.members;
  std::set<Address> addresses;
  for (size_t distance = 1; distance < members.size(); distance *= 2) {
    addresses.insert(members[(self + distance) % members.size()].address);
    addresses.insert(members[(self + members.size() - distance) % members.size()].address);
  }
  return addresses;
}

ReadRoster get_read_roster(const TransferContext& transfer) {
  const ObjectReference& announced = transfer.get_announcement().roster;
  const bool is_announced = transfer.roster_tag == 0 && announced.size > 0;
  return {is_announced ? announced : ObjectReference::compute(transfer.topology->encoded_roster), transfer.topology,
          transfer.self};
}

}  // namespace

StateFollower::StateFollower(const Inputs& inputs, DesiredState stored)
    : inputs_(inputs),
      untrusted_records_(std::exchange(stored.untrusted_records, {})),
      copy_(inputs.environment, {}),
      unverified_(inputs.environment, {}),
      reader_({inputs.environment, copy_, unverified_},
              {std::bind_front(&StateFollower::find_topology, this), std::bind_front(&StateFollower::is_merged, this),
               [this](const ObjectReference& reference, const Address& supplier, TimePoint now) {
                 fetcher_.start_fetch(reference, supplier, copy_.dscp, now);
               }}) {
  copy_.is_unconfirmed =
      std::exchange(stored.is_unconfirmed, false) || (stored.kind == TransferKind::kDataset && stored.empty());
  copy_.assign(std::move(stored));
  remove_untrusted_entries();
}

void StateFollower::add_announcement(const Signed<Announcement>& announcement) {
  copy_.dscp = announcement.value.dscp;
  const ObjectReference previous = copy_.get_reference();
  if (!copy_.merge(DesiredState::from_announcement(announcement))) return;
  record_change(previous);
  // The transfer itself reaches only the selected members.
  if (announcement.value.scope == TransferScope::kPartial) urgent_offer_count_ = kMaxMemberCount;
}

void StateFollower::merge_record(const Bytes& record) {
  accept_object({ObjectReference::compute(record), {}, record});
  roster_supplier_.reset();
}

DesiredState StateFollower::separate_untrusted_entries(DesiredState entries) {
  DesiredState trusted = entries;
  trusted.remove_invalid_entries(inputs_.verifier);
  const DesiredState untrusted = trusted.find_missing_entries(std::move(entries));
  untrusted_entries_.merge(untrusted);
  if (!untrusted.empty()) untrusted_records_.push_back(encode_tagged(untrusted));
  return trusted;
}

void StateFollower::remove_untrusted_entries() {
  DesiredState trusted = get_state();
  std::vector<LabelEntry> labels = std::exchange(trusted.labels, {});
  const std::vector<Bytes> earlier_records = std::exchange(untrusted_records_, {});
  untrusted_entries_ = {};
  trusted.fleet_labels.clear();
  trusted = separate_untrusted_entries(std::move(trusted));
  for (const Bytes& bytes : earlier_records) {
    if (auto entries = decode_tagged<DesiredState>(bytes))
      trusted.merge(separate_untrusted_entries(std::move(*entries)));
  }
  // An untrusted binding does harm only by outranking the others, so the check ends at the first trusted one.
  bool is_trusted = false;
  for (LabelEntry& entry : labels) {
    is_trusted = is_trusted || (!entry.is_revocation() && entry.verify(inputs_.verifier));
    if (is_trusted || entry.is_revocation()) trusted.labels.push_back(std::move(entry));
  }
  copy_.assign(std::move(trusted));
  pending_proposals_ = {};
  record_change({});
  clear_merged_records();
}

void StateFollower::clear_merged_records() {
  merged_references_.clear();
  unverified_.assign({get_state().kind, get_state().name});
  reader_.clear();
}

void StateFollower::handle_offer(const StateOffer& offer, const Address& source_address, TimePoint now) {
  if (get_state().empty()) copy_.dscp = offer.dscp;
  if (offer.state.size > 0 && !has_all_rosters()) roster_supplier_ = source_address;
  if (refresh_) refresh_->record_offer(source_address, offer);
  if (refresh_ && offer.is_reply && !is_merged(offer.state)) refresh_->restart_timeout(now);
  if (!is_merged(offer.state)) fetcher_.start_fetch(offer.state, source_address, copy_.dscp, now);
  const bool has_other_record = !get_state().empty() && offer.state != copy_.get_reference();
  if (offer.needs_reply || (has_other_record && !offer.is_reply)) copy_.send_reply(source_address, offer.token);
}

void StateFollower::handle_read_message(const Message& message, const Address& source_address, TimePoint now) {
  if (const ReadScope* scope = find_read_scope(message); scope && get_state().empty()) copy_.dscp = scope->dscp;
  reader_.handle_message(message, source_address, now);
}

bool StateFollower::poll_refresh(const TransferContext* transfer, PollTimer& timer) {
  if (!refresh_) {
    refresh_.emplace(inputs_.environment.generate_random() | 1, timer.now);
    refresh_start_time_ = timer.now;
    if (transfer) {
      for (const Address& address : list_neighbours(transfer->topology->roster, transfer->self))
        refresh_->add_neighbour(address);
    }
  }
  for (const Address& address : neighbours_) refresh_->add_neighbour(address);
  // An entry takes effect only with its roster, which the neighbours' further offers supply.
  const auto is_usable = [this](const ObjectReference& reference) { return is_merged(reference) && has_all_rosters(); };
  const auto request_offer = [this](const Address& address, uint64_t token) { copy_.request_offer(address, token); };
  if (!refresh_->poll(timer, is_usable, request_offer)) return false;
  std::optional<ReadRoster> roster = find_refresh_roster();
  if (!roster && transfer) roster = get_read_roster(*transfer);
  if (roster && !reader_.poll_own_read(*roster, /*counts_unconfirmed=*/false, timer) &&
      !(timer.is_due(refresh_start_time_ + kUnconfirmedTimeout) &&
        reader_.poll_own_read(*roster, /*counts_unconfirmed=*/true, timer))) {
    return false;
  }
  confirm_record();
  return !is_loading_ && !has_changed_ && !needs_save_ && !is_saving_;
}

bool StateFollower::poll_requested_refresh(PollTimer& timer) {
  if (refresh_request_time_ <= refreshed_time_ || timer.is_due(refresh_request_time_ + kReadExpiry) ||
      !find_refresh_roster())
    return false;
  if (!poll_refresh(nullptr, timer)) return true;
  // A request that came during this refresh needs another.
  if (std::exchange(refreshed_time_, refresh_start_time_) != refresh_start_time_) timer.schedule(timer.now);
  return false;
}

void StateFollower::stop_refresh() {
  refresh_.reset();
  reader_.cancel_own_reads();
}

std::optional<ReadRoster> StateFollower::find_refresh_roster() const {
  const std::vector<ObjectReference> rosters = get_state().list_voting_rosters();
  const std::optional<MemberIndex> self = rosters.empty() ? std::nullopt : find_own_index(rosters.back());
  if (!self || !has_roster(rosters.back())) return std::nullopt;
  return ReadRoster{rosters.back(), find_topology(rosters.back()), *self};
}

const Bytes* StateFollower::find_object(const ObjectId& object) const {
  const Bytes* encoded_roster = nullptr;
  RosterBase base;
  for (const auto& [reference, roster] : rosters_) {
    if (!roster.load->topology) continue;
    if (reference.digest == object.digest) encoded_roster = &roster.load->topology->encoded_roster;
    if (reference.get_tag() == object.base_tag) base = {object.base_tag, roster.load->topology->encoded_roster};
  }
  if (encoded_roster) return &get_roster_object(object, *encoded_roster, base);
  const Bytes* record = copy_.find_encoding(object.digest);
  return record ? record : unverified_.find_encoding(object.digest);
}

void StateFollower::fetch_roster(const ObjectReference& reference, TimePoint now) {
  const auto get_rank = [&](const auto& entry) {
    const auto [min_size, max_size] = std::minmax(entry.first.size, reference.size);
    return std::pair(entry.second.load->topology == nullptr, max_size - min_size);
  };
  const auto& [base_reference, base] = *std::ranges::min_element(rosters_, {}, get_rank);
  fetcher_.start_roster_fetch(reference, base.load->topology, base.load->topology ? base_reference.get_tag() : 0,
                              *roster_supplier_, copy_.dscp, now);
}

bool StateFollower::poll(Duration offer_interval, PollTimer& timer) {
  if (is_loading_) finish_loading();
  if (roster_supplier_ && !is_loading_) {
    for (const auto& [reference, roster] : rosters_) {
      if (!roster.load->topology) fetch_roster(reference, timer.now);
    }
    roster_supplier_.reset();
  }
  for (const FetchedObject& object : fetcher_.poll(timer)) {
    accept_object(object);
    timer.schedule(timer.now);
  }
  reader_.poll(timer);
  if (!neighbours_.empty() && !is_loading_) {
    size_t offer_count = std::min(std::exchange(urgent_offer_count_, 0), neighbours_.size());
    if (timer.is_due(offer_time_)) {
      offer_count = std::max<size_t>(offer_count, 1);
      // Rounding lets many names share one wake-up.
      offer_time_ = std::chrono::floor<std::chrono::seconds>(timer.now + offer_interval);
      timer.schedule(offer_time_);
    }
    for (; offer_count > 0; --offer_count) copy_.send_offer(neighbours_[next_neighbour_index_++ % neighbours_.size()]);
  }
  const bool is_unfinished = stored_versions_ && (stored_versions_->error || stored_versions_->has_held_version ||
                                                  stored_versions_->has_unreadable_record);
  if (is_unfinished && timer.renew_if_due(retry_time_, kSaveRetryInterval)) request_save();
  return !is_loading_ && std::exchange(has_changed_, false);
}

void StateFollower::save_state(VersionGoal goal) {
  std::vector<Signature> labels;
  for (const LabelEntry& entry : get_state().labels) {
    labels.push_back(entry.signature);
    if (std::ranges::count(applied_labels_, entry.signature) == 0) goal.new_labels.push_back(entry);
  }
  for (const Signed<Announcement>& entry : get_state().announcements) {
    const std::optional<MemberIndex> self = find_own_index(entry.value.roster);
    if (!entry.value.is_fleet_wide() && (!self || entry.value.suppliers.contains_value(*self))) continue;
    uint64_t& generation = goal.generations[entry.value.transfer.id];
    generation = std::max(generation, entry.value.generation);
  }
  // A retirement takes effect only once the member knows whether its roster lists it.
  const Signed<Decision>* retirement = get_state().find_retirement();
  const Announcement* fleet = get_state().find_fleet_announcement();
  const bool is_complete = !retirement || goal.retirement_generation > 0 || (fleet && find_own_index(fleet->roster)) ||
                           has_roster(retirement->value.roster) ||
                           std::ranges::any_of(goal.generations, [&](const auto& entry) {
                             return entry.second > retirement->value.generation;
                           });
  const ObjectReference reference = copy_.get_reference();
  DesiredState state = get_state();
  state.is_unconfirmed = copy_.is_unconfirmed;
  is_saving_ = true;
  goal.namesakes = inputs_.name.get_namesakes();
  state.untrusted_records = untrusted_records_;
  goal.fleet_labels = state.fleet_labels = list_fleet_labels();
  inputs_.store.save_state(
      std::move(state), std::move(goal), [this, labels, reference, is_complete](StoredVersions versions) {
        if (const auto recovered = std::exchange(versions.recovered_state, std::nullopt)) {
          copy_.merge(*recovered);
          copy_.is_unconfirmed &= recovered->is_unconfirmed;
          remove_untrusted_entries();
        } else if (!versions.error) {
          if (!versions.has_unreadable_record) applied_labels_ = labels;
          durable_reference_ = is_complete || versions.transfer_ids.empty() ? reference : ObjectReference();
        }
        stored_versions_ = std::move(versions);
        is_saving_ = false;
        has_changed_ = true;
      });
}

std::optional<MemberIndex> StateFollower::find_own_index(const ObjectReference& roster) const {
  const auto entry = rosters_.find(roster);
  return entry != rosters_.end() ? entry->second.self : std::nullopt;
}

std::shared_ptr<const Topology> StateFollower::build_topology(const ObjectReference& roster,
                                                              const PlanParameters& plan) const {
  const std::shared_ptr<const Topology>& known = rosters_.at(roster).load->topology;
  PlanParameters parameters = plan;
  parameters.sender_site = known->parameters.sender_site;
  return parameters == known->parameters ? known : treecast::build_topology(known->roster, parameters);
}

const Signed<Announcement>* StateFollower::find_fleet_entry() const {
  return treecast::find_fleet_entry(get_state(), get_state().list_voting_rosters(),
                                    [this](const ObjectReference& roster) {
                                      return has_roster(roster) ? &rosters_.at(roster).load->topology->roster : nullptr;
                                    });
}

const Announcement* StateFollower::find_untrusted_fleet_version() const {
  const Signed<Announcement>* entry = treecast::find_fleet_entry(untrusted_entries_, get_state().list_voting_rosters(),
                                                                 [](const ObjectReference&) { return nullptr; });
  return entry && !find_fleet_entry() && entry->value.generation >= get_state().get_min_generation() ? &entry->value
                                                                                                     : nullptr;
}

const Signed<Decision>* StateFollower::find_final_retirement() const {
  const Signed<Decision>* retirement = get_state().find_retirement();
  if (retirement == nullptr) retirement = untrusted_entries_.find_retirement();
  const auto is_later = [&](const auto& entry) { return entry.value.generation > retirement->value.generation; };
  return retirement && get_state().announcements.empty() &&
                 std::ranges::none_of(untrusted_entries_.announcements, is_later)
             ? retirement
             : nullptr;
}

std::vector<std::string> StateFollower::list_fleet_labels() const {
  const Signed<Announcement>* trusted = find_fleet_entry();
  const Announcement* fleet = trusted ? &trusted->value : find_untrusted_fleet_version();
  if (fleet == nullptr || get_state().kind != TransferKind::kDataset) return {};
  if (fleet->is_fleet_wide() || (trusted && has_all_rosters())) return {fleet->transfer.version};
  std::vector<std::string> labels;
  for (const Signed<Announcement>& entry : (trusted ? get_state() : untrusted_entries_).announcements) {
    if (entry.value.scope == TransferScope::kUnspecified) labels.push_back(entry.value.transfer.version);
  }
  return labels;
}

bool StateFollower::has_roster(const ObjectReference& roster) const { return find_topology(roster) != nullptr; }

std::shared_ptr<const Topology> StateFollower::find_topology(const ObjectReference& roster) const {
  const auto entry = rosters_.find(roster);
  return entry != rosters_.end() ? entry->second.load->topology : nullptr;
}

bool StateFollower::has_all_rosters() const {
  return std::ranges::all_of(rosters_, [](const auto& entry) { return entry.second.load->topology != nullptr; });
}

bool StateFollower::is_merged(const ObjectReference& reference) const {
  return reference.size == 0 || reference == copy_.get_reference() ||
         std::ranges::count(merged_references_, reference) > 0;
}

Vote StateFollower::get_vote() const {
  return {.state = copy_.get_reference(),
          .is_durable = durable_reference_ == copy_.get_reference(),
          .is_unconfirmed = copy_.is_unconfirmed};
}

void StateFollower::record_change(const ObjectReference& previous) {
  record_merged(previous);
  pending_proposals_ = get_state().find_missing_entries(std::move(pending_proposals_));
  const std::map<ObjectReference, KnownRoster> earlier = std::exchange(rosters_, {});
  const auto add_roster = [&](const auto& entry) {
    const Announcement announcement{.roster = entry.value.roster, .plan = entry.value.plan};
    const auto known = earlier.find(announcement.roster);
    if (known != earlier.end() && (known->second.load->topology || known->second.load->is_pending)) {
      rosters_.insert(*known);
    } else if (!rosters_.contains(announcement.roster)) {
      rosters_[announcement.roster] = {announcement, inputs_.store.load_roster(announcement, std::nullopt)};
    }
  };
  std::ranges::for_each(get_state().announcements, add_roster);
  std::ranges::for_each(get_state().decisions, add_roster);
  std::ranges::for_each(pending_proposals_.decisions, add_roster);
  is_loading_ = true;
}

void StateFollower::record_merged(const ObjectReference& reference) {
  merged_references_.push_back(reference);
  if (merged_references_.size() > kMaxMergedReferenceCount) merged_references_.pop_front();
}

void StateFollower::accept_object(const FetchedObject& object) {
  if (const auto roster = rosters_.find(object.reference); roster != rosters_.end()) {
    roster->second.load = inputs_.store.load_roster(roster->second.announcement, object.bytes);
    is_loading_ = true;
    urgent_offer_count_ = kMaxMemberCount;
    return;
  }
  if (unverified_.get_reference().size > kMaxUnverifiedSize) clear_merged_records();
  record_merged(object.reference);
  const std::optional<DesiredState> fetched = decode_tagged<DesiredState>(object.bytes);
  if (!fetched || fetched->get_slot_name() != get_state().get_slot_name()) return;
  DesiredState missing = get_state().find_missing_entries(*fetched);
  DesiredState added = missing;
  added.remove_invalid_entries(inputs_.verifier);
  unverified_.merge(added.find_missing_entries(std::move(missing)));
  if (!added.revocation_proposals.empty()) {
    DesiredState merged = get_state();
    merged.merge(added);
    remove_late_proposals(merged, added);
  }
  const ObjectReference previous = copy_.get_reference();
  const DesiredState proposals = extract_decisions(added, [&](const Decision& decision) {
    return decision.kind == DecisionKind::kProposedRoster && !has_roster(decision.roster);
  });
  pending_proposals_.merge(proposals);
  if (!copy_.merge(added) && proposals.empty()) return;
  record_change(previous);
  roster_supplier_ = object.supplier;
  urgent_offer_count_ = kMaxMemberCount;
}

void StateFollower::finish_loading() {
  if (std::ranges::any_of(rosters_, [](const auto& entry) { return entry.second.load->is_pending; })) return;
  const ObjectReference previous = copy_.get_reference();
  const auto is_ready = [&](const Decision& decision) { return has_roster(decision.roster); };
  if (copy_.merge(extract_decisions(pending_proposals_, is_ready))) record_merged(previous);
  is_loading_ = false;
  request_save();
  std::vector<ObjectReference> fleets = get_state().list_voting_rosters();
  if (!get_state().announcements.empty()) {
    fleets.push_back(get_state().announcements.back().value.roster);
    if (const Signed<Announcement>* fleet = find_fleet_entry()) fleets.push_back(fleet->value.roster);
  } else if (const Signed<Decision>* retirement = get_state().find_retirement()) {
    fleets.push_back(retirement->value.roster);
  }
  for (const auto& [reference, roster] : rosters_) {
    if (roster.load->topology) inputs_.name.record_roster(roster.load->topology->roster);
  }
  // Only a whole roster shows whether a similar name in a selection is a namesake.
  const bool has_whole_roster = std::ranges::any_of(fleets, std::bind_front(&StateFollower::has_roster, this));
  std::set<Address> addresses;
  for (auto& [reference, roster] : rosters_) {
    if (!roster.load->topology) continue;
    const Roster& members = roster.load->topology->roster;
    roster.self = has_whole_roster ? inputs_.name.find_member(members) : members.find_member(inputs_.name.get_text());
    if (!roster.self || std::ranges::count(fleets, reference) == 0) continue;
    addresses.merge(list_neighbours(roster.load->topology->roster, *roster.self));
  }
  neighbours_.assign(addresses.begin(), addresses.end());
  const auto add_roster = [&](const auto& entry) {
    const std::shared_ptr<const Topology> topology = find_topology(entry.value.roster);
    if (!topology) return;
    inputs_.environment.transport.add_roster(
        {topology->roster, entry.value.generation, find_own_index(entry.value.roster)});
  };
  std::ranges::for_each(get_state().announcements, add_roster);
  std::ranges::for_each(get_state().decisions, add_roster);
  update_notice();
}

void StateFollower::update_notice() {
  std::set<uint64_t> own_hashes{NameHash::compute(inputs_.name.get_text()).whole_name};
  for (const auto& [reference, roster] : rosters_) {
    if (roster.self && roster.load->topology)
      own_hashes.insert(NameHash::compute(roster.load->topology->roster.members[*roster.self].name).whole_name);
  }
  const std::optional<WithdrawalNotice> previous = std::exchange(notice_, std::nullopt);
  for (const Signed<EjectionList>& list : get_state().ejection_lists) {
    for (const EjectionList::Entry& entry : list.value.entries) {
      if (own_hashes.contains(entry.name_hash))
        notice_ = {get_state().name, list.value.label, list.value.generation, entry.reason};
    }
  }
  if (!notice_ || notice_ == previous) return;
  inputs_.environment.write_log(LogLevel::kWarning,
                                fmt::format("{}: ejected by the sender of `{}`: {}", notice_->dataset,
                                            notice_->get_operation(), to_string(notice_->reason)));
}

}  // namespace treecast
