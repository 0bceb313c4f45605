#pragma once

#include "sim/fuzz/world_options.h"

namespace treecast::sim {

/// Runs a FleetOperator through a random sequence of commands, roster edits and faults. Throws Violation.
void run_random_operator(WorldOptions options, Random& random);

}  // namespace treecast::sim
