#pragma once

// The files of a TreeSnapshot. Users who cannot list every directory read partial snapshots beside it.

#include "storage/fs/file_system.h"
#include "storage/log/manifest.h"

namespace treecast {

struct StoredSnapshot {
  Manifest manifest;                        ///< With the published permissions and this host's group ids.
  std::vector<uint64_t> change_times_ns;    ///< One per entry; zero if none is recorded.
  bool is_partial = false;                  ///< Omits all children of some directories.
  bool has_root_mode = true;                ///< False in the partial snapshots of release 0.1.0.
  std::vector<uint32_t> partial_group_ids;  ///< See SnapshotRecord.
};

/// Durably stores the snapshot at `path` and the partial ones beside it, unless they are up to date.
void save_snapshot(FileSystem& file_system, const Path& path, const Manifest& manifest,
                   const std::vector<uint64_t>& change_times_ns);
/// Returns nullopt if the file is missing or damaged.
std::optional<StoredSnapshot> load_snapshot(FileSystem& file_system, const Path& path);
/// True if the snapshot at `path` and all partial ones that its manifest requires are intact.
bool has_partial_snapshots(FileSystem& file_system, const Path& path);
/// The whole snapshot if the calling user can read it, and otherwise the partial ones that the user can. Returns none
/// if one of them is missing or damaged.
std::vector<StoredSnapshot> load_readable_snapshots(FileSystem& file_system, const Path& path);

}  // namespace treecast
