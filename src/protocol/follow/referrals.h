#pragma once

// The addresses that a member gives to a follower.

#include <optional>
#include <span>
#include <vector>

#include "topology/roster.h"

namespace treecast {

/// Returns a few members at doubling distances from `self` in the roster, the nearest first, and the first archives.
std::vector<Address> list_replacement_members(const Roster& roster, std::optional<MemberIndex> self);

/// Returns the followers that should supply the one at `address`, the best first. `earlier` has those that came before
/// it, in order, so no cycle forms. The followers of the narrowest shared address prefix form a binary tree, because
/// they are the most likely to reach each other.
std::vector<Address> list_supplying_peers(std::span<const Address> earlier, const Address& address);

}  // namespace treecast
