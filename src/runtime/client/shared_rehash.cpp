#include "runtime/client/shared_rehash.h"

#include <unistd.h>

#include <future>
#include <thread>

#include "base/codec.h"
#include "crypto/sha256.h"
#include "runtime/client/damage_finder.h"
#include "runtime/naming.h"
#include "storage/dataset/boot_id.h"
#include "storage/fs/io_error.h"
#include "storage/fs/posix_file_system.h"

namespace treecast {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kHeartbeatInterval = 1s;
/// The process that holds the lock may be suspended.
constexpr Duration kHeartbeatTimeout = 10s;

/// The contents of a result file.
struct RehashResult {
  Digest subject{};  ///< See compute_subject().
  bool has_passed = false;
  uint64_t sequence_number = 0;  ///< Rises with each heartbeat and result.
  bool is_finished = false;

  bool operator==(const RehashResult&) const = default;
  void visit_fields(auto& visit) { visit(subject, has_passed, Fixed{sequence_number}, is_finished); }
};

/// Covers all that can make a version need another re-hash.
Digest compute_subject(FileSystem& file_system, const DatasetLayout& layout, TransferId id) {
  Bytes input = read_boot_id(file_system).value_or(Bytes());
  for (const Path& path : {layout.get_snapshot_path(id), layout.get_link_journal_path()}) {
    const FileStatus status = file_system.get_status(path).value_or(FileStatus());
    Encoder{input}(status.inode, status.size, static_cast<uint64_t>(status.change_time_ns));
  }
  return compute_sha256(input);
}

/// Jobs cannot write to the data directory. Returns null if no private file can be opened.
std::unique_ptr<File> open_result_file(FileSystem& file_system, const Path& log_directory) try {
  const Digest digest = compute_sha256(as_bytes(absolute(log_directory).lexically_normal().native()));
  const Path path = fmt::format("/dev/shm/treecast-rehash-{}-{:.16}", geteuid(), format_digest(digest));
  std::unique_ptr<File> file = file_system.open_file(path, OpenMode::kWritePrivate);
  const FileStatus status = file->get_status();
  const bool is_private = status.type == FileType::kRegular && status.owner_id == geteuid() &&
                          (status.mode & 077) == 0 && status.link_count == 1;
  if (!is_private) return nullptr;
  // On a full file system, this fails now and no later write does.
  if (status.size == 0 && file->try_lock_record(LockMode::kExclusive) && file->get_status().size == 0)
    file->write(0, encode(RehashResult()));
  return file;
} catch (const IoError&) {
  return nullptr;
}

RehashResult read_result(File& file) {
  Bytes bytes = encode(RehashResult());
  file.read(0, bytes);
  return decode<RehashResult>(bytes).value_or(RehashResult());
}

/// Returns false if the holder of the lock has stopped.
bool wait_for_lock(File& file) {
  RehashResult latest = read_result(file);
  TimePoint deadline = TimePoint::clock::now() + kHeartbeatTimeout;
  while (!file.try_lock_record(LockMode::kExclusive)) {
    std::this_thread::sleep_for(kPollInterval);
    const TimePoint now = TimePoint::clock::now();
    if (const RehashResult result = read_result(file); std::exchange(latest, result) != result)
      deadline = now + kHeartbeatTimeout;
    if (now > deadline) return false;
  }
  return true;
}

}  // namespace

bool run_shared_rehash(const Path& data_directory, const PublishedVersion& version) {
  FileSystem& file_system = get_posix_file_system();
  const TransferIdentity& transfer = version.record.transfer;
  const DatasetLayout layout(data_directory, transfer.name);
  const auto rehash = [&] { return find_damage(VersionChecker(file_system, data_directory, version)).empty(); };
  const std::unique_ptr<File> file = open_result_file(file_system, layout.get_log_directory(transfer.id));
  if (!file) return rehash();
  const RehashResult earlier = read_result(*file);
  if (!wait_for_lock(*file)) return rehash();

  RehashResult result = read_result(*file);
  const Digest subject = compute_subject(file_system, layout, transfer.id);
  // A read error may be transient, so a failure counts only for the processes that have waited for it.
  if (result.is_finished && result.subject == subject && (result.has_passed || result != earlier))
    return result.has_passed;
  result = {.subject = subject, .sequence_number = result.sequence_number};
  std::future<bool> has_passed = std::async(rehash);
  while (!result.is_finished) {
    result.is_finished = has_passed.wait_for(kHeartbeatInterval) != std::future_status::timeout;
    result.has_passed = result.is_finished && has_passed.get();
    ++result.sequence_number;
    file->write(0, encode(result));
  }
  return result.has_passed;
}

}  // namespace treecast
