#pragma once

#include "topology/plan.h"

namespace treecast {

/// Returns one tree per stripe. Requires valid parameters.
std::vector<StripeTree> build_stripe_trees(const ScopeTree& scopes, const PlanParameters& parameters);

}  // namespace treecast
