#pragma once

#include <mutex>

#include "base/bytes.h"
#include "base/time.h"

namespace treecast {

/// Chooses how to sync many files. syncfs() lets the kernel merge their writes, but also waits for other programs'
/// dirty pages, which Linux counts only for the whole host. So it is chosen if even all of those pages would take less
/// time than the separate requests, or if they have proved to be on other file systems. See journal/small-files.md.
/// Thread-safe.
class SyncPolicy {
 public:
  /// `own_size` of the host's `dirty_size` bytes are in the `file_count` files.
  bool prefers_syncfs(int64_t file_count, uint64_t own_size, uint64_t dirty_size) {
    const std::lock_guard lock(mutex_);
    return dirty_size <= own_size + unrelated_size_ + (recent_file_count_ + file_count) * kRequestCost + kIdleDirtySize;
  }
  void record_separate_syncs(int64_t file_count, Duration duration) {
    const std::lock_guard lock(mutex_);
    recent_file_count_ += file_count;
    separate_file_count_ += file_count;
    separate_duration_ += duration;
  }
  /// `dirty_size` is the host's after the call.
  void record_syncfs(int64_t file_count, Duration duration, uint64_t dirty_size) {
    const std::lock_guard lock(mutex_);
    const bool was_faster =
        separate_file_count_ > 0 && duration <= separate_duration_ / separate_file_count_ * file_count;
    unrelated_size_ = was_faster ? dirty_size : 0;
    recent_file_count_ = 0;
  }

 private:
  /// A disk writes about this many bytes in the time of one separate request.
  static constexpr uint64_t kRequestCost = 32 * kKiB;
  static constexpr uint64_t kIdleDirtySize = 4 * kMiB;

  std::mutex mutex_;
  uint64_t unrelated_size_ = 0;    ///< Dirty bytes that have not delayed the latest syncfs().
  int64_t recent_file_count_ = 0;  ///< Synced separately since the latest syncfs().
  int64_t separate_file_count_ = 0;
  Duration separate_duration_{};
};

}  // namespace treecast
