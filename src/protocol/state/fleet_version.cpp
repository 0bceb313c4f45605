#include "protocol/state/fleet_version.h"

namespace treecast {
namespace {

/// Without a `recorded` roster, which shows who has left the fleet, a majority of `older` suffices.
bool covers_roster(const Roster& newer, const Roster& older, const Roster* recorded) {
  const size_t omitted_count = std::ranges::count_if(older.members, [&](const Member& member) {
    return !newer.find_member(member.name) && (!recorded || recorded->find_member(member.name));
  });
  return recorded ? omitted_count == 0 : 2 * omitted_count < older.members.size();
}

}  // namespace

const Signed<Announcement>* find_fleet_entry(const DesiredState& state,
                                             const std::vector<ObjectReference>& voting_rosters,
                                             const RosterFinder& find_roster) {
  if (state.find_fleet_announcement()) return &state.announcements.back();
  const Signed<Announcement>* fleet = nullptr;
  for (auto entry = state.announcements.rbegin(); entry != state.announcements.rend(); ++entry) {
    if (entry->value.scope != TransferScope::kUnspecified) continue;
    if (!fleet || std::ranges::count(voting_rosters, entry->value.roster) > 0) {
      fleet = &*entry;
      continue;
    }
    const Roster* recorded = voting_rosters.empty() ? nullptr : find_roster(voting_rosters.back());
    // An announcement of release 0.1.0 names no roster, and was always fleet-wide.
    const Roster* older = fleet->value.roster.size > 0 ? find_roster(fleet->value.roster) : recorded;
    const Roster* newer = find_roster(entry->value.roster);
    if (newer && older && covers_roster(*newer, *older, recorded)) fleet = &*entry;
  }
  return fleet;
}

}  // namespace treecast
