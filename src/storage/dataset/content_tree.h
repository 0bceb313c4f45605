#pragma once

#include "base/range_set.h"
#include "storage/dataset/link_journal.h"
#include "storage/log/manifest.h"

namespace treecast {

/// Files of at least this size have their full size before they are written.
constexpr uint64_t kMinAllocatedFileSize = 256 * kKiB;

/// A difference between a directory tree and its manifest.
struct TreeDifference {
  enum class Kind : uint8_t { kMissing, kExtra, kWrongType, kWrongTarget, kTooShort, kTooLong };

  Kind kind = Kind::kMissing;
  std::string path;  ///< Relative to the root.
  uint64_t expected_size = 0;
  uint64_t actual_size = 0;
};

/// The part of one file that holds a range of the content.
struct FileExtent {
  size_t entry_index = 0;
  uint64_t file_offset = 0;
  Range content_range;
};

/// The directory tree that holds a manifest's entries. Cheap to copy, and thread-safe. Throws Error on I/O failures.
/// The functions that apply or compare attributes need a manifest with the published permissions.
class ContentTree {
 public:
  /// A tree that is changed or has a TreeSnapshot needs `link_journal`.
  ContentTree(FileSystem& file_system, Path root, std::shared_ptr<const Manifest> manifest,
              std::shared_ptr<LinkJournal> link_journal = nullptr);

  FileSystem& get_file_system() const { return *file_system_; }
  const Manifest& get_manifest() const { return *manifest_; }
  const std::shared_ptr<const Manifest>& share_manifest() const { return manifest_; }
  LinkJournal& get_link_journal() const { return *link_journal_; }
  const Path& get_root() const { return root_; }
  Path get_path(size_t entry_index) const { return root_ / manifest_->entries[entry_index].path; }
  std::optional<FileStatus> get_status(size_t entry_index) const {
    return file_system_->get_status(get_path(entry_index));
  }
  /// Ignores the part of `content_range` that is beyond the content.
  std::vector<FileExtent> find_extents(Range content_range) const;
  /// The paths to sync so that the given entries are durable, provided that their ancestors are.
  std::vector<Path> list_sync_paths(const RangeSet& entry_indexes) const;

  /// Returns the ranges of `output`, counted from its start, that could not be read.
  RangeSet read(uint64_t content_offset, MutableByteView output, OpenMode mode) const;
  /// Omits the descendants of a directory that is missing or of another type. Does not compare attributes.
  std::vector<TreeDifference> find_differences() const;
  /// `status` is that of the entry's path.
  std::optional<TreeDifference> compare_entry(const ManifestEntry& entry,
                                              const std::optional<FileStatus>& status) const;
  /// True if `status` has the entry's permission bits and group.
  bool has_published_access(const ManifestEntry& entry, const FileStatus& status) const;
  /// The number of names in the root and in the manifest's directories.
  size_t count_stored_entries() const;

  /// Gives the owner read access to each entry again, as find_differences() and verification require. Also ends
  /// the hard links of entries with wrong attributes, because apply_attributes() would change the other links too.
  /// Throws IoError with a permission error if only a rebuild can repair the tree. Set `is_damaged` if file contents
  /// may have to be written.
  void prepare_repair(bool is_damaged = false) const;
  /// Removes extra and mismatched entries and the excess of long files, and makes their directories writable.
  void remove_differences(const std::vector<TreeDifference>& differences) const;
  /// Makes the next sync store the sizes of the files that an earlier attempt, which may have failed, has written.
  void rewrite_file_sizes() const;
  /// Creates the missing directories, links and empty files, and allocates the large files. Small files are created
  /// when they are written.
  void create_entries() const;
  /// Creates a missing directory. Like a new file, it admits only the owner until apply_attributes().
  void create_directory(const ManifestEntry& entry) const;
  /// Creates the file if it is missing, and makes it writable if it is not. It must have no other hard link.
  std::unique_ptr<File> open_for_writing(size_t entry_index) const;
  /// Sets the entry's group, mode and modification time. `path` and `status` are the entry's.
  void apply_attributes(const ManifestEntry& entry, const Path& path, const FileStatus& status) const;
  /// Sets the root's group and mode. If `is_movable`, the owner keeps write access, which a rename requires.
  void apply_root_access(bool is_movable) const;

 private:
  /// True if the root and all entries exist with the sizes and attributes of the manifest.
  bool matches_manifest() const;
  /// The receiver can neither write another user's file or link nor set its attributes.
  void replace_foreign_entry(const ManifestEntry& entry) const;
  void apply_group(GroupIndex group_index, const Path& path, const FileStatus& status) const;

  FileSystem* file_system_;
  Path root_;
  std::shared_ptr<const Manifest> manifest_;
  std::shared_ptr<LinkJournal> link_journal_;
};

}  // namespace treecast
