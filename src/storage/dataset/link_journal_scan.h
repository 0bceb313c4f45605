#pragma once

#include "storage/dataset/link_history.h"
#include "storage/fs/file_system.h"

namespace treecast {

/// An entry whose change time differs from its snapshot's.
struct TimeChange {
  uint64_t inode = 0;
  uint64_t snapshot_time_ns = 0;
  uint64_t change_time_ns = 0;
  uint32_t entry_index = 0;
  uint32_t latest_result = 0;  ///< Used by scan_link_journal(), and 0 before it.
};

/// LinkJournal::compare_status() for many entries, without loading the journal. Reorders `changes`, whose times were
/// read before this call, and passes the verdict of each to `handle_verdict`. Throws Error.
void scan_link_journal(FileSystem& file_system, const Path& path, std::span<TimeChange> changes,
                       const std::function<void(size_t entry_index, LinkVerdict verdict)>& handle_verdict);

}  // namespace treecast
