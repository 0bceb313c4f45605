#pragma once

#include <functional>

#include "wire/desired_state.h"

namespace treecast {

/// Returns nullptr if the roster is unknown.
using RosterFinder = std::function<const Roster*(const ObjectReference& reference)>;

/// Returns the entry of a dataset's fleet-wide version in `state`, or nullptr. Releases before 0.3.0 signed no scope.
/// Such an entry counts as fleet-wide if it omits no remaining member of the previous fleet-wide one, and none of a
/// later such entry. If it does omit one, the record may have only canaries.
const Signed<Announcement>* find_fleet_entry(const DesiredState& state,
                                             const std::vector<ObjectReference>& voting_rosters,
                                             const RosterFinder& find_roster);

}  // namespace treecast
