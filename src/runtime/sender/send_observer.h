#pragma once

#include "net/worker_thread.h"
#include "runtime/sender/send_snapshot.h"
#include "treecast/sender.h"

namespace treecast {

/// Runs the user's callbacks on a thread of their own. Used on the event loop.
class SendObserver {
 public:
  SendObserver(EventLoop& loop, const SenderOptions& options) : options_(options), worker_(loop, "callbacks") {}

  /// False if there is no progress callback, or if it is still running.
  bool is_ready_for_progress() const { return options_.on_progress && !is_progress_pending_; }
  void report_progress(SendSnapshot snapshot);
  void report_event(SendEvent event);
  /// Blocks until every callback has returned.
  void wait_until_idle();

 private:
  const SenderOptions& options_;
  bool is_progress_pending_ = false;
  WorkerThread worker_;
};

}  // namespace treecast
