#pragma once

#include "base/rate.h"
#include "topology/roster.h"

namespace treecast {

/// The contents of --sites.
struct SitesFile {
  Roster roster;                                   ///< With the file's gateways and upstream sites.
  std::vector<std::optional<Rate>> ingress_rates;  ///< By site.
};

/// `roster` has no gateways or upstream sites yet. Throws UsageError, which names the line.
SitesFile parse_sites_file(std::string_view text, Roster roster);

/// Returns Announcement::ingress_rates for `subset`, a part of the roster `whole`, whose sites have `rates`.
std::vector<uint64_t> list_ingress_rates(const std::vector<std::optional<Rate>>& rates, const Roster& whole,
                                         const Roster& subset);

}  // namespace treecast
