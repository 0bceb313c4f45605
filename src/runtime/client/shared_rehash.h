#pragma once

#include "storage/dataset/catalog.h"

namespace treecast {

/// Returns true if `version` passes a re-hash. The processes of one user share that re-hash and its result, which lasts
/// until the host restarts or the version's metadata changes. No user relies on another's. Throws Error.
bool run_shared_rehash(const Path& data_directory, const PublishedVersion& version);

}  // namespace treecast
