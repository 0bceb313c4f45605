#pragma once

#include "topology/scope_tree.h"

namespace treecast {

/// Implements Plan::get_backup_parents for one stripe.
std::vector<MemberIndex> select_backup_parents(const ScopeTree& scopes, const StripeTree& tree, MemberIndex member);

}  // namespace treecast
