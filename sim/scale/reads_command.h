#pragma once

#include <CLI/App.hpp>

#include "sim/scale/scenario.h"

namespace treecast::sim {

struct ReadScenario {
  Scenario scenario;  ///< Only its cluster and its time limit apply.
  uint32_t reader_count = 1;
  Duration start_spread{};        ///< Readers start at random times within this period.
  double down_share = 0;          ///< Of the members, at random.
  uint32_t first_down_count = 0;  ///< The roster's first members are down.
  uint32_t down_interval = 0;     ///< If nonzero, each member whose index is a multiple of this is down.
  Duration outage_duration{};     ///< No packet arrives for this long from the start.
};

/// Lets random running members refresh their records, and returns the times and the load.
Json run_read_scenario(const ReadScenario& options);
void add_reads_command(CLI::App& application, int& exit_code);

}  // namespace treecast::sim
