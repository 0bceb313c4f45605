#include "protocol/state/sender_record.h"

#include "protocol/objects/packed_roster.h"

#include "protocol/state/fleet_version.h"

namespace treecast {
namespace {

/// A stream's sender runs for months. Members' records that it forgets are fetched again.
constexpr size_t kMaxMergedRecordCount = 256;

}  // namespace

SenderRecord::SenderRecord(Environment& environment, const Signer& signer, std::vector<PublicKey> earlier_keys,
                           const StoredSenderRecord& stored)
    : environment_(environment),
      signer_(signer),
      trusted_keys_(std::move(earlier_keys)),
      copy_(environment, {stored.state.kind, stored.state.name}),
      fetcher_(environment) {
  trusted_keys_.insert(trusted_keys_.begin(), signer.get_public_key());
  earlier_.announcements = stored.earlier_announcements;
  stored.key == signer.get_public_key() ? add_entries(stored.state) : import_entries(stored.state);
  for (const Bytes& roster : stored.encoded_rosters) add_roster(roster);
}

void SenderRecord::add_entries(const DesiredState& entries) {
  if (!copy_.merge(entries)) return;
  if (merged_records_.size() >= kMaxMergedRecordCount) merged_records_ = {{ObjectReference(), DesiredState()}};
  merged_records_[copy_.get_reference()] = get_state();
  ++revision_;
}

void SenderRecord::add_decision(DecisionKind kind, uint64_t generation, const ObjectReference& roster,
                                const PlanParameters& plan) {
  add_entries({.decisions = {
                   Signed<Decision>::create({get_state().get_slot_name(), kind, generation, roster, plan}, signer_)}});
}

ObjectReference SenderRecord::add_roster(const Bytes& encoded_roster) {
  ++revision_;
  return encoded_rosters_.try_emplace(ObjectReference::compute(encoded_roster), encoded_roster).first->first;
}

void SenderRecord::fetch_record(const ObjectReference& reference, const Address& address, TimePoint now) {
  const DesiredState* merged = find_merged_record(reference);
  if (merged == nullptr) return fetcher_.start_fetch(reference, address, copy_.dscp, now);
  for (const ObjectReference& roster : list_needed_rosters()) {
    const auto names_roster = [&](const auto& entry) { return entry.value.roster == roster; };
    const bool is_named = std::ranges::any_of(merged->decisions, names_roster) ||
                          std::ranges::any_of(merged->announcements, names_roster);
    if (is_named && !encoded_rosters_.contains(roster)) fetcher_.start_fetch(roster, address, copy_.dscp, now);
  }
}

void SenderRecord::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  if (const auto* offer = std::get_if<StateOffer>(&message.body)) {
    if (offer->kind == get_state().kind && offer->name == get_state().name)
      fetch_record(offer->state, source_address, now);
  }
  const auto* query = std::get_if<ObjectQuery>(&message.body);
  if (query == nullptr) return;
  const ObjectId& object = query->object;
  const Bytes* encoded_roster = nullptr;
  RosterBase base;
  for (const auto& [reference, bytes] : encoded_rosters_) {
    if (reference.digest == object.digest) encoded_roster = &bytes;
    if (reference.get_tag() == object.base_tag) base = {object.base_tag, bytes};
  }
  supply_object(environment_,
                encoded_roster ? &get_roster_object(object, *encoded_roster, base) : copy_.find_encoding(object.digest),
                message, source_address);
}

void SenderRecord::poll(PollTimer& timer) {
  for (const FetchedObject& object : fetcher_.poll(timer)) {
    timer.schedule(timer.now);
    if (std::ranges::count(list_needed_rosters(), object.reference) > 0) {
      add_roster(object.bytes);
      continue;
    }
    const std::optional<DesiredState> fetched = decode_tagged<DesiredState>(object.bytes);
    if (!fetched || fetched->get_slot_name() != get_state().get_slot_name()) continue;
    DesiredState added = get_state().find_missing_entries(*fetched);
    added.remove_invalid_entries(Verifier(trusted_keys_));
    trusted_keys_.size() > 1 ? import_entries(added) : add_entries(added);
    merged_records_[object.reference] = *fetched;
    ++revision_;
    fetch_record(object.reference, object.supplier, timer.now);
  }
}

