#pragma once

#include "topology/roster.h"

namespace treecast {

struct RosterChange {
  size_t added_count = 0;
  size_t removed_count = 0;
  size_t moved_count = 0;     ///< Members with another address, site or rack.
  size_t rekeyed_count = 0;   ///< Members whose public key is new, different or gone.
  size_t rerouted_count = 0;  ///< Members that have become or ceased to be gateways, or have another upstream site.
};

RosterChange compare_rosters(const Roster& previous, const Roster& next);

/// Gives each row without an address the one that it has in `previous`, if that is free.
void keep_addresses(const Roster& previous, std::vector<RosterRow>& rows);

/// Returns `next`, adapted so that a running transfer changes little:
/// - A member without an address keeps its previous one if that is free, so a name service outage ejects nobody.
/// - A host keeps its position in its rack, and so most of its parents and children. New hosts fill the positions of
///   removed ones, and then the last hosts of the rack do.
Roster continue_roster(const Roster& previous, const Roster& next);

}  // namespace treecast
