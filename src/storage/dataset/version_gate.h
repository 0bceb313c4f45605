#pragma once

// The job gate's test of a usable version's files, which jobs, hooks and inventories share. Functions throw Error.

#include "storage/dataset/catalog.h"

namespace treecast {

struct GateCheck {
  std::optional<Path> changed_path;  ///< See TreeSnapshot::find_changed_path().
  bool needs_rehash = false;         ///< Not hashed since the host started, or since a crash during linking.

  bool is_open() const { return !changed_path && !needs_rehash; }
};

/// `version` is a result of Catalog::find_usable_version(). Reads no content.
GateCheck check_gate(FileSystem& file_system, const Path& data_directory, const PublishedVersion& version);

}  // namespace treecast
