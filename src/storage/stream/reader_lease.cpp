#include "storage/stream/reader_lease.h"

#include <fmt/format.h>

#include <utility>

#include "treecast/error.h"

namespace treecast {
namespace {

constexpr Duration kRenewalInterval = 250ms;

/// Creates the file or updates its modification time, and returns that time in nanoseconds.
int64_t touch_file(FileSystem& file_system, const Path& path) {
  const std::unique_ptr<File> file = file_system.open_file(path, OpenMode::kWrite);
  file->write(0, Bytes(1));
  return file->get_status().modification_time_ns;
}

void remove_lease(FileSystem& file_system, const Path& path) {
  try {
    if (!path.empty()) file_system.remove(path);
  } catch (const Error&) {
    // A lease that remains has no effect after its timeout.
  }
}

}  // namespace

ReaderLease::~ReaderLease() { remove_lease(file_system_, path_); }

void ReaderLease::renew(const SpoolFiles& files, Offset segment_begin, TimePoint now) {
  if (segment_begin == segment_begin_ && now < renewal_deadline_) return;
  segment_begin_ = segment_begin;
  renewal_deadline_ = now + kRenewalInterval;
  const Path previous_path =
      std::exchange(path_, fmt::format("{}{:016x}", files.get_lease_prefix(segment_begin).string(), reader_id_));
  try {
    touch_file(file_system_, path_);
  } catch (const Error&) {
    // A reader on a read-only mount reads without a lease.
  }
  if (previous_path != path_) remove_lease(file_system_, previous_path);
}

bool is_segment_consumed(const SpoolFiles& files, Range segment) {
  FileSystem& file_system = files.get_file_system();
  if (!file_system.get_status(files.get_read_mark_path(segment.end))) return false;
  const Path prefix = files.get_lease_prefix(segment.begin);
  for (const std::string& name : file_system.list_directory(prefix.parent_path())) {
    if (!name.starts_with(prefix.filename().string())) continue;
    const Path path = prefix.parent_path() / name;
    const std::optional<FileStatus> status = file_system.get_status(path);
    if (!status) continue;
    // The lease's time is compared with the same clock. A time in the future results from a clock step.
    const std::chrono::nanoseconds now(touch_file(file_system, files.get_clock_path()));
    const std::chrono::nanoseconds renewal_time(status->modification_time_ns);
    if (renewal_time > now - kReaderLeaseTimeout && renewal_time < now + kReaderLeaseTimeout) return false;
    remove_lease(file_system, path);
  }
  return true;
}

}  // namespace treecast