const Announcement* SenderRecord::find_fleet_version() const {
  const DesiredState& state = get_state();
  if (const Announcement* fleet = state.find_fleet_announcement()) return fleet;
  const Announcement* fleet = earlier_.find_fleet_announcement();
  std::list<Roster> rosters;
  const auto decode_known_roster = [&](const ObjectReference& reference) {
    std::optional<Roster> roster = find_roster(reference);
    return roster ? &rosters.emplace_back(std::move(*roster)) : nullptr;
  };
  for (const DesiredState* record : {&state, &earlier_}) {
    if (fleet) break;
    if (const auto* entry = find_fleet_entry(*record, state.list_voting_rosters(), decode_known_roster))
      fleet = &entry->value;
  }
  return fleet && fleet->generation >= state.get_min_generation() ? fleet : nullptr;
}

const DesiredState* SenderRecord::find_merged_record(const ObjectReference& reference) const {
  const auto entry = merged_records_.find(reference);
  return entry == merged_records_.end() ? nullptr : &entry->second;
}

std::optional<Roster> SenderRecord::find_roster(const ObjectReference& reference) const {
  const auto entry = encoded_rosters_.find(reference);
  return entry == encoded_rosters_.end() ? std::nullopt : decode_roster(entry->second);
}

std::vector<ObjectReference> SenderRecord::list_needed_rosters() const {
  std::vector<ObjectReference> rosters = get_state().list_voting_rosters();
  const Announcement* latest = get_state().find_fleet_announcement();
  if (latest && get_state().kind == TransferKind::kStream && latest->roster.size > 0 &&
      std::ranges::count(rosters, latest->roster) == 0) {
    rosters.push_back(latest->roster);
  }
  for (const Signed<Announcement>& entry : get_state().announcements) {
    const ObjectReference& roster = entry.value.roster;
    if (!latest && entry.value.scope == TransferScope::kUnspecified && roster.size > 0 &&
        std::ranges::count(rosters, roster) == 0)
      rosters.push_back(roster);
  }
  const Signed<Decision>* retirement = get_state().find_retirement();
  if (retirement && retirement->value.roster.size > 0 && std::ranges::count(rosters, retirement->value.roster) == 0)
    rosters.push_back(retirement->value.roster);
  return rosters;
}

StoredSenderRecord SenderRecord::build_stored_record() const {
  StoredSenderRecord stored{.state = get_state(), .key = signer_.get_public_key()};
  if (!get_state().find_fleet_announcement()) stored.earlier_announcements = earlier_.announcements;
  for (const ObjectReference& roster : list_needed_rosters()) {
    if (encoded_rosters_.contains(roster)) stored.encoded_rosters.push_back(encoded_rosters_.at(roster));
  }
  // The members that held such a proposal may be wiped before the next run. Otherwise that run reads it again.
  std::erase_if(stored.state.decisions, [&](const Signed<Decision>& entry) {
    return entry.value.kind == DecisionKind::kProposedRoster && !encoded_rosters_.contains(entry.value.roster);
  });
  // A run that ends in between must not leave its proposal for the next command to spread.
  std::erase_if(stored.state.revocation_proposals, [](const auto& entry) { return !entry.value.is_abandoned; });
  return stored;
}

void SenderRecord::import_entries(const DesiredState& entries) {
  const DesiredState signed_entries = sign_with_current_key(entries);
  if (get_state().kind == TransferKind::kDataset)
    earlier_.merge({.announcements = signed_entries.find_missing_entries(entries).announcements});
  add_entries(signed_entries);
}

// The next generation makes members replace the earlier copy. An announcement is useless without the key of its frames.
DesiredState SenderRecord::sign_with_current_key(DesiredState entries) const {
  const Verifier verifier({signer_.get_public_key()});
  const auto sign_again = [&]<typename T>(Signed<T>& entry) {
    if (entry.format != SignedFormat::kTagged || entry.verify(verifier)) return;
    T value = entry.value;
    ++value.generation;
    entry = Signed<T>::create(value, signer_);
  };
  std::ranges::for_each(entries.decisions, sign_again);
  std::ranges::for_each(entries.labels, sign_again);
  std::ranges::for_each(entries.leader_ejections, sign_again);
  for (Signed<RevocationProposal>& entry : entries.revocation_proposals) {
    if (entry.value.label.empty()) sign_again(entry);
  }
  entries.remove_invalid_entries(verifier);
  return entries;
}

}  // namespace treecast
