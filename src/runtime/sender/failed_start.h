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

/// Records when a push that a supervisor repeats was first attempted, before any step that can fail temporarily.
/// Does nothing without RunDescription::version, or if that label has a record. A failure is only logged.
void record_first_attempt(const SenderOptions& options, const RunDescription& run,
                          std::chrono::system_clock::time_point start_time);

/// Writes a failed --report and final status, so that those of the previous run are not taken for this run's.
/// A failure to write either is only logged.
void record_failed_start(const SendConfiguration& configuration, const RunDescription& run,
                         std::chrono::system_clock::time_point start_time, const std::string& failure);

}  // namespace treecast
