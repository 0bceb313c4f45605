#pragma once

#include "protocol/polling/fleet_poller.h"

namespace treecast {

/// Finds the roster's on-link hosts and the room for them in the kernel's neighbour table. Logs a warning if they do
/// not fit.
NeighbourBudget find_neighbour_budget(const Roster& roster);

}  // namespace treecast
