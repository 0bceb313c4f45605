#pragma once

#include <filesystem>
#include <optional>

#include "base/time.h"
#include "net/descriptor.h"

namespace treecast {

/// Wakes a process that waits for another process to change a directory.
class DirectoryWatcher {
 public:
  /// Blocks until an entry of `directory` has been created, modified or renamed since the previous call, or for at most
  /// `timeout`. May return early, so call it in a loop that tests the condition. While the directory does not exist or
  /// the user's inotify limit is reached, it sleeps briefly instead.
  void wait_for_change(const std::filesystem::path& directory, Duration timeout);

 private:
  std::optional<Descriptor> inotify_;
  int watch_id_ = -1;
};

}  // namespace treecast
