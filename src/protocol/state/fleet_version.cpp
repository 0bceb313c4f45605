#include "protocol/state/fleet_version.h"

namespace treecast {
namespace {

/// Counts the members of `other` that `roster` lacks, unless the `recorded` roster shows that they have left the fleet.
size_t count_omitted_members(const Roster& roster, const Roster& other, const Roster* recorded) {
  return std::ranges::count_if(other.members, [&](const Member& member) {
    return !roster.find_member(member.name) && (!recorded || recorded->find_member(member.name));
  });
}

/// Without a `recorded` roster, a majority of `older` suffices.
bool covers_roster(const Roster& newer, const Roster& older, const Roster* recorded) {
  const size_t omitted_count = count_omitted_members(newer, older, recorded);
  return recorded ? omitted_count == 0 : 2 * omitted_count < older.members.size();
}

}  // namespace

const Signed<Announcement>* find_fleet_entry(const DesiredState& state,
                                             const std::vector<ObjectReference>& voting_rosters,
                                             const RosterFinder& find_roster) {
  if (state.find_fleet_announcement()) return &state.announcements.back();
  const Signed<Announcement>* fleet = nullptr;
  bool may_be_canary = false;
  for (auto entry = state.announcements.rbegin(); entry != state.announcements.rend(); ++entry) {
    if (entry->value.scope != TransferScope::kUnspecified) continue;
    if (!fleet || std::ranges::count(voting_rosters, entry->value.roster) > 0) {
      fleet = &*entry;
      may_be_canary = false;
      continue;
    }
    const Roster* recorded = voting_rosters.empty() ? nullptr : find_roster(voting_rosters.back());
    // An announcement of release 0.1.0 names no roster, and was always fleet-wide.
    const Roster* older = fleet->value.roster.size > 0 ? find_roster(fleet->value.roster) : recorded;
    const Roster* newer = find_roster(entry->value.roster);
    if (!newer || !older) continue;
    if (covers_roster(*newer, *older, recorded)) {
      fleet = &*entry;
      may_be_canary = may_be_canary && (!recorded || count_omitted_members(*newer, *recorded, recorded) > 0);
    } else if (count_omitted_members(*older, *newer, recorded) > 0) {
      may_be_canary = true;
    }
  }
  return may_be_canary ? nullptr : fleet;
}

}  // namespace treecast
