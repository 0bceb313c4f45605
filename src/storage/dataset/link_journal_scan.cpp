#include "storage/dataset/link_journal_scan.h"

#include <algorithm>
#include <atomic>

#include "storage/dataset/link_journal.h"
#include "storage/fs/file_operations.h"

namespace treecast {
namespace {

constexpr size_t kMaxThreadCount = 8;
/// A thread is started for this many bytes of the journal.
constexpr uint64_t kThreadShareSize = kMiB;

/// What one record says about a TimeChange. The encoding of a later record's is greater.
struct RecordResult {
  uint32_t record_number = 0;  ///< From 1.
  LinkVerdict verdict = LinkVerdict::kChanged;
  LinkVerdict linking_verdict = LinkVerdict::kChanged;  ///< Applies while the record's change of links is running.

  uint32_t encode() const {
    return record_number << 4 | static_cast<uint32_t>(verdict) << 2 | static_cast<uint32_t>(linking_verdict);
  }
  static RecordResult decode(uint32_t value) {
    if (value == 0) return {};
    return {value >> 4, static_cast<LinkVerdict>(value >> 2 & 3), static_cast<LinkVerdict>(value & 3)};
  }
};

/// Returns the previous value.
uint32_t raise_atomically(uint32_t& target, uint32_t value) {
  const std::atomic_ref reference(target);
  uint32_t previous = reference.load();
  while (previous < value && !reference.compare_exchange_weak(previous, value)) continue;
  return previous;
}

std::vector<Range> list_records(File& file) {
  const uint64_t file_size = file.get_status().size;
  std::vector<Range> records;
  for (uint64_t offset = 0; offset < file_size; offset = records.back().end) {
    std::optional<uint64_t> size;
    retry_after_read_error([&] { size = read_record_size(file, offset); });
    if (!size || *size > file_size - offset) break;
    records.push_back({offset, offset + *size});
  }
  return records;
}

/// Stores the result of the latest record for each of `changes`. Returns the number of the last intact record.
uint32_t scan_records(FileSystem& file_system, const Path& path, File& file, const std::vector<Range>& records,
                      std::span<TimeChange> changes) {
  std::ranges::sort(changes, {}, &TimeChange::inode);
  std::atomic<size_t> unresolved_count = changes.size();
  uint32_t last_record_number = 0;
  const auto scan_record = [&](size_t reverse_index) {
    const auto record_number = static_cast<uint32_t>(records.size() - reverse_index);
    const Bytes bytes = read_link_records(file, records[record_number - 1]);
    const std::optional<RecordBody> body = unwrap_record(bytes, path);
    if (!body) return;
    raise_atomically(last_record_number, record_number);
    size_t resolved_count = 0;
    for (const LinkHistory& history : decode_record<LinkRecord>(*body, path).value_or(LinkRecord{}).intervals) {
      auto change = std::ranges::lower_bound(changes, history.inode, {}, &TimeChange::inode);
      for (; change != changes.end() && change->inode == history.inode; ++change) {
        const RecordResult result{record_number,
                                  history.compare_times(change->snapshot_time_ns, change->change_time_ns, false),
                                  history.compare_times(change->snapshot_time_ns, change->change_time_ns, true)};
        if (raise_atomically(change->latest_result, result.encode()) == 0) ++resolved_count;
      }
    }
    unresolved_count -= resolved_count;
  };
  // A record supersedes the earlier ones for its inodes. Every record that is selected is also scanned.
  std::atomic<size_t> next_index = 0;
  const size_t thread_count = std::min<uint64_t>(records.back().end / kThreadShareSize + 1, kMaxThreadCount);
  file_system.run_in_parallel(thread_count, thread_count, [&](size_t) {
    for (size_t index = 0; unresolved_count > 0 && (index = next_index++) < records.size();) scan_record(index);
  });
  return last_record_number;
}

}  // namespace

void scan_link_journal(FileSystem& file_system, const Path& path, std::span<TimeChange> changes,
                       const std::function<void(size_t, LinkVerdict)>& handle_verdict) {
  if (changes.empty()) return;
  std::unique_ptr<File> file;
  std::vector<Range> records;
  bool is_linking = false;
  // Without the lock, the last record's change of links may have finished since the listing.
  for (std::optional<FileStatus> listed, status; !is_linking && (status = file_system.get_status(path)) != listed;) {
    listed = status;
    if (!status) break;
    file = file_system.open_file(path, OpenMode::kRead);
    records = list_records(*file);
    is_linking = file->has_record_lock();
  }
  const uint32_t last_record_number = records.empty() ? 0 : scan_records(file_system, path, *file, records, changes);
  for (const TimeChange& change : changes) {
    const RecordResult result = RecordResult::decode(change.latest_result);
    const bool is_running = is_linking && result.record_number == last_record_number;
    handle_verdict(change.entry_index, is_running ? result.linking_verdict : result.verdict);
  }
}

}  // namespace treecast
