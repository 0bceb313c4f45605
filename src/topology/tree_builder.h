#pragma once

#include "topology/plan.h"

namespace treecast {

/// Returns one tree per stripe. Requires valid parameters.
std::vector<StripeTree> build_stripe_trees(const ScopeTree& scopes, const PlanParameters& parameters,
                                           const std::vector<std::optional<uint32_t>>& upstream_sites);

}  // namespace treecast
