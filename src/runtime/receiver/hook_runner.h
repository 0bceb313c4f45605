#pragma once

#include <sys/types.h>

#include <map>

#include "base/executor.h"
#include "storage/dataset/catalog.h"
#include "treecast/receiver.h"

namespace treecast {

/// Runs the on-complete hook for every publication that the catalog marks as pending: in order, and one at a time for
/// each dataset. The mark is cleared when the hook exits, so an interrupted hook runs again after a restart.
/// Used on the event loop. Must outlive the executor's jobs.
class HookRunner {
 public:
  HookRunner(const ReceiverOptions& options, const Catalog& catalog, Executor& executor)
      : options_(options), catalog_(catalog), executor_(executor) {}

  /// Call after a publication.
  void request_scan() { scan_time_ = kInfinitePast; }
  /// Returns the next deadline.
  TimePoint poll(TimePoint now);

 private:
  struct HookRun {
    VersionRecord version;
    std::optional<pid_t> process_id;  ///< Set until the hook ends.
    std::optional<VersionHold> hold;  ///< Likewise.
  };

  /// Reaps and starts hooks. Returns the time of the next scan. This and the following functions run on the executor.
  TimePoint scan_datasets();
  void reap_hook(HookRun& run);
  void start_next_hook(const std::string& dataset, HookRun& run);

  const ReceiverOptions& options_;
  Catalog catalog_;
  Executor& executor_;
  TimePoint scan_time_ = kInfinitePast;
  bool is_scan_pending_ = false;
  std::map<std::string, HookRun> latest_runs_;  ///< By dataset. Used on the executor only.
};

}  // namespace treecast
