#pragma once

#include <functional>
#include <thread>

#include "base/time.h"
#include "runtime/node/stop_event.h"

namespace treecast {

/// How long a sender that has to end waits for a system call on its source.
constexpr Duration kBlockedInputTimeout = 2s;

/// Watches a thread that may block in a system call, and so miss its deadline or a stop request.
class InputWatchdog {
 public:
  /// Calls `on_timeout` on another thread if this object exists kBlockedInputTimeout after `deadline` or `stop_event`.
  InputWatchdog(const StopEvent& stop_event, TimePoint deadline, std::function<void()> on_timeout);
  ~InputWatchdog() { end_event_.set(); }

 private:
  StopEvent end_event_;
  std::jthread thread_;
};

}  // namespace treecast
