#pragma once

#include "storage/dataset/catalog.h"
#include "storage/dataset/verified_storage.h"

namespace treecast {

struct Damage {
  std::string path;  ///< Relative to the version directory; empty for damaged metadata. Unescaped.
  std::string description;

  auto operator<=>(const Damage&) const = default;
};

/// Compares a published version with its manifest and chunk digests, which the version's checksum authenticates.
/// Changes nothing: the caller passes any damage to Catalog::mark_damaged(). Unreadable data counts as damage.
/// Reads the disk, not the page cache. Throws Error if the process lacks descriptors or memory.
class VersionChecker {
 public:
  /// With `verified`, the pieces omit the storage that the check of another version has read.
  VersionChecker(FileSystem& file_system, const Path& data_directory, const PublishedVersion& version,
                 const VerifiedStorage* verified = nullptr);

  /// Finds damaged metadata, and entries that are missing, extra, resized or of another type or link target.
  std::vector<Damage> check_structure() const;
  /// Unset if the metadata is damaged. The manifest has the source's permissions.
  const std::optional<ContentTree>& get_tree() const { return tree_; }
  /// The content is divided into pieces of a few MiB.
  size_t get_piece_count() const;
  /// Re-hashes one piece. Thread-safe. Several pieces may report the same Damage.
  std::vector<Damage> check_piece(size_t piece_index) const;
  /// For VerifiedStorage::add_segments(), once every piece has passed. Empty without `verified`.
  std::span<const StorageSegment> get_shared_segments() const { return shared_segments_; }

 private:
  struct Piece {
    Range file_range;  ///< Of the content headers in the frame file.
    Range content_range;
  };

  /// Throws Error if the frame file does not match the version's record.
  void load_metadata(FileSystem& file_system, const PublishedVersion& version, const VerifiedStorage* verified);

  std::unique_ptr<File> frame_file_;
  std::optional<ContentTree> tree_;
  std::string metadata_error_;
  std::vector<Piece> pieces_;
  std::vector<StorageSegment> shared_segments_;
  RangeSet skipped_content_;
};

}  // namespace treecast
