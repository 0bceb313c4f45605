#pragma once

#include "sim/fuzz/world_options.h"

namespace treecast::sim {

/// Runs a stream of many ordinary spools, with archives, outages and lost hosts. Throws Violation, also if a member
/// has skipped bytes that an archive has held throughout.
void run_stream_with_archives(WorldOptions options);

}  // namespace treecast::sim
