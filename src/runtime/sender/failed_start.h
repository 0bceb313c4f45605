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

/// Like resolve_send_configuration(). Also records when a push that a supervisor repeats was first attempted, even if
/// this step fails temporarily.
SendConfiguration resolve_first_configuration(const SenderOptions& options, const RunDescription& run);

/// A failed report without an error, in which no member has confirmed anything.
SendReport build_report_without_run(const SendConfiguration& configuration, const RunDescription& run,
                                    std::chrono::system_clock::time_point start_time);
/// Does nothing if `path` is empty. A failure is only logged, and removes the file, so that an earlier run's report
/// does not pass for this one's.
void write_report_file(const std::filesystem::path& path, const std::string& text);

/// Writes a failed --report and final status, so that those of the previous run are not taken for this run's.
/// A failure to write either is only logged.
void record_failed_start(const SendConfiguration& configuration, const RunDescription& run,
                         std::chrono::system_clock::time_point start_time, const std::string& failure);

}  // namespace treecast
