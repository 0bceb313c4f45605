#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>

#include "storage/fs/posix_file.h"
#include "storage/fs/sync_policy.h"

namespace treecast {

/// Linux reports a write-back error for certain only to descriptors that were open when it occurred. This class keeps
/// one for each of the written files, up to a limit, and one for the whole file system. It syncs many files by one
/// syncfs() unless that would wait for other programs' dirty pages. journal/write-back-errors.md and
/// journal/small-files.md have the details.
class PosixSyncGroup final : public SyncGroup {
 public:
  explicit PosixSyncGroup(const Path& directory);

  /// Thread-safe: several workers write at once.
  void track_write(const Path& path, const std::function<void()>& write) override;
  void sync(std::span<const Path> paths) override;

 private:
  struct WrittenFiles {
    /// Read-only, because detect_other_writer() would report the closing of a writable descriptor.
    std::map<std::pair<dev_t, ino_t>, std::unique_ptr<PosixFile>> files_by_inode;
    uint64_t buffered_size = 0;  ///< An estimate of their dirty pages.

    /// Keeps the older descriptor if there is one for the same inode.
    void add_file(std::unique_ptr<PosixFile> file);
  };

  bool prefers_syncfs(size_t file_count, uint64_t buffered_size);
  /// Syncs `written`, and those of `paths` that are other inodes. Returns false if one of them is a symbolic link.
  bool sync_separately(const WrittenFiles& written, std::span<const Path> paths);
  /// Makes the attributes of all symbolic links durable.
  void sync_symbolic_links() const;
  void sync_file_system() const;

  const PosixFile directory_;
  const uint32_t file_system_type_;
  const bool can_syncfs_report_errors_;
  const size_t max_descriptor_count_;

  SyncPolicy policy_;
  std::mutex mutex_;  ///< Guards the members below.
  WrittenFiles written_;
  bool needs_syncfs_ = false;  ///< A file that was written since the last sync is not in written_.
  std::exception_ptr error_;   ///< From a sync in track_write().
};

}  // namespace treecast
