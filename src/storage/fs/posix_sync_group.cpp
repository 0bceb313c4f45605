#include "storage/fs/posix_sync_group.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <utility>

#include "storage/fs/io_error.h"
#include "storage/fs/parallel_loop.h"

namespace treecast {
namespace {

/// This many files are always synced separately, because syncfs() also reports other processes' errors.
constexpr size_t kMaxSeparateSyncCount = 32;
constexpr size_t kMaxDescriptorCount = 1024;
/// Larger files are written with direct I/O.
constexpr uint64_t kMaxBufferedSize = 256 * kKiB;
/// Concurrent calls of fsync() share journal commits and flushes of the device's cache.
constexpr size_t kFilesPerThread = 8;
constexpr size_t kMaxThreadCount = 64;

/// syncfs() reports write-back errors since Linux 5.8, but not those of a lower layer, as below overlayfs or FUSE.
bool can_syncfs_report_errors(uint32_t type) {
  utsname system{};
  if (uname(&system) != 0 || strverscmp(system.release, "5.8") < 0) return false;
  return type == EXT4_SUPER_MAGIC || type == XFS_SUPER_MAGIC || type == BTRFS_SUPER_MAGIC || type == TMPFS_MAGIC;
}

size_t compute_max_descriptor_count() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<size_t>(limit.rlim_cur / 32, kMaxSeparateSyncCount, kMaxDescriptorCount);
}

/// The bytes that the host has yet to write. Linux has no such count for one file system.
uint64_t read_dirty_size() {
  uint64_t total_size = 0;
  std::ifstream input("/proc/meminfo");
  std::string name;
  for (uint64_t size_kib = 0; input >> name >> size_kib; input.ignore(kKiB, '\n')) {
    if (name == "Dirty:" || name == "Writeback:") total_size += size_kib * kKiB;
  }
  return total_size;
}

void apply_sync(const PosixFile& file, int (*sync_descriptor)(int)) {
  check_io_result(sync_descriptor(file.get_descriptor()), "sync", file.get_path());
}

int start_write_back(int descriptor) {
  return sync_file_range(descriptor, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE);
}

}  // namespace

PosixSyncGroup::PosixSyncGroup(const Path& directory)
    : directory_(directory, O_RDONLY),
      file_system_type_(directory_.get_file_system_type()),
      can_syncfs_report_errors_(can_syncfs_report_errors(file_system_type_)),
      max_descriptor_count_(file_system_type_ == TMPFS_MAGIC ? kMaxSeparateSyncCount : compute_max_descriptor_count()) {
}

void PosixSyncGroup::track_write(const Path& path, const std::function<void()>& write) {
  std::unique_lock lock(mutex_);
  const bool needs_descriptor = !needs_syncfs_;
  lock.unlock();
  auto file = needs_descriptor ? std::make_unique<PosixFile>(path, O_RDONLY) : nullptr;
  write();
  lock.lock();
  if (file) written_.add_file(std::move(file));
  const size_t file_count = written_.files_by_inode.size();
  if (needs_descriptor && file_count <= max_descriptor_count_) return;
  if (!needs_descriptor || (can_syncfs_report_errors_ && prefers_syncfs(file_count, written_.buffered_size))) {
    needs_syncfs_ = true;
    return;
  }
  try {
    sync_separately(std::exchange(written_, {}), {});
  } catch (const Error&) {
    error_ = std::current_exception();
  }
}

void PosixSyncGroup::sync(std::span<const Path> paths) {
  std::unique_lock lock(mutex_);
  if (error_) std::rethrow_exception(error_);
  const WrittenFiles written = std::exchange(written_, {});
  const bool needs_syncfs = std::exchange(needs_syncfs_, false);
  lock.unlock();

  if (needs_syncfs || prefers_syncfs(paths.size(), written.buffered_size)) {
    const TimePoint start_time = TimePoint::clock::now();
    sync_file_system();
    policy_.record_syncfs(paths.size(), TimePoint::clock::now() - start_time, read_dirty_size());
    if (!can_syncfs_report_errors_) sync_separately(written, {});
  } else if (!sync_separately(written, paths)) {
    sync_symbolic_links();
  }
}

