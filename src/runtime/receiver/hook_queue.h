#pragma once

#include <sys/types.h>

#include <utility>
#include "base/time.h"
#include "storage/dataset/catalog.h"
#include "treecast/receiver.h"
#include "treecast/status.h"

namespace treecast {

/// Runs the on-complete hooks of one dataset in order of publication, one at a time, across restarts too.
/// An interrupted hook runs again until a later publication supersedes it. Every function blocks.
class HookQueue {
 public:
  /// `options` and `catalog` must outlive this object.
  HookQueue(const ReceiverOptions& options, const Catalog& catalog, std::string dataset);

  /// Reaps the running hook and starts the next one. Returns the time of the next call.
  TimePoint poll(TimePoint now);
  /// Returns the failure of the latest hook that has ended, also while a later one runs.
  std::optional<FailedHook> get_failure() const { return process_id_ ? previous_failure_ : failure_; }
  /// True once after a hook was deferred because its version has changed.
  bool take_found_change() { return std::exchange(has_found_change_, false); }

 private:
  void reap_hook(TimePoint now);
  TimePoint start_next_hook(TimePoint now);
  /// Starts the hook of the last of `versions`, which supersedes the others. Returns false if a process of an earlier
  /// hook still runs.
  bool try_start_hook(std::span<const PublishedVersion> versions);
  void save_failure(const std::string& version, const std::string& detail, bool will_rerun);
  void clear_failure();

  const ReceiverOptions& options_;
  const Catalog& catalog_;
  const std::string dataset_;
  const Path failure_path_;
  const Path lock_path_;
  /// Unset if the latest hook succeeded. While a hook runs, its outcome should the receiver stop.
  std::optional<FailedHook> failure_;
  std::optional<FailedHook> previous_failure_;  ///< failure_ before the running hook started.
  std::optional<pid_t> process_id_;
  std::optional<VersionHold> hold_;  ///< Of the version whose hook runs.
  TimePoint rerun_time_ = kInfinitePast;
  bool has_found_change_ = false;
};

}  // namespace treecast
