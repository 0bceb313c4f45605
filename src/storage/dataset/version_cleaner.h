#pragma once

#include <set>
#include "storage/dataset/catalog.h"
#include "storage/dataset/chunk_index.h"
#include "storage/dataset/dataset_layout.h"
#include "wire/desired_state.h"

namespace treecast {

/// Moves a dataset's old versions and abandoned transfers atomically into the trash directory, for the TrashCollector.
/// Clean-up never fails a transfer: what cannot be removed now is tried again next time.
class VersionCleaner {
 public:
  /// `transfer` is the current transfer, whose log is always kept.
  VersionCleaner(FileSystem& file_system, const Path& data_directory, const TransferIdentity& transfer);

  /// Retires all but `kept_count` versions, unless a job holds them. The current version, the fleet-wide one and
  /// the newest without a known verdict, which may be the fleet-wide one, are kept even beyond `kept_count`. The newest
  /// others follow. A canary (`is_partial`) raises `kept_count` to 2.
  void retire_versions(uint32_t kept_count, bool is_partial = false);
  /// The same between publications, for the versions that jobs have held or a verdict has replaced. Never retires the
  /// version that `current` names, one that is or may be the fleet's, or one of `running_labels`.
  void retire_surplus_versions(uint32_t kept_count, const std::set<std::string>& running_labels);
  /// Retires a `current` that a copy of the data directory has turned into a directory, unless it is held. Throws
  /// Error.
  void retire_current_directory();
  /// Retires the current transfer's staged files. Returns false if a process holds them. Throws Error.
  bool retire_staging_directory();
  /// Does nothing if a job holds the version. Throws Error.
  void retire_version(const std::string& label);
  /// Retires the logs that belong to no version, except the `kept_count` abandoned transfers with the most frames.
  /// A canary (`is_partial`) also keeps the log of the fleet-wide version, which a standby may be fetching.
  /// A transfer that the record names keeps its log after another has published the version again.
  void retire_logs(size_t kept_count, bool is_partial = false);
  /// The newest versions and the abandoned transfers, without the current transfer. Throws Error.
  std::vector<BaseVersion> list_bases() const;

 private:
  void retire_version_and_log(const std::string& label);
  /// Throws Error if the record is damaged, so that nothing is retired until it is restored.
  DesiredState load_state() const;
  /// The newest first. The result has only a label and a sequence number for a version without an intact record.
  std::vector<VersionRecord> list_stored_versions() const;
  /// The labels beyond `kept_count`, which includes `current_label`.
  std::vector<std::string> list_surplus_labels(const std::optional<std::string>& current_label,
                                               uint32_t kept_count) const;
  /// The log directories that belong neither to a version nor to the current transfer, the largest unfinished one
  /// first.
  std::vector<Path> list_abandoned_logs() const;
  /// Moves `path` to the trash, unless a job holds `lock_path`. Returns true if it did.
  bool retire_unless_held(const Path& path, const Path& lock_path);

  FileSystem& file_system_;
  Path data_directory_;
  Catalog catalog_;
  DatasetLayout layout_;
  TransferIdentity transfer_;
};

}  // namespace treecast
