#pragma once

#include "sim/scale/metrics.h"

namespace treecast::sim {

struct Scenario {
  VirtualTransferOptions transfer;
  std::vector<std::string> faults;  ///< In kFaultSyntax.
  Duration time_limit = 1000s;
  Duration catch_up_time{};    ///< The run continues for at most this long after the sender, until all are complete.
  Duration series_interval{};  ///< If nonzero, the sender's progress goes to stderr as JSON lines.
  bool ends_with_survivors = false;  ///< The run ends once the members that no fault has targeted are complete.
};

/// Runs one transfer with virtual payloads and returns its metrics. Throws UsageError for an invalid scenario.
Json run_scenario(const Scenario& scenario);
/// The same on a new `transfer` with the scenario's options, which the caller can inspect afterwards.
Json run_scenario(const Scenario& scenario, VirtualTransfer& transfer);

}  // namespace treecast::sim
