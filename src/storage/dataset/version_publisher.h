#pragma once

#include "storage/dataset/catalog.h"
#include "storage/dataset/dataset_layout.h"

namespace treecast {

/// A log has frames but no staging directory only after its installation.
bool was_log_installed(FileSystem& file_system, const Path& log_directory);

/// The steps that turn one transfer's staging directory into the current version. After a crash between any two
/// file operations, the job gate is either closed or open on the complete version, and the steps can be repeated.
/// Functions throw Error.
class VersionPublisher {
 public:
  /// A standby opens the version's gate, but neither switches `current` nor requests the on-complete hook.
  VersionPublisher(FileSystem& file_system, const Path& data_directory, const TransferIdentity& transfer,
                   bool is_standby = false);

  Path get_version_directory() const { return layout_.get_version_directory(transfer_.version); }
  Path get_staging_directory() const { return DatasetLayout::get_staging_directory(log_directory_); }
  /// True if the version directory, rather than the staging directory, holds this transfer's content. Another
  /// transfer may have published the same content since.
  bool is_installed() const;
  /// Makes is_installed() false until a staged copy has replaced the present version directory.
  void request_rebuild() const;
  bool is_rebuild_requested() const;
  /// True if `current` names this transfer's version, even a damaged one.
  bool is_current() const;
  /// The label's record, which may be another transfer's.
  std::optional<VersionRecord> load_version_record() const;

  /// Closes the job gate, unless it is closed. Returns the damage mark's size.
  uint64_t mark_damaged() const;
  /// Returns nullopt if the version has no damage mark. Each report of damage increases the size.
  std::optional<uint64_t> get_damage_mark_size() const;

  /// Step 1, for staged content.
  void prepare_installation(const VersionRecord& record) const;
  /// Step 2, for staged content: one rename, which takes no noticeable time.
  void install_directory() const;
  /// Step 3: makes the version current and durable. Removes the damage mark if it still has `repaired_mark_size`.
  void activate_version(const VersionRecord& record, std::optional<uint64_t> repaired_mark_size) const;

 private:
  /// Sets the record's sequence number, and requests the on-complete hook.
  void save_version_record(VersionRecord record) const;
  Bytes encode_directory_inode() const;
  uint64_t find_next_sequence_number() const;
  /// Undoes the interrupted publications of other versions, whose gates and hooks this one would otherwise release.
  void undo_interrupted_publications() const;
  void create_version_link(const Path& link) const;

  FileSystem& file_system_;
  Path data_directory_;
  Catalog catalog_;
  DatasetLayout layout_;
  TransferIdentity transfer_;
  Path log_directory_;
  bool is_standby_;
};

}  // namespace treecast
