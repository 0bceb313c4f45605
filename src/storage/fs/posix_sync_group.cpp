#include "storage/fs/posix_sync_group.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <cstring>
#include <utility>

#include <algorithm>
#include "storage/fs/io_error.h"

namespace treecast {
namespace {

/// Each fsync() flushes the device's cache. Above this many files, one syncfs() is used, although it also waits for
/// other processes' dirty pages and reports their errors.
constexpr size_t kMaxSeparateSyncCount = 32;

/// syncfs() reports write-back errors since Linux 5.8, but not those of a lower layer, as below overlayfs or FUSE.
bool can_syncfs_report_errors(const PosixFile& file) {
  utsname system{};
  if (uname(&system) != 0 || strverscmp(system.release, "5.8") < 0) return false;
  const uint32_t type = file.get_file_system_type();
  return type == EXT4_SUPER_MAGIC || type == XFS_SUPER_MAGIC || type == BTRFS_SUPER_MAGIC || type == TMPFS_MAGIC;
}

void apply_sync(const PosixFile& file, int (*sync_descriptor)(int)) {
  check_io_result(sync_descriptor(file.get_descriptor()), "sync", file.get_path());
}

/// A symbolic link cannot be opened for fsync(), so only syncfs() makes its attributes durable.
bool is_symbolic_link(const Path& path) {
  struct stat status {};
  return lstat(path.c_str(), &status) == 0 && S_ISLNK(status.st_mode);
}

int start_write_back(int descriptor) {
  return sync_file_range(descriptor, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE);
}

}  // namespace

PosixSyncGroup::PosixSyncGroup(const Path& directory)
    : directory_(directory, O_RDONLY), can_syncfs_report_errors_(can_syncfs_report_errors(directory_)) {}

void PosixSyncGroup::track_write(const Path& path, const std::function<void()>& write) {
  std::unique_lock lock(mutex_);
  const bool needs_descriptor = !needs_syncfs_;
  lock.unlock();
  auto file = needs_descriptor ? std::make_unique<PosixFile>(path, O_RDONLY) : nullptr;
  write();

  lock.lock();
  if (file) add_file(written_files_, std::move(file));
  if (needs_descriptor && written_files_.size() <= kMaxSeparateSyncCount) return;
  if (can_syncfs_report_errors_) {
    needs_syncfs_ = true;
    return;
  }
  try {
    sync_files(std::exchange(written_files_, {}));
  } catch (const Error&) {
    error_ = std::current_exception();
  }
}

void PosixSyncGroup::sync(std::span<const Path> paths) {
  std::unique_lock lock(mutex_);
  if (error_) std::rethrow_exception(error_);
  FilesByInode files = std::exchange(written_files_, {});
  const bool uses_syncfs = std::exchange(needs_syncfs_, false) || paths.size() > kMaxSeparateSyncCount;
  lock.unlock();

  if (uses_syncfs || std::ranges::any_of(paths, is_symbolic_link)) {
    apply_sync(directory_, syncfs);
    // Before Linux 5.17, syncfs() ignores a failed journal commit.
    apply_sync(directory_, fsync);
    if (can_syncfs_report_errors_) return;
  } else {
    for (const Path& path : paths) add_file(files, std::make_unique<PosixFile>(path, O_RDONLY));
  }
  sync_files(files);
}

void PosixSyncGroup::add_file(FilesByInode& files, std::unique_ptr<PosixFile> file) {
  struct stat status {};
  check_io_result(fstat(file->get_descriptor(), &status), "stat", file->get_path());
  files.try_emplace({status.st_dev, status.st_ino}, std::move(file));
}

void PosixSyncGroup::sync_files(const FilesByInode& files) {
  std::exception_ptr first_error;
  // Writing all data out first lets one journal commit cover every file.
  for (const auto sync_descriptor : {start_write_back, fsync}) {
    for (const auto& entry : files) {
      try {
        apply_sync(*entry.second, sync_descriptor);
      } catch (const Error&) {
        // A file keeps its write-back error until a sync reports it, so each skipped file could fail another retry.
        if (!first_error) first_error = std::current_exception();
      }
    }
  }
  if (first_error) std::rethrow_exception(first_error);
}

}  // namespace treecast
