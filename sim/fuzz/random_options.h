#pragma once

#include "sim/fuzz/world_options.h"

namespace treecast::sim {

/// Draws a topology, a network and workloads that take about `duration` for each transfer without faults.
WorldOptions draw_world_options(Random& random, Duration duration);

/// The lead of a sender's wall clock over the slowest one.
Duration draw_clock_offset(Random& random);

std::string describe_options(const WorldOptions& options);

/// Gives each site an ingress rate that suffices for the workloads, and perhaps an upstream site.
void draw_site_budgets(WorldOptions& options);

}  // namespace treecast::sim
