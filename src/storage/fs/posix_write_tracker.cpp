#include "storage/fs/posix_write_tracker.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <chrono>
#include <csignal>

#include "base/time.h"
#include "storage/fs/io_error.h"

namespace treecast {
namespace {

/// Reading a smaller file twice costs less than an inotify watch or a device flush.
constexpr uint64_t kMinTrackedSize = kMiB;

/// If writers cannot be probed, a file counts as open for writing until this long after its last status change.
constexpr Duration kMaxWriteDuration = 10min;

enum class WriterPresence : uint8_t { kAbsent, kPresent, kUnknown };

/// The kernel refuses a read lease while any descriptor or shared mapping can write the file. Only the file's owner
/// may ask. Network file systems also refuse for other reasons, and overlayfs does not count mappings.
WriterPresence probe_writers(const PosixFile& file, uint32_t type) {
  if (type != EXT4_SUPER_MAGIC && type != XFS_SUPER_MAGIC && type != BTRFS_SUPER_MAGIC && type != TMPFS_MAGIC) {
    return WriterPresence::kUnknown;
  }
  // A lease break would otherwise raise SIGIO, which terminates the process. SIGURG is ignored by default.
  check_io_result(fcntl(file.get_descriptor(), F_SETSIG, SIGURG), "set the lease signal of", file.get_path());
  if (fcntl(file.get_descriptor(), F_SETLEASE, F_RDLCK) != 0) {
    return errno == EAGAIN ? WriterPresence::kPresent : WriterPresence::kUnknown;
  }
  fcntl(file.get_descriptor(), F_SETLEASE, F_UNLCK);
  return WriterPresence::kAbsent;
}

/// Negative if the status change time is in the future.
Duration get_change_age(const FileStatus& status) {
  return std::chrono::system_clock::now().time_since_epoch() - std::chrono::nanoseconds(status.change_time_ns);
}

/// True if a later write may get the same status change time. That advances with the kernel's timer tick, of at most
/// 10 ms, or in steps of 1 s or 2 s on a file system that stores no fraction.
bool is_within_time_resolution(const FileStatus& status) {
  return get_change_age(status) < (status.change_time_ns % 1'000'000'000 == 0 ? 3000ms : 50ms);
}

}  // namespace

PosixWriteTracker::~PosixWriteTracker() {
  if (inotify_descriptor_ >= 0) close(inotify_descriptor_);
}

bool PosixWriteTracker::expose_writes(const Path& path) {
  PosixFile file(path, O_RDONLY);
  const FileStatus status = file.get_status();
  const bool has_ambiguous_time = is_within_time_resolution(status);
  return expose_file_writes(file, status) && !has_ambiguous_time;
}

// A write through a mapping updates the times only if its page is write-protected, which write-back restores.
bool PosixWriteTracker::expose_file_writes(PosixFile& file, const FileStatus& status) {
  const Path& path = file.get_path();
  const bool is_old = get_change_age(status) > kMaxWriteDuration;
  const uint32_t type = file.get_file_system_type();
  const bool lacks_write_back = type == TMPFS_MAGIC || type == RAMFS_MAGIC || type == HUGETLBFS_MAGIC;
  if ((lacks_write_back || type == OVERLAYFS_SUPER_MAGIC) && status.size < kMinTrackedSize) return false;
  if (lacks_write_back) return probe_writers(file, type) == WriterPresence::kAbsent && !may_have_closed_writer(path);
  if (type == OVERLAYFS_SUPER_MAGIC) {
    file.sync();  // sync_file_range() does not reach the underlying file.
    return is_old;
  }
  const WriterPresence presence = probe_writers(file, type);
  if (presence == WriterPresence::kAbsent) return true;
  check_io_result(sync_file_range(file.get_descriptor(), 0, 0, kWriteAndWaitFlags), "write back", path);
  // A write(2) in progress has already updated the times.
  return presence == WriterPresence::kUnknown && is_old;
}

bool PosixWriteTracker::may_have_closed_writer(const Path& path) {
  const std::lock_guard lock(inotify_mutex_);
  if (inotify_descriptor_ < 0) inotify_descriptor_ = inotify_init1(IN_NONBLOCK | IN_CLOEXEC);
  const int watch = inotify_add_watch(inotify_descriptor_, path.c_str(), IN_CLOSE_WRITE);
  // The events of a watched file carry no name.
  for (inotify_event event; read(inotify_descriptor_, &event, sizeof(event)) > 0;) triggered_watches_.insert(event.wd);
  return watch < 0 || triggered_watches_.contains(watch) || triggered_watches_.contains(-1);
}

}  // namespace treecast
