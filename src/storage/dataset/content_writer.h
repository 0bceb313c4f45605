#pragma once

#include <atomic>

#include "storage/dataset/page_fragments.h"
#include "storage/dataset/tree_snapshot.h"

namespace treecast {

/// Writes content to the files of a tree, from several threads at once. Concurrent writes to a large file cover whole,
/// distinct pages. Functions throw Error; after the first one, later calls throw it again.
class ContentWriter {
 public:
  /// Checks each file against `snapshot` before a write, and records it afterwards. The arguments outlive this object.
  ContentWriter(TreeSnapshot& snapshot, SyncGroup& sync_group) : snapshot_(snapshot), sync_group_(sync_group) {}

  /// See FrameSink::write_content(). Some bytes may stay in RAM until flush().
  void write(uint64_t content_offset, std::span<const ByteView> content, const RangeSet& changed);
  /// Completes the writes to `content_range`, all of which have returned. Calls must not overlap each other.
  void flush(Range content_range);
  /// The content below `end` may be claimed, so no copy of a file may replace its unreadable bytes with zeros.
  void set_committed_end(uint64_t end) { committed_end_ = end; }
  /// True if another process may have written to a file during one of the writes, so that it needs a re-hash.
  bool has_unwatched_write() const { return has_unwatched_write_; }

 private:
  /// A file that is being written, or the large one that was written last.
  struct OpenFile {
    explicit OpenFile(size_t index) : entry_index(index) {}

    size_t entry_index;
    size_t user_count = 0;  ///< Guarded by ContentWriter::mutex_.
    std::mutex mutex;       ///< Guards the members below, and the entry in the snapshot.
    std::unique_ptr<File> file;
    size_t write_count = 0;  ///< The writes in flight. The change time is compared and recorded only without any.
    std::condition_variable idle_condition;
  };
  using FileAction = std::function<void(OpenFile& file)>;

  const ManifestEntry& get_entry(size_t index) const { return snapshot_.get_tree().get_manifest().entries[index]; }
  /// Calls `action` with the entry's file, which is open and has no other hard link.
  void use_file(size_t entry_index, const FileAction& action);
  void release_file(OpenFile& file);
  void write_small_file(OpenFile& file, uint64_t file_offset, const Pieces& pieces);
  /// Writes the whole pages of `file_range`, and exchanges the partial ones.
  void write_pages(size_t entry_index, Range file_range, const Pieces& pieces);
  /// Calls `write` for the parts of `file_range` of a large file, and looks for the changes of other processes.
  void write_large_file(size_t entry_index, Range file_range, const std::function<void(File& file, Range part)>& write);
  /// Rethrows `error`, unless a bad block caused it: the file is then replaced with a copy.
  [[noreturn]] void handle_write_error(OpenFile& file, std::unique_lock<std::mutex>& lock, Range file_range,
                                       const std::exception_ptr& error);
  void record_error(const std::exception_ptr& error);
  void rethrow_first_error();

  TreeSnapshot& snapshot_;
  SyncGroup& sync_group_;
  PageFragments fragments_;
  std::atomic<uint64_t> committed_end_ = 0;
  std::atomic<bool> has_unwatched_write_ = false;
  std::mutex copy_mutex_;  ///< The copies of a directory's files have the same temporary name.

  std::mutex mutex_;                  ///< Guards the members below.
  std::map<size_t, OpenFile> files_;  ///< By entry index.
  size_t kept_entry_index_ = 0;       ///< The only file that may be open without a user.
  std::exception_ptr first_error_;
};

}  // namespace treecast
