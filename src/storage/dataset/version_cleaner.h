#pragma once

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

  /// Retires all but `kept_count` versions, unless a job holds them. The current version is kept first, then the
  /// fleet-wide one, then the newest others. The newest version without a known verdict may be the fleet-wide one, and
  /// is kept even beyond a `kept_count` of 2. A canary (`is_partial`) raises `kept_count` to 2.
  void retire_versions(uint32_t kept_count, bool is_partial = false);
  /// Does nothing if a job holds the version. Throws Error.
  void retire_version(const std::string& label);
  /// Retires the logs that belong to no version, except the `kept_count` abandoned transfers with the most frames.
  /// A canary (`is_partial`) also keeps the log of the fleet-wide version, which a standby may be fetching.
  /// A transfer that the record names keeps its log after another has published the version again.
  void retire_logs(size_t kept_count, bool is_partial = false);
  /// The newest versions and the abandoned transfers, without the current transfer. Throws Error.
  std::vector<BaseVersion> list_bases() const;

 private:
  DesiredState load_state() const;
  /// The log directories that belong neither to a version nor to the current transfer, the largest first.
  std::vector<Path> list_abandoned_logs() const;
  /// Moves `path` to the trash, unless a job holds `lock_path`.
  void retire_unless_held(const Path& path, const Path& lock_path);

  FileSystem& file_system_;
  Path data_directory_;
  Catalog catalog_;
  DatasetLayout layout_;
  TransferIdentity transfer_;
};

}  // namespace treecast
