#include "sim/scale/scenario.h"

#include <iostream>

#include "sim/scale/named_fault.h"

namespace treecast::sim {
namespace {

bool is_finished(VirtualTransfer& transfer, Duration catch_up_time) {
  const VirtualSender* sender = transfer.get_sender();
  if (!sender || !sender->get_session().is_finished()) return false;
  return transfer.cluster.get_time() >= *sender->get_verdict_time() + catch_up_time ||
         std::all_of(transfer.disks.begin(), transfer.disks.end(),
                     [](const VirtualDisk& disk) { return disk.completion_time.has_value(); });
}

bool are_survivors_complete(const VirtualTransfer& transfer) {
  for (size_t node = 0; node < transfer.disks.size(); ++node) {
    if (!transfer.disks[node].completion_time && !transfer.faulted_nodes.contains_value(node)) return false;
  }
  return true;
}

}  // namespace

Json run_scenario(const Scenario& scenario) {
  VirtualTransfer transfer(scenario.transfer);
  return run_scenario(scenario, transfer);
}

Json run_scenario(const Scenario& scenario, VirtualTransfer& transfer) {
  FaultSchedule faults = parse_faults(scenario.faults, transfer);
  Metrics metrics(transfer);
  Scheduler& scheduler = transfer.cluster.get_scheduler();
  TimePoint series_time{};
  while (scheduler.get_time() < TimePoint(scenario.time_limit) && !is_finished(transfer, scenario.catch_up_time)) {
    const TimePoint sample_time = scheduler.get_time() + Metrics::kSampleInterval;
    for (auto fault = faults.begin(); fault != faults.end() && fault->first < sample_time;
         fault = faults.erase(fault)) {
      scheduler.run_until(fault->first);
      fault->second();
    }
    scheduler.run_until(sample_time);
    metrics.add_sample();
    if (scenario.ends_with_survivors && are_survivors_complete(transfer)) break;
    if (scenario.series_interval > 0ns && sample_time >= series_time + scenario.series_interval) {
      std::cerr << metrics.describe_progress().dump() + "\n";
      series_time = sample_time;
    }
  }
  return metrics.build_result();
}

}  // namespace treecast::sim
