#include "storage/fs/posix_write_tracker.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <csignal>

#include "storage/fs/io_error.h"

namespace treecast {
namespace {

/// Reading a smaller file twice costs less than an inotify watch or a device flush.
constexpr uint64_t kMinTrackedSize = kMiB;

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

}  // namespace

PosixWriteTracker::~PosixWriteTracker() {
  if (inotify_descriptor_ >= 0) close(inotify_descriptor_);
}

// A write through a mapping updates the times only if its page is write-protected, which write-back restores.
bool PosixWriteTracker::expose_writes(const Path& path) {
  PosixFile file(path, O_RDONLY);
  const uint32_t type = file.get_file_system_type();
  const bool lacks_write_back = type == TMPFS_MAGIC || type == RAMFS_MAGIC || type == HUGETLBFS_MAGIC;
  if ((lacks_write_back || type == OVERLAYFS_SUPER_MAGIC) && file.get_status().size < kMinTrackedSize) return false;
  if (lacks_write_back) return probe_writers(file, type) == WriterPresence::kAbsent && !may_have_closed_writer(path);
  if (type == OVERLAYFS_SUPER_MAGIC) {
    file.sync();  // sync_file_range() does not reach the underlying file.
    return true;
  }
  const WriterPresence presence = probe_writers(file, type);
  if (presence == WriterPresence::kAbsent) return true;
  check_io_result(sync_file_range(file.get_descriptor(), 0, 0, kWriteAndWaitFlags), "write back", path);
  // A write(2) in progress has already updated the times.
  return presence != WriterPresence::kPresent;
}

bool PosixWriteTracker::may_have_closed_writer(const Path& path) {
  if (inotify_descriptor_ < 0) inotify_descriptor_ = inotify_init1(IN_NONBLOCK | IN_CLOEXEC);
  const int watch = inotify_add_watch(inotify_descriptor_, path.c_str(), IN_CLOSE_WRITE);
  // The events of a watched file carry no name.
  for (inotify_event event; read(inotify_descriptor_, &event, sizeof(event)) > 0;) triggered_watches_.insert(event.wd);
  return watch < 0 || triggered_watches_.contains(watch) || triggered_watches_.contains(-1);
}

}  // namespace treecast
