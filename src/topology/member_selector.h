#pragma once

#include "base/range_set.h"
#include "topology/plan.h"

namespace treecast {

/// Returns the members that match any of `selectors`: "site=GLOB", "rack=SITE/GLOB" or "name=GLOB". Throws UsageError
/// for a selector that is malformed or matches no member.
RangeSet select_members(const Roster& roster, const std::vector<std::string>& selectors);

/// Plans trees over `members` alone, which is not empty. Their roots are in the sender's site if it has such a member.
std::shared_ptr<const Topology> restrict_topology(const Topology& topology, const RangeSet& members);

}  // namespace treecast
