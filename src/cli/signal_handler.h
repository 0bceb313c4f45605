#pragma once

#include <csignal>
#include <functional>
#include <vector>

namespace treecast {

/// Handles signals for the lifetime of this object. At most one may exist at a time.
class ScopedSignalHandler {
 public:
  /// `handler` receives the signal number, and must be async-signal-safe.
  explicit ScopedSignalHandler(std::function<void(int)> handler, std::vector<int> signal_numbers = {SIGINT, SIGTERM});
  ScopedSignalHandler(const ScopedSignalHandler&) = delete;
  ScopedSignalHandler& operator=(const ScopedSignalHandler&) = delete;
  /// Restores the default actions.
  ~ScopedSignalHandler();

 private:
  std::vector<int> signal_numbers_;
};

}  // namespace treecast