void PosixSyncGroup::WrittenFiles::add_file(std::unique_ptr<PosixFile> file) {
  struct stat status {};
  check_io_result(fstat(file->get_descriptor(), &status), "stat", file->get_path());
  if (files_by_inode.try_emplace({status.st_dev, status.st_ino}, std::move(file)).second)
    buffered_size += std::min<uint64_t>(status.st_size, kMaxBufferedSize);
}

bool PosixSyncGroup::prefers_syncfs(size_t file_count, uint64_t buffered_size) {
  return file_count > kMaxSeparateSyncCount &&
         (file_system_type_ == TMPFS_MAGIC || policy_.prefers_syncfs(file_count, buffered_size, read_dirty_size()));
}

bool PosixSyncGroup::sync_separately(const WrittenFiles& written, std::span<const Path> paths) {
  const TimePoint start_time = TimePoint::clock::now();
  std::mutex error_mutex;
  std::exception_ptr first_error;
  // A file keeps its write-back error until a sync reports it, so each skipped file could fail another retry.
  const auto try_action = [&](const auto& action) {
    try {
      action();
    } catch (const Error&) {
      const std::lock_guard lock(error_mutex);
      if (!first_error) first_error = std::current_exception();
    }
  };
  std::vector<const PosixFile*> files;
  files.reserve(written.files_by_inode.size());
  for (const auto& entry : written.files_by_inode) files.push_back(entry.second.get());
  // The write-back allocates the blocks. In this order, the reads of a later re-hash can be merged.
  std::ranges::sort(files, {}, [](const PosixFile* file) -> const std::string& { return file->get_path().native(); });
  // Writing all data out first lets one journal commit cover every file.
  for (const PosixFile* file : files) try_action([&] { apply_sync(*file, start_write_back); });
  std::atomic<bool> has_symbolic_link = false;
  const auto sync_path = [&](const Path& path) {
    struct stat status {};
    check_io_result(lstat(path.c_str(), &status), "stat", path);
    if (S_ISLNK(status.st_mode)) {
      has_symbolic_link = true;
    } else if (!written.files_by_inode.contains({status.st_dev, status.st_ino})) {
      apply_sync(PosixFile(path, O_RDONLY), fsync);
    }
  };
  const size_t thread_count = std::max(files.size(), paths.size()) / kFilesPerThread;
  run_on_threads(files.size() + paths.size(), std::min(thread_count, kMaxThreadCount), [&](size_t index) {
    try_action(
        [&] { index < files.size() ? apply_sync(*files[index], fsync) : sync_path(paths[index - files.size()]); });
  });
  if (first_error) std::rethrow_exception(first_error);
  if (const size_t file_count = std::max(files.size(), paths.size()); file_count > kMaxSeparateSyncCount)
    policy_.record_separate_syncs(file_count, TimePoint::clock::now() - start_time);
  return !has_symbolic_link;
}

// A link cannot be opened for fsync(). The journals of ext4 and XFS commit in order, so a later change covers it.
void PosixSyncGroup::sync_symbolic_links() const {
  const std::array<timespec, 2> times{{{0, UTIME_NOW}, {0, UTIME_OMIT}}};
  const bool has_ordered_journal = file_system_type_ == EXT4_SUPER_MAGIC || file_system_type_ == XFS_SUPER_MAGIC;
  if (has_ordered_journal && futimens(directory_.get_descriptor(), times.data()) == 0) {
    apply_sync(directory_, fsync);
  } else {
    sync_file_system();
  }
}

void PosixSyncGroup::sync_file_system() const {
  apply_sync(directory_, syncfs);
  apply_sync(directory_, fsync);  // Before Linux 5.17, syncfs() ignores a failed journal commit.
}

}  // namespace treecast
