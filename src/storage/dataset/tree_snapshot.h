#pragma once

#include "storage/dataset/catalog.h"
#include "storage/dataset/content_tree.h"
#include "storage/dataset/dataset_layout.h"

namespace treecast {

/// The change times (ctime) that a tree's entries had when they were last written or read for verification. The
/// kernel advances a change time with every change, so one stat per entry finds the changes of other processes.
/// Calls for different entries may overlap, except those that copy a file. Throws Error on I/O failures.
class TreeSnapshot {
 public:
  /// Starts without recorded times. An entry without one counts as unchanged.
  explicit TreeSnapshot(ContentTree tree);

  const ContentTree& get_tree() const { return tree_; }
  void record_entry(size_t entry_index, const FileStatus& status);
  /// Omits the finished ones.
  void record_all_entries();
  /// Records an entry that has its final attributes. finish_entry() then skips it.
  void record_finished_entry(size_t entry_index, const FileStatus& status);
  /// True if record_finished_entry() or finish_open_file() recorded the entry last.
  bool is_finished(size_t entry_index) const { return is_finished_[entry_index] != 0; }
  /// Throws StoredDataChangedError if the file changed or disappeared after it was recorded.
  void require_unchanged_entry(size_t entry_index) const;
  /// Calls break_hard_link() for a recorded file. Throws StoredDataChangedError if the copy needs re-verification.
  void unshare_entry(size_t entry_index, uint64_t verified_size);
  /// The files that have other hard links and changed after they were recorded.
  std::vector<size_t> list_changed_hard_links() const;
  /// Frees the unwritten blocks of a complete file without other hard links. Throws like require_unchanged_entry().
  void release_unwritten_blocks(size_t entry_index);
  /// Applies the attributes of a complete entry, and records it. Throws like require_unchanged_entry().
  void finish_entry(size_t entry_index);
  /// The same with fewer path look-ups, for a `file` that was just written whole. finish_entry() then skips the entry.
  void finish_open_file(size_t entry_index, File& file);
  /// Throws StoredDataChangedError if an entry changed, is missing or is extra.
  void require_unchanged_tree() const;
  /// Durably stores the snapshot and the manifest at `path`.
  void save(const Path& path) const;

  /// Compares a version with its saved snapshot. Returns the path of a changed, missing or extra entry, or that of the
  /// snapshot if it is missing or damaged. Ignores the entries that the calling user cannot list. Sets `needs_rehash`
  /// for an entry with LinkVerdict::kUnconfirmed, which does not count as changed.
  static std::optional<Path> find_changed_path(FileSystem& file_system, const Path& data_directory,
                                               const PublishedVersion& version, bool* needs_rehash = nullptr);

 private:
  bool has_recorded_time(size_t entry_index, const std::optional<FileStatus>& status) const;
  /// Compares the entry, which is complete, with the manifest.
  bool has_expected_attributes(size_t entry_index, const std::optional<FileStatus>& status) const;

  ContentTree tree_;
  std::vector<uint64_t> change_times_ns_;  ///< One per manifest entry; zero if none is recorded.
  std::vector<uint8_t> is_finished_;       ///< One per manifest entry; see is_finished().
};

/// The receiver's test: true if the snapshot closes the gate of `version` for some user, or cannot vouch for an entry.
bool needs_new_snapshot(FileSystem& file_system, const Path& data_directory, const PublishedVersion& version);

/// Returns the tree at `root` for the source's `manifest`, with the permissions that it is published with. An installed
/// tree keeps those of its snapshot, whatever the group database now says.
ContentTree create_published_tree(FileSystem& file_system, const DatasetLayout& layout, TransferId transfer_id,
                                  const Path& root, Manifest manifest);

}  // namespace treecast
