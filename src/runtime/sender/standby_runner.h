#pragma once

#include "runtime/node/reload_event.h"
#include "runtime/node/stop_event.h"
#include "runtime/sender/failed_start.h"
#include "runtime/sender/leader_run.h"

namespace treecast {

/// Runs `send` or `stream` with --standby: alternates between a StandbyMonitor and the runs that it decides on.
class StandbyRunner {
 public:
  /// Performs one run, whose configuration has SendConfiguration::leader_run. Throws like Sender::send_dataset().
  using RunFunction = std::function<SendReport(const SendConfiguration&)>;

  /// Reads the key and the roster. Throws UsageError or Error.
  StandbyRunner(const SenderOptions& options, RunDescription description, const StopEvent& stop_event,
                const ReloadEvent& reload_event);

  /// `stream` is null for a push.
  SendReport run_command(const StreamInput* stream, const RunFunction& run);

 private:
  StandbyCommand::Inputs describe_command(const StreamInput* stream) const;
  /// Returns nullopt if the sender is stopped, or its --deadline passes.
  std::optional<StandbyDecision> wait_for_decision(StandbyCommand& command);
  /// Reads the roster and the key again. An error is logged, and changes nothing.
  void reload_configuration();
  /// Returns nullopt if a stream's take-over has failed, and may be repeated.
  std::optional<SendReport> start_run(StandbyCommand& command, LeaderRun& leader_run, const RunFunction& run);
  /// Reports a command that ends without a run of its own, and writes --report.
  SendReport finish_without_run(const std::optional<StandbyDecision>& decision) const;

  const SenderOptions& options_;
  const RunDescription description_;
  const StopEvent& stop_event_;
  const ReloadEvent& reload_event_;
  SendConfiguration configuration_;
};

}  // namespace treecast
