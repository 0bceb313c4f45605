#pragma once

#include <mutex>
#include <unordered_set>

#include "storage/fs/posix_file.h"

namespace treecast {

/// journal/source-changes.md lists the writes that leave a file's times unchanged on each file system.
class PosixWriteTracker final : public WriteTracker {
 public:
  PosixWriteTracker() = default;
  PosixWriteTracker(const PosixWriteTracker&) = delete;
  PosixWriteTracker& operator=(const PosixWriteTracker&) = delete;
  ~PosixWriteTracker() override;

  bool expose_writes(const Path& path) override;

 private:
  bool expose_file_writes(PosixFile& file, const FileStatus& status);
  /// Watches `path`. Returns true if that fails, or if a writable descriptor was closed since the first call.
  bool may_have_closed_writer(const Path& path);

  std::mutex inotify_mutex_;
  int inotify_descriptor_ = -1;                ///< Opened on first use.
  std::unordered_set<int> triggered_watches_;  ///< Holds -1 after an overflow of the event queue.
};

}  // namespace treecast
