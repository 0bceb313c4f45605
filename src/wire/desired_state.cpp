#include "wire/desired_state.h"

#include <functional>
#include <tuple>

namespace treecast {
namespace {

uint64_t get_rank(const Announcement& announcement) { return announcement.get_revision(); }
auto get_rank(const Decision& decision) { return std::tie(decision.generation, decision.roster.digest, decision.kind); }
auto get_rank(const LabelBinding& binding) {
  return std::tuple(binding.checksum != Digest{}, binding.generation, binding.state);
}
auto get_rank(const RevocationProposal& proposal) { return std::tie(proposal.generation, proposal.is_abandoned); }
uint64_t get_rank(const EjectionList& list) { return list.generation; }
auto get_rank(const LeaderEjections& list) { return std::tie(list.generation, list.sequence_number); }

// Each of these is transitive: true if `newer` replaces `older`, given that its rank is not lower.
bool has_scope_of(const Announcement& newer, const Announcement& older) {
  return newer.is_fleet_wide() ||
         (!older.is_fleet_wide() && newer.roster == older.roster && newer.suppliers == older.suppliers);
}

bool has_scope_of(const Decision& newer, const Decision& older) {
  if (newer.kind == DecisionKind::kRoster) return older.kind != DecisionKind::kRetirement;
  return newer.kind == older.kind && (newer.kind == DecisionKind::kRetirement || newer.roster == older.roster);
}

bool has_scope_of(const LabelBinding& newer, const LabelBinding& older) {
  const bool is_revocation = newer.state == BindingState::kRevoked;
  return newer.label_hash == older.label_hash && is_revocation == (older.state == BindingState::kRevoked) &&
         (is_revocation || newer.checksum == older.checksum);
}

// A proposal without a label is that of `retire`, of which only the highest generation matters.
bool has_scope_of(const RevocationProposal& newer, const RevocationProposal& older) {
  return newer.label == older.label && (newer.label.empty() || newer.generation == older.generation);
}

bool has_scope_of(const EjectionList& /*newer*/, const EjectionList& /*older*/) { return true; }
bool has_scope_of(const LeaderEjections& /*newer*/, const LeaderEjections& /*older*/) { return true; }

template <typename Entry>
bool is_replaced(const Entry& entry, const std::vector<Entry>& entries) {
  return std::ranges::any_of(entries, [&](const Entry& other) {
    return has_scope_of(other.value, entry.value) && get_rank(other.value) >= get_rank(entry.value);
  });
}

bool is_replaced(const Cancellation& entry, const std::vector<Cancellation>& entries) {
  return std::ranges::any_of(entries, [&](const Cancellation& other) {
    return other.value.transfer.id == entry.value.transfer.id && other.value.generation >= entry.value.generation;
  });
}

/// `revoke` refuses the fleet's version, so only the verdict of a failed run can be revoked. It replaces no entry.
std::vector<Signed<Announcement>> remove_revoked_verdicts(std::vector<Signed<Announcement>> entries,
                                                          const DesiredState& state) {
  std::erase_if(entries, [&](const auto& entry) {
    return entry.value.is_fleet_wide() && state.is_revoked(entry.value.transfer.version);
  });
  return entries;
}

/// Keeps the newest `max_count` of the entries that satisfy `is_limited`, and all others.
template <typename Entry>
void merge_entries(std::vector<Entry>& entries, std::vector<Entry> added, size_t max_count, auto is_limited) {
  std::ranges::move(entries, std::back_inserter(added));
  std::ranges::sort(added, [](const Entry& left, const Entry& right) {
    return std::forward_as_tuple(get_rank(left.value), left.signature) >
           std::forward_as_tuple(get_rank(right.value), right.signature);
  });
  entries.clear();
  size_t limited_count = 0;
  for (Entry& entry : added) {
    if (is_replaced(entry, entries) || (is_limited(entry) && ++limited_count > max_count)) continue;
    entries.push_back(std::move(entry));
  }
}

}  // namespace

bool Decision::decode_version1(ByteView bytes) {
  const std::optional<Announcement> announcement = decode_tagged<Announcement>(bytes);
  if (!announcement || !announcement->transfer.is_retirement()) return false;
  *this = {announcement->transfer.get_slot_name(), DecisionKind::kRetirement, announcement->generation,
           announcement->roster, announcement->plan};
  is_from_version1 = true;
  return true;
}

DesiredState DesiredState::from_announcement(const Signed<Announcement>& announcement) {
  const Announcement& value = announcement.value;
  DesiredState state{value.transfer.kind, value.transfer.name};
  if (state.kind == TransferKind::kStream || value.phase == TransferPhase::kConcluded) {
    state.announcements.push_back(announcement);
  }
  if (state.kind == TransferKind::kDataset && value.phase == TransferPhase::kCancelled)
    state.cancellations.push_back({announcement});
  if (value.binding) state.labels.push_back({*value.binding, value.transfer.version});
  return state;
}

void DesiredState::merge(const DesiredState& other) {
  merge_entries(decisions, other.decisions, 0, [](const auto&) { return false; });
  merge_entries(labels, other.labels, kMaxBindingCount, std::not_fn(&LabelEntry::is_revocation));
  announcements = remove_revoked_verdicts(std::move(announcements), *this);
  // An absent member may depend on any selection's entry.
  merge_entries(announcements, remove_revoked_verdicts(other.announcements, *this), 0,
                [](const auto&) { return false; });
  merge_entries(cancellations, other.cancellations, kMaxCancellationCount, [](const auto&) { return true; });
  merge_entries(revocation_proposals, other.revocation_proposals, 0, [](const auto&) { return false; });
  merge_entries(ejection_lists, other.ejection_lists, 0, [](const auto&) { return false; });
  merge_entries(leader_ejections, other.leader_ejections, 0, [](const auto&) { return false; });
  std::erase_if(revocation_proposals, [&](const auto& entry) { return is_revoked(entry.value.label); });
  const uint64_t min_generation = get_min_generation();
  std::erase_if(ejection_lists, [&](const auto& entry) { return entry.value.generation < min_generation; });
  std::erase_if(announcements, [&](const auto& entry) { return entry.value.generation < min_generation; });
  std::erase_if(cancellations, [&](const auto& entry) { return entry.value.generation < min_generation; });
}

DesiredState DesiredState::find_missing_entries(DesiredState other) const {
  const std::vector<Signed<Announcement>> remaining = remove_revoked_verdicts(announcements, other);
  other.announcements = remove_revoked_verdicts(std::move(other.announcements), *this);
  std::erase_if(other.announcements, [&](const auto& entry) { return is_replaced(entry, remaining); });
  std::erase_if(other.cancellations, [&](const auto& entry) { return is_replaced(entry, cancellations); });
  std::erase_if(other.decisions, [&](const auto& entry) { return is_replaced(entry, decisions); });
  std::erase_if(other.labels, [&](const auto& entry) { return is_replaced(entry, labels); });
  std::erase_if(other.revocation_proposals, [&](const auto& entry) {
    return is_replaced(entry, revocation_proposals) || is_revoked(entry.value.label);
  });
  std::erase_if(other.ejection_lists, [&](const auto& entry) { return is_replaced(entry, ejection_lists); });
  std::erase_if(other.leader_ejections, [&](const auto& entry) { return is_replaced(entry, leader_ejections); });
  return other;
}

void DesiredState::remove_invalid_entries(const Verifier& verifier) {
  const std::string slot_name = get_slot_name();
  std::erase_if(announcements, [&](const Signed<Announcement>& entry) {
    return entry.value.transfer.get_slot_name() != slot_name || from_announcement(entry).announcements.empty() ||
           !entry.value.is_valid() || !entry.verify(verifier);
  });
  std::erase_if(cancellations, [&](const Cancellation& entry) {
    return entry.value.transfer.get_slot_name() != slot_name || from_announcement(entry).cancellations.empty() ||
           !entry.value.is_valid() || !entry.verify(verifier);
  });
  const auto is_invalid = [&](const auto& entry) {
    return entry.value.slot_name != slot_name || !entry.verify(verifier);
  };
  std::erase_if(decisions, is_invalid);
  std::erase_if(revocation_proposals, is_invalid);
  std::erase_if(ejection_lists, is_invalid);
  std::erase_if(leader_ejections, is_invalid);
  std::erase_if(labels, [&](const LabelEntry& entry) {
    return !is_valid_label(entry.label) || !entry.verify(verifier) ||
           entry.value.label_hash != TransferIdentity{.name = name, .version = entry.label}.compute_label_hash();
  });
}

const Announcement* DesiredState::find_fleet_announcement() const {
  return !announcements.empty() && announcements.back().value.is_fleet_wide() ? &announcements.back().value : nullptr;
}

const Signed<Decision>* DesiredState::find_retirement() const {
  for (const Signed<Decision>& entry : decisions) {
    if (entry.value.kind == DecisionKind::kRetirement) return &entry;
  }
  return nullptr;
}

const LeaderEjections* DesiredState::find_leader_ejections(const TransferIdentity& transfer) const {
  if (leader_ejections.empty()) return nullptr;
  const LeaderEjections& list = leader_ejections.front().value;
  const bool applies = kind == TransferKind::kStream ? list.transfer_id == transfer.id : list.label == transfer.version;
  return applies ? &list : nullptr;
}

const Decision* DesiredState::find_latest_roster() const {
  for (const Signed<Decision>& entry : decisions) {
    if (entry.value.kind != DecisionKind::kRetirement) return &entry.value;
  }
  return nullptr;
}

std::vector<ObjectReference> DesiredState::list_voting_rosters() const {
  std::vector<ObjectReference> rosters;
  for (const Signed<Decision>& entry : decisions) {
    if (entry.value.kind != DecisionKind::kRetirement) rosters.push_back(entry.value.roster);
  }
  // A push or stream that needs no majority may have ended before it could record its roster.
  if (const Announcement* fleet = find_fleet_announcement(); rosters.empty() && fleet && fleet->roster.size > 0) {
    rosters.push_back(fleet->roster);
  }
  return rosters;
}

bool DesiredState::is_revoked(const std::string& label) const {
  return std::ranges::any_of(labels, [&](const auto& entry) { return entry.is_revocation() && entry.label == label; });
}

bool DesiredState::has_open_revocation_proposal(const std::string& label) const {
  return std::ranges::any_of(
      revocation_proposals, [&](const auto& entry) { return entry.value.label == label && !entry.value.is_abandoned; });
}

uint64_t DesiredState::get_min_generation() const {
  const Announcement* fleet = kind == TransferKind::kDataset ? find_fleet_announcement() : nullptr;
  const Signed<Decision>* retirement = find_retirement();
  return std::max(fleet ? fleet->generation : 0, retirement ? retirement->value.generation : 0);
}

const Cancellation* DesiredState::find_cancellation(const Announcement& announcement) const {
  if (announcement.phase != TransferPhase::kActive) return nullptr;
  for (const Cancellation& entry : cancellations) {
    // A sender without state repeats a push as another transfer.
    if (entry.value.transfer.version == announcement.transfer.version &&
        entry.value.generation >= announcement.generation)
      return &entry;
  }
  return nullptr;
}

bool DesiredState::is_withdrawn(const Announcement& announcement) const {
  const std::optional<Signed<LabelBinding>>& binding = announcement.binding;
  return std::ranges::any_of(labels, [&](const LabelEntry& entry) {
    return entry.label == announcement.transfer.version &&
           (entry.is_revocation() || (binding && binding->value.is_final() && outranks(entry, binding) &&
                                      entry.value.checksum != binding->value.checksum));
  });
}

}  // namespace treecast
