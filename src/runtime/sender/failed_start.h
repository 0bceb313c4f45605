#pragma once

#include "runtime/sender/send_configuration.h"

namespace treecast {

/// What is known of a run before its input is open.
struct RunDescription {
  TransferKind kind = TransferKind::kDataset;
  std::string name;
  std::string version;
  std::string operation;
};

/// Writes a failed --report and final status, so that those of the previous run are not taken for this run's.
/// A failure to write either is only logged.
void record_failed_start(const SendConfiguration& configuration, const RunDescription& run,
                         std::chrono::system_clock::time_point start_time, const std::string& failure);

}  // namespace treecast
