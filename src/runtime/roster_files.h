#pragma once

#include <filesystem>

#include "topology/sites_file.h"

namespace treecast {

/// Reads --roster, and --sites unless `sites_file` is empty. Blocks on name lookups, and throws UsageError.
SitesFile read_roster_files(const std::filesystem::path& roster_file, const std::filesystem::path& sites_file);

}  // namespace treecast
