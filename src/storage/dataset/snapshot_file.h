#pragma once

// The files of a TreeSnapshot. Users who cannot list every directory read partial snapshots beside it.

#include "storage/fs/file_system.h"
#include "storage/log/manifest.h"

namespace treecast {

struct StoredSnapshot {
  Manifest manifest;                      ///< With the published permissions and this host's group ids.
  std::vector<uint64_t> change_times_ns;  ///< One per entry; zero if none is recorded.
};

/// Durably stores the snapshot at `path` and the partial ones beside it, unless they are up to date.
void save_snapshot(FileSystem& file_system, const Path& path, const Manifest& manifest,
                   const std::vector<uint64_t>& change_times_ns);
/// Returns nullopt if the file is missing or damaged.
std::optional<StoredSnapshot> load_snapshot(FileSystem& file_system, const Path& path);
/// True if the snapshot at `path` and all partial ones that its manifest requires are intact.
bool has_partial_snapshots(FileSystem& file_system, const Path& path);

/// The partial snapshots that exist beside `path`.
std::vector<Path> list_partial_snapshot_paths(FileSystem& file_system, const Path& path);
Path get_public_snapshot_path(const Path& path);
Path get_group_snapshot_path(const Path& path, uint32_t group_id);

}  // namespace treecast
