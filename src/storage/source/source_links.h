#pragma once

// Symbolic links in a dataset's source. Every function blocks and throws Error.

#include <map>

#include "storage/fs/file_system.h"
#include "storage/log/manifest.h"

namespace treecast {

struct LinkReferent {
  Path path;
  FileStatus status;
};

/// Like `realpath --canonicalize-missing`. Returns nullopt for a cycle or an inaccessible component.
std::optional<Path> canonicalize_path(FileSystem& file_system, const Path& path);

/// Follows `path` until its last component is not a link. Returns nullopt for a missing entry or a cycle.
std::optional<LinkReferent> find_link_referent(FileSystem& file_system, Path path);

/// Gives a relative target within the dataset to each link that reaches an entry below `root` through a path outside
/// it. Returns the replaced targets by entry index. Throws UsageError, naming all of them, if links end outside `root`.
std::map<size_t, std::string> relocate_links(FileSystem& file_system, const Path& root, Manifest& manifest);

}  // namespace treecast
