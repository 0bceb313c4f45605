#pragma once

#include <filesystem>

#include "net/route.h"
#include "topology/sites_file.h"

namespace treecast {

/// Reads --roster, and --sites unless `sites_file` is empty. Blocks on name lookups, and throws UsageError.
SitesFile read_roster_files(const std::filesystem::path& roster_file, const std::filesystem::path& sites_file);

/// Prefers a route that leaves the machine, because every member must be able to reach its source address.
std::optional<Route> find_roster_route(const Roster& roster);
/// Returns the index of --site, or infers it if `site_name` is empty. Throws UsageError.
uint32_t resolve_own_site(const std::string& site_name, const Roster& roster, const Address& own_address);

}  // namespace treecast
