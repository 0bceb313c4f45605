#pragma once

#include <set>

#include "sim/core/network.h"
#include "sim/fuzz/cursor_meter.h"

namespace treecast::sim {

struct SeedOptions {
  bool is_verbose = false;  ///< Prints the configuration, the faults and the nodes' logs to stderr.
  std::set<NodeIndex> traced_nodes;
  bool uses_basic_faults = false;                        ///< See WorldOptions.
  bool runs_only_operator = false;                       ///< Skips the worlds that follow the operator's.
  std::function<void(std::string_view)> fault_observer;  ///< See WorldOptions.
  bool runs_only_standbys = false;                       ///< Runs that world for every seed, and no other.
  bool runs_only_archives = false;  ///< The same for the world with archives, if the seed has a stream.
  bool has_site_budgets = false;    ///< See draw_site_budgets().
};

/// Runs the world and the faults that `seed` selects, then demands completion. Throws Violation.
/// Returns the counts of the seed's world with long transfers, if it has one.
CursorCountsByKind run_seed(uint64_t seed, const SeedOptions& seed_options);

/// Runs each seed in a child process, so that an abort or an endless loop is reported with its seed. Prints one line
/// for each failure, and returns their count.
uint64_t run_seeds(Range seeds, uint32_t job_count, const SeedOptions& seed_options);

}  // namespace treecast::sim
