#pragma once

#include <map>

#include "base/executor.h"
#include "runtime/receiver/hook_queue.h"

namespace treecast {

/// Polls the HookQueue of every dataset on an executor. Used on the event loop. Must outlive the executor's jobs.
class HookRunner {
 public:
  /// Calls `request_repair` if a hook waits for a version whose files have changed.
  HookRunner(const ReceiverOptions& options, const Catalog& catalog, Executor& executor,
             std::function<void()> request_repair)
      : options_(options), catalog_(catalog), executor_(executor), request_repair_(std::move(request_repair)) {}

  /// Call after a publication.
  void request_scan() { scan_time_ = kInfinitePast; }
  /// Returns the next deadline.
  TimePoint poll(TimePoint now);
  const std::vector<FailedHook>& get_failed_hooks() const { return failed_hooks_; }

 private:
  struct ScanResult {
    TimePoint next_scan_time = kInfiniteFuture;
    std::vector<FailedHook> failed_hooks;
    bool has_found_change = false;
  };

  /// Runs on the executor.
  ScanResult scan_datasets();

  const ReceiverOptions& options_;
  Catalog catalog_;
  Executor& executor_;
  std::function<void()> request_repair_;
  TimePoint scan_time_ = kInfinitePast;
  bool is_scan_pending_ = false;
  std::vector<FailedHook> failed_hooks_;
  std::map<std::string, HookQueue> queues_;  ///< By dataset. Used on the executor only.
};

}  // namespace treecast
