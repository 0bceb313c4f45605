#pragma once

#include <exception>
#include <map>

#include "storage/fs/posix_file.h"

namespace treecast {

/// Linux reports a write-back error for certain only to descriptors that were open when it occurred. This class keeps
/// one for each of a few written files, and one for the whole file system. journal/write-back-errors.md has the
/// details.
class PosixSyncGroup final : public SyncGroup {
 public:
  explicit PosixSyncGroup(const Path& directory);

  /// Thread-safe: several workers write at once.
  void track_write(const Path& path, const std::function<void()>& write) override;
  void sync(std::span<const Path> paths) override;

 private:
  /// Read-only, because detect_other_writer() would report the closing of a writable descriptor.
  using FilesByInode = std::map<std::pair<dev_t, ino_t>, std::unique_ptr<PosixFile>>;

  /// Keeps the older descriptor if `files` has one for the same inode.
  static void add_file(FilesByInode& files, std::unique_ptr<PosixFile> file);
  static void sync_files(const FilesByInode& files);

  const PosixFile directory_;
  const bool can_syncfs_report_errors_;

  std::mutex mutex_;  ///< Guards the members below.
  FilesByInode written_files_;
  bool needs_syncfs_ = false;  ///< A file that was written since the last sync is not in written_files_.
  std::exception_ptr error_;   ///< From a sync in track_write().
};

}  // namespace treecast
