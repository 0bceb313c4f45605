#pragma once

#include <mutex>
#include <unordered_map>
#include <unordered_set>

#include "base/range_set.h"
#include "storage/dataset/link_history.h"
#include "storage/fs/file_system.h"

namespace treecast {

/// Calls `read` until it no longer fails with EIO, at most a few times.
void retry_after_read_error(const std::function<void()>& read);
/// Reads `range` of a journal. Returns nothing if that fails repeatedly with EIO, so the records count as torn.
Bytes read_link_records(File& file, Range range);

/// Adding or removing a hard link advances the file's change time, which would close the gate of every version that
/// shares the file. One journal for each dataset lists the intervals in which only the links of an inode changed.
/// See journal/shared-storage.md. Thread-safe. Functions throw Error.
class LinkJournal {
 public:
  /// The changes that share one sync of the journal.
  static constexpr size_t kMaxBatchSize = 8192;

  LinkJournal(FileSystem& file_system, Path path) : file_system_(file_system), path_(std::move(path)) {}

  /// Tells whether only the link count changed between the change time `time_ns` and `status`. Needs no write access.
  LinkVerdict compare_status(uint64_t time_ns, const FileStatus& status);
  bool is_unchanged_since(uint64_t time_ns, const FileStatus& status) {
    return compare_status(time_ns, status) == LinkVerdict::kUnchanged;
  }
  /// Calls `change_link(index)`, which adds or removes one link of the file `paths[index]`, for at most kMaxBatchSize
  /// paths. Skips those that are missing. Calls for different inodes may be concurrent.
  void change_links(std::span<const Path> paths, const std::function<void(size_t index)>& change_link);
  /// The same, and cheaper, for a caller that only adds links and has just read the `statuses` of the paths. Replaces
  /// each with the status after the change, or resets it if the file is not, apart from its links, as it was.
  void add_links(std::span<const Path> paths, std::span<std::optional<FileStatus>> statuses,
                 const std::function<void(size_t index)>& add_link);
  /// Drops the intervals of deleted inodes.
  void forget_inodes(std::span<const uint64_t> inodes);

 private:
  using Intervals = std::unordered_map<uint64_t, LinkHistory>;  ///< By inode.

  /// Changes one link of the file with `index`, and returns its statuses just before and after that.
  using LinkChange = std::function<std::pair<FileStatus, FileStatus>(size_t index)>;

  void record_changes(std::span<const Path> paths, std::span<const std::optional<FileStatus>> statuses,
                      const LinkChange& change_link);
  /// Reads the records that were appended since the last call.
  void load_new_records();
  /// Returns the file, from which a torn record is removed.
  std::unique_ptr<File> open_for_appending();
  /// `reserves_space` appends zeros, which the next record overwrites, so that a full disk cannot refuse that one.
  void append_record(File& file, const LinkRecord& record, bool reserves_space = false);
  void apply_record(const LinkRecord& record);
  /// In several records, so that a scan needs little memory.
  Bytes encode_intervals() const;

  /// Held by the public functions. A pointer, so that the object is movable.
  std::unique_ptr<std::recursive_mutex> mutex_ = std::make_unique<std::recursive_mutex>();
  FileSystem& file_system_;
  Path path_;
  std::unique_ptr<File> loaded_file_;  ///< Stays open, so that no replacement gets its inode number.
  std::optional<FileStatus> loaded_status_;
  uint64_t loaded_size_ = 0;          ///< The end of the last intact record.
  size_t loaded_interval_count_ = 0;  ///< Includes the superseded ones.
  Intervals intervals_;
  std::vector<uint64_t> announced_inodes_;  ///< Those that the last record announces, sorted.
  bool is_disk_state_loaded_ = false;       ///< change_links() has evicted the file from the page cache.
};

}  // namespace treecast
