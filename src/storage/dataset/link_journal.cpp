#include "storage/dataset/link_journal.h"

#include <mutex>

#include <utility>
#include "storage/fs/file_operations.h"

namespace treecast {
namespace {

/// The next change time is unknown, so an interval is first announced to end this long after the announcement.
constexpr uint64_t kAnnouncedDurationNs = 5'000'000'000;
/// No link is changed with less than this time left before the announced end.
constexpr uint64_t kMinRemainingTimeNs = kAnnouncedDurationNs / 2;

/// A journal with fewer intervals is not rewritten.
constexpr size_t kMinCompactionCount = 512;
/// The record of the exact times is at most this much larger than its announcement.
constexpr size_t kReservedMargin = 64;
constexpr int kMaxReadCount = 3;

struct LinkRecord {
  std::vector<LinkHistory> intervals;

  void visit_fields(auto& visit) { visit(intervals); }
};

/// Only the receiver appends, but from several threads.
std::mutex append_mutex;

/// Returns the change time that the file system gives to a change now.
uint64_t read_file_system_clock(File& file) {
  file.set_mode(file.get_status().mode);
  return file.get_status().change_time_ns;
}

/// Records that fail repeatedly with EIO count as torn.
Bytes read_records(File& file, uint64_t offset) {
  Bytes bytes(Range{offset, file.get_status().size}.size());
  for (int count = 0; count < kMaxReadCount; ++count) {
    try {
      bytes.resize(file.read(offset, bytes));
      return bytes;
    } catch (const IoError& error) {
      if (error.error_number != EIO) throw;
    }
  }
  return {};
}

struct PendingInode {
  LinkHistory history;
  std::vector<size_t> path_indexes;  ///< Of the links that are still to be changed.
};

std::vector<PendingInode> group_by_inode(FileSystem& file_system, std::span<const Path> paths) {
  std::vector<std::optional<FileStatus>> statuses(paths.size());
  file_system.run_concurrently(paths.size(),
                               [&](size_t index) { statuses[index] = file_system.get_status(paths[index]); });
  std::vector<PendingInode> inodes;
  std::unordered_map<uint64_t, size_t> inode_indexes;
  for (size_t index = 0; index < paths.size(); ++index) {
    const std::optional<FileStatus>& status = statuses[index];
    if (!status) continue;
    const uint64_t time_ns = status->change_time_ns;
    const auto [entry, is_new] = inode_indexes.emplace(status->inode, inodes.size());
    if (is_new) inodes.push_back({{status->inode, Range::from_value(time_ns)}});
    inodes[entry->second].path_indexes.push_back(index);
  }
  return inodes;
}

}  // namespace

LinkVerdict LinkJournal::compare_status(uint64_t time_ns, const FileStatus& status) {
  if (static_cast<uint64_t>(status.change_time_ns) == time_ns) return LinkVerdict::kUnchanged;
  const std::lock_guard lock(*mutex_);
  load_new_records();
  const auto entry = intervals_.find(status.inode);
  if (entry == intervals_.end()) return LinkVerdict::kChanged;
  const LinkVerdict verdict = entry->second.compare_times(time_ns, status.change_time_ns, /*is_linking=*/false);
  if (verdict != LinkVerdict::kUnconfirmed || !announced_inodes_.contains(status.inode)) return verdict;
  if (loaded_file_->has_record_lock()) return entry->second.compare_times(time_ns, status.change_time_ns, true);
  // The change of links may have finished since the records were loaded.
  return file_system_.get_status(path_) == loaded_status_ ? verdict : compare_status(time_ns, status);
}

void LinkJournal::change_links(std::span<const Path> paths, const std::function<void(size_t)>& change_link) {
  const std::scoped_lock lock(*mutex_, append_mutex);
  // A page whose write-back has failed stays readable in the cache. Records behind it would be lost at the next mount.
  if (!std::exchange(is_disk_state_loaded_, true) && file_system_.get_status(path_)) {
    file_system_.evict_cached_files(path_);
    loaded_file_.reset();
    loaded_status_.reset();
  }
  const std::unique_ptr<File> journal = open_for_appending();
  std::vector<PendingInode> inodes = group_by_inode(file_system_, paths);
  for (PendingInode& pending : inodes) {
    const auto previous = intervals_.find(pending.history.inode);
    if (previous != intervals_.end()) pending.history = previous->second.continue_from(pending.history.times.begin);
  }
  // Tells readers that the announcement below is going to be replaced by the exact times.
  std::ignore = journal->try_lock_record(LockMode::kShared);
  const uint64_t start_time_ns = read_file_system_clock(*journal);

  uint64_t deadline_ns = 0;
  const auto has_remaining_time = [&] { return read_file_system_clock(*journal) + kMinRemainingTimeNs < deadline_ns; };
  const auto append_intervals = [&](uint64_t announced_end_ns) {
    Intervals intervals;
    for (const auto& [history, path_indexes] : inodes) {
      LinkHistory& entry = intervals[history.inode] = history;
      if (announced_end_ns > 0 && !path_indexes.empty())
        entry.announced_times = {std::min(history.times.end, start_time_ns), announced_end_ns};
    }
    append_record(*journal, intervals, /*reserves_space=*/announced_end_ns > 0);
  };
  const auto change_inode = [&](size_t inode_index) {
    auto& [history, path_indexes] = inodes[inode_index];
    for (; !path_indexes.empty() && has_remaining_time(); path_indexes.pop_back()) {
      const std::unique_ptr<File> file = file_system_.open_file(paths[path_indexes.back()], OpenMode::kStatus);
      const FileStatus status = file->get_status();
      change_link(path_indexes.back());
      if (status.inode != history.inode) continue;
      const FileStatus new_status = file->get_status();
      if (history.times.contains(status.change_time_ns)) history.append_time(new_status.change_time_ns);
      if (new_status.link_count == 0) history = {history.inode};
    }
  };

  try {
    while (!std::ranges::all_of(inodes, std::ranges::empty, &PendingInode::path_indexes)) {
      // The duration doubles until it outlasts the sync.
      for (uint64_t duration_ns = kAnnouncedDurationNs; !has_remaining_time(); duration_ns *= 2) {
        deadline_ns = read_file_system_clock(*journal) + duration_ns;
        append_intervals(deadline_ns);
        journal->sync();
      }
      file_system_.run_concurrently(inodes.size(), change_inode);
    }
  } catch (const Error&) {
    append_intervals(0);
    throw;
  }
  append_intervals(0);
}

void LinkJournal::forget_inodes(std::span<const uint64_t> inodes) {
  const std::scoped_lock lock(*mutex_, append_mutex);
  load_new_records();
  Intervals deleted;
  for (const uint64_t inode : inodes) {
    if (intervals_.contains(inode)) deleted[inode] = {inode};
  }
  if (!deleted.empty()) append_record(*open_for_appending(), deleted);
}

void LinkJournal::load_new_records() {
  const std::optional<FileStatus> status = file_system_.get_status(path_);
  if (status == loaded_status_) return;
  if (!status || !loaded_file_ || loaded_file_->get_status().inode != status->inode || status->size < loaded_size_) {
    loaded_file_ = status ? file_system_.open_file(path_, OpenMode::kRead) : nullptr;
    loaded_status_.reset();
    loaded_size_ = loaded_interval_count_ = 0;
    intervals_.clear();
    announced_inodes_.clear();
  }
  if (!status) return;
  const Bytes bytes = read_records(*loaded_file_, loaded_size_);
  for (ByteView rest = bytes; const std::optional<RecordBody> body = unwrap_record(rest, path_);) {
    announced_inodes_.clear();
    for (const LinkHistory& history : decode_record<LinkRecord>(*body, path_).value_or(LinkRecord{}).intervals) {
      intervals_[history.inode] = history;
      if (history.times.end == 0) intervals_.erase(history.inode);
      if (!history.announced_times.empty()) announced_inodes_.insert(history.inode);
      ++loaded_interval_count_;
    }
    const size_t record_size = body->bytes.data() + body->bytes.size() - rest.data();
    loaded_size_ += record_size;
    rest = rest.subspan(record_size);
  }
  loaded_status_ = status;
}

std::unique_ptr<File> LinkJournal::open_for_appending() {
  load_new_records();
  // A new file also drops a torn record.
  if (!loaded_file_ || loaded_file_->get_status().size != loaded_size_ ||
      loaded_interval_count_ > 3 * intervals_.size() + kMinCompactionCount) {
    replace_file(file_system_, path_, encode_intervals(intervals_));
    load_new_records();
  }
  return file_system_.open_file(path_, OpenMode::kWrite);
}

void LinkJournal::append_record(File& file, const Intervals& intervals, bool reserves_space) {
  const Bytes bytes = encode_intervals(intervals);
  const uint64_t size = loaded_size_ + bytes.size() + (reserves_space ? bytes.size() + kReservedMargin : 0);
  // Readers notice a record by the file's size, which the last step therefore always changes.
  if (reserves_space) file.write(loaded_size_, Bytes(size + 1 - loaded_size_));
  file.write(loaded_size_, bytes);
  if (file.get_status().size > size) file.resize(size);
  loaded_status_.reset();
  load_new_records();
}

Bytes LinkJournal::encode_intervals(const Intervals& intervals) {
  LinkRecord record;
  for (const auto& [inode, history] : intervals) record.intervals.push_back(history);
  return encode_record(record);
}

}  // namespace treecast
