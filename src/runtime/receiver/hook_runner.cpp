#include "runtime/receiver/hook_runner.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include "net/descriptor.h"
#include "runtime/log.h"
#include "runtime/receiver/hook_process.h"

namespace treecast {
namespace {

constexpr Duration kReapInterval = 50ms;
constexpr Duration kRetryInterval = 30s;

}  // namespace

TimePoint HookRunner::poll(TimePoint now) {
  if (options_.completion_command.empty() || is_scan_pending_) return kInfiniteFuture;
  if (now < scan_time_) return scan_time_;
  is_scan_pending_ = true;
  scan_time_ = kInfiniteFuture;
  const auto next_scan_time = std::make_shared<TimePoint>();
  executor_.submit([this, next_scan_time] { *next_scan_time = scan_datasets(); },
                   [this, next_scan_time] {
                     is_scan_pending_ = false;
                     scan_time_ = std::min(scan_time_, *next_scan_time);
                   });
  return kInfiniteFuture;
}

TimePoint HookRunner::scan_datasets() {
  try {
    bool is_any_running = false;
    for (const std::string& dataset : catalog_.list_datasets()) {
      HookRun& run = latest_runs_[dataset];
      if (run.process_id) reap_hook(run);
      if (!run.process_id) start_next_hook(dataset, run);
      is_any_running |= run.process_id.has_value();
    }
    return is_any_running ? TimePoint::clock::now() + kReapInterval : kInfiniteFuture;
  } catch (const Error& error) {
    write_log(LogSeverity::kWarning, fmt::format("--on-complete: {}", error.what()));
    return TimePoint::clock::now() + kRetryInterval;
  }
}

void HookRunner::reap_hook(HookRun& run) {
  int wait_status = 0;
  const pid_t result = waitpid(*run.process_id, &wait_status, WNOHANG);
  if (result == 0) return;
  run.process_id.reset();
  run.hold.reset();
  check_system_call(result, "waitpid");
  const TransferIdentity& transfer = run.version.transfer;
  const std::string outcome =
      WIFEXITED(wait_status)
          ? fmt::format("exited with code {}", WEXITSTATUS(wait_status))
          : fmt::format("was killed by signal {}, and runs again at the next start", WTERMSIG(wait_status));
  write_log(wait_status == 0 ? LogSeverity::kInfo : LogSeverity::kWarning,
            fmt::format("{} {}: the --on-complete hook {}", transfer.name, transfer.version, outcome));
  if (WIFEXITED(wait_status)) catalog_.clear_pending_hook(transfer.name, transfer.version);
}

void HookRunner::start_next_hook(const std::string& dataset, HookRun& run) {
  for (const PublishedVersion& version : catalog_.list_versions(dataset)) {
    const bool was_started =
        !run.version.transfer.name.empty() && version.record.sequence_number <= run.version.sequence_number;
    if (!version.is_hook_pending || version.is_damaged || version.has_conflict || was_started) continue;
    std::optional<VersionHold> hold = catalog_.hold_version(dataset, version.record.transfer.version);
    if (!hold) continue;
    run.process_id =
        spawn_shell_command(options_.completion_command, {{"TREECAST_DATASET", dataset},
                                                          {"TREECAST_VERSION", version.record.transfer.version},
                                                          {"TREECAST_PATH", version.directory},
                                                          {"TREECAST_RECEIVER", options_.name},
                                                          {"TREECAST_DATA_DIR", options_.data_directory}});
    run.version = version.record;
    run.hold = std::move(hold);
    return;
  }
}

}  // namespace treecast
