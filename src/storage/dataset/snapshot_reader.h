#pragma once

#include "storage/dataset/snapshot_record.h"
#include "storage/log/manifest_reader.h"

namespace treecast {

/// Reads a snapshot file in batches of entries, so that its size costs no memory. Throws Error.
class SnapshotReader {
 public:
  /// Consecutive entries of the snapshot.
  struct Batch {
    std::shared_ptr<Manifest> manifest = std::make_shared<Manifest>();  ///< With the root and all groups.
    std::vector<uint64_t> change_times_ns;
  };

  SnapshotReader(FileSystem& file_system, const Path& path);
  SnapshotReader(const SnapshotReader&) = delete;
  SnapshotReader& operator=(const SnapshotReader&) = delete;

  /// False if the file is missing or damaged. Then no other function may be called.
  bool is_intact() const { return first_ && cursor_->manifest.is_valid() && cursor_->times.is_valid(); }
  /// The manifest without its entries, with this host's group ids.
  const Manifest& get_root() const { return root_; }
  size_t get_entry_count() const { return first_->manifest.get_remaining_count(); }
  /// Omits all children of some directories.
  bool is_partial() const { return is_partial_; }
  /// False in the partial snapshots of release 0.1.0.
  bool has_root_mode() const { return !is_partial_ || record_.has_root_mode_if_partial; }
  const std::vector<uint32_t>& get_partial_group_ids() const { return record_.partial_group_ids; }

  /// Overwrites `batch`. Returns false at the end, and once the file has proved damaged.
  bool read_batch(Batch& batch);
  void rewind() { cursor_ = first_; }

 private:
  struct Cursor {
    ManifestReader manifest;
    FileDecoder times;
  };

  /// Returns the range of supplier_ that has the record's body.
  std::optional<Range> open_body(FileSystem& file_system, const Path& path);

  ByteSupplier supplier_;
  SnapshotRecord record_;  ///< Without the manifest and the times.
  Manifest root_;
  bool is_partial_;
  std::optional<Cursor> first_;
  std::optional<Cursor> cursor_;
};

/// The whole snapshot at `path` if the calling user can read it, and otherwise the partial ones that the user can.
/// Returns none if one of them is missing or damaged.
std::vector<std::unique_ptr<SnapshotReader>> open_readable_snapshots(FileSystem& file_system, const Path& path);

}  // namespace treecast
