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

/// Only the receiver appends, but from several threads.
std::mutex append_mutex;

/// Returns the change time that the file system gives to a change now.
uint64_t read_file_system_clock(File& file) {
  file.set_mode(file.get_status().mode);
  return file.get_status().change_time_ns;
}

struct PendingInode {
  LinkHistory history;
  std::vector<size_t> path_indexes;  ///< Of the links that are still to be changed.
};

std::vector<PendingInode> group_by_inode(std::span<const std::optional<FileStatus>> statuses) {
  std::vector<PendingInode> inodes;
  std::unordered_map<uint64_t, size_t> inode_indexes;
  for (size_t index = 0; index < statuses.size(); ++index) {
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

void retry_after_read_error(const std::function<void()>& read) {
  for (int count = 0; count < kMaxReadCount; ++count) {
    try {
      return read();
    } catch (const IoError& error) {
      if (error.error_number != EIO) throw;
    }
  }
}

Bytes read_link_records(File& file, Range range) {
  Bytes bytes(range.size());
  size_t size = 0;
  retry_after_read_error([&] { size = file.read(range.begin, bytes); });
  bytes.resize(size);
  return bytes;
}

LinkVerdict LinkJournal::compare_status(uint64_t time_ns, const FileStatus& status) {
  if (static_cast<uint64_t>(status.change_time_ns) == time_ns) return LinkVerdict::kUnchanged;
  const std::lock_guard lock(*mutex_);
  load_new_records();
  const auto entry = intervals_.find(status.inode);
  if (entry == intervals_.end()) return LinkVerdict::kChanged;
  const LinkVerdict verdict = entry->second.compare_times(time_ns, status.change_time_ns, /*is_linking=*/false);
  if (verdict != LinkVerdict::kUnconfirmed || !std::ranges::binary_search(announced_inodes_, status.inode))
    return verdict;
  if (loaded_file_->has_record_lock()) return entry->second.compare_times(time_ns, status.change_time_ns, true);
  // The change of links may have finished since the records were loaded.
  return file_system_.get_status(path_) == loaded_status_ ? verdict : compare_status(time_ns, status);
}

void LinkJournal::change_links(std::span<const Path> paths, const std::function<void(size_t)>& change_link) {
  std::vector<std::optional<FileStatus>> statuses(paths.size());
  file_system_.run_concurrently(paths.size(),
                                [&](size_t index) { statuses[index] = file_system_.get_status(paths[index]); });
  record_changes(paths, statuses, [&](size_t index) {
    const std::unique_ptr<File> file = file_system_.open_file(paths[index], OpenMode::kStatus);
    const FileStatus status = file->get_status();
    change_link(index);
    return std::pair(status, file->get_status());
  });
}

void LinkJournal::add_links(std::span<const Path> paths, std::span<std::optional<FileStatus>> statuses,
                            const std::function<void(size_t)>& add_link) {
  record_changes(paths, statuses, [&](size_t index) {
    const FileStatus status = file_system_.get_status(paths[index]).value_or(FileStatus());
    add_link(index);
    const FileStatus new_status = file_system_.get_status(paths[index]).value_or(FileStatus());
    const bool is_unchanged = statuses[index] == status && new_status.inode == status.inode;
    statuses[index] = is_unchanged ? std::optional(new_status) : std::nullopt;
    return std::pair(status, new_status);
  });
}

void LinkJournal::record_changes(std::span<const Path> paths, std::span<const std::optional<FileStatus>> statuses,
                                 const LinkChange& change_link) {
  const std::scoped_lock lock(*mutex_, append_mutex);
  // A page whose write-back has failed stays readable in the cache. Records behind it would be lost at the next mount.
  if (!std::exchange(is_disk_state_loaded_, true) && file_system_.get_status(path_)) {
    file_system_.evict_cached_files(path_);
    loaded_file_.reset();
    loaded_status_.reset();
  }
  const std::unique_ptr<File> journal = open_for_appending();
  std::vector<PendingInode> inodes = group_by_inode(statuses);
  for (PendingInode& pending : inodes) {
    const auto previous = intervals_.find(pending.history.inode);
    if (previous == intervals_.end()) continue;
    // Another thread may have changed the links since the status was read, which was before the lock.
    uint64_t time_ns = pending.history.times.begin;
    if (time_ns + 1 != previous->second.times.end) {
      const std::optional<FileStatus> status = file_system_.get_status(paths[pending.path_indexes.front()]);
      if (status && status->inode == pending.history.inode) time_ns = status->change_time_ns;
    }
    pending.history = previous->second.continue_from(time_ns);
  }
  // Tells readers that the announcement below is going to be replaced by the exact times.
  std::ignore = journal->try_lock_record(LockMode::kShared);
  const uint64_t start_time_ns = read_file_system_clock(*journal);

  uint64_t deadline_ns = 0;
  // Reading the file system's clock changes an inode, which is too slow for each link.
  const uint64_t clock_offset_ns = start_time_ns - file_system_.read_clock_ns();
  const auto has_remaining_time = [&] {
    return file_system_.read_clock_ns() + clock_offset_ns + kMinRemainingTimeNs < deadline_ns;
  };
  const auto append_intervals = [&](uint64_t announced_end_ns) {
    LinkRecord record;
    for (const auto& [history, path_indexes] : inodes) {
      LinkHistory& entry = record.intervals.emplace_back(history);
      if (announced_end_ns > 0 && !path_indexes.empty())
        entry.announced_times = {std::min(history.times.end, start_time_ns), announced_end_ns};
    }
    append_record(*journal, record, /*reserves_space=*/announced_end_ns > 0);
  };
  const auto change_inode = [&](size_t inode_index) {
    auto& [history, path_indexes] = inodes[inode_index];
    for (; !path_indexes.empty() && has_remaining_time(); path_indexes.pop_back()) {
      const auto [status, new_status] = change_link(path_indexes.back());
      if (status.inode != history.inode || new_status.inode != history.inode) continue;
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
  LinkRecord deleted;
  for (const uint64_t inode : inodes) {
    if (intervals_.contains(inode)) deleted.intervals.push_back({inode});
  }
  if (!deleted.intervals.empty()) append_record(*open_for_appending(), deleted);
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
  const uint64_t file_size = loaded_file_->get_status().size;
  while (loaded_size_ < file_size) {
    std::optional<uint64_t> size;
    retry_after_read_error([&] { size = read_record_size(*loaded_file_, loaded_size_); });
    const Bytes bytes =
        read_link_records(*loaded_file_, {loaded_size_, std::min(loaded_size_ + size.value_or(0), file_size)});
    const std::optional<RecordBody> body = unwrap_record(bytes, path_);
    if (!body) break;
    apply_record(decode_record<LinkRecord>(*body, path_).value_or(LinkRecord{}));
    loaded_size_ += bytes.size();
  }
  loaded_status_ = status;
}

void LinkJournal::apply_record(const LinkRecord& record) {
  announced_inodes_.clear();
  for (const LinkHistory& history : record.intervals) {
    intervals_[history.inode] = history;
    if (history.times.end == 0) intervals_.erase(history.inode);
    if (!history.announced_times.empty()) announced_inodes_.push_back(history.inode);
  }
  std::ranges::sort(announced_inodes_);
  loaded_interval_count_ += record.intervals.size();
}

std::unique_ptr<File> LinkJournal::open_for_appending() {
  load_new_records();
  // A new file also drops a torn record.
  if (!loaded_file_ || loaded_file_->get_status().size != loaded_size_ ||
      loaded_interval_count_ > 3 * intervals_.size() + kMinCompactionCount) {
    replace_file(file_system_, path_, encode_intervals());
    load_new_records();
  }
  return file_system_.open_file(path_, OpenMode::kWrite);
}

void LinkJournal::append_record(File& file, const LinkRecord& record, bool reserves_space) {
  const Bytes bytes = encode_record(record);
  const uint64_t size = loaded_size_ + bytes.size() + (reserves_space ? bytes.size() + kReservedMargin : 0);
  // Readers notice a record by the file's size, which the last step therefore always changes.
  if (reserves_space) file.write(loaded_size_, Bytes(size + 1 - loaded_size_));
  file.write(loaded_size_, bytes);
  if (file.get_status().size > size) file.resize(size);
  apply_record(record);
  loaded_size_ += bytes.size();
  loaded_status_.reset();
}

Bytes LinkJournal::encode_intervals() const {
  Bytes bytes;
  auto entry = intervals_.begin();
  do {
    LinkRecord record;
    for (; entry != intervals_.end() && record.intervals.size() < kMaxBatchSize; ++entry)
      record.intervals.push_back(entry->second);
    const Bytes encoded = encode_record(record);
    bytes.insert(bytes.end(), encoded.begin(), encoded.end());
  } while (entry != intervals_.end());
  return bytes;
}

}  // namespace treecast
