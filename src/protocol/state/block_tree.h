#pragma once

// The tree of a majority read. A block is a range of member indexes, and has up to eight parts, which are blocks too.
// The tree depends only on the roster's size. A roster is sorted by site and rack, so few edges leave either.

#include <vector>

#include "base/range_set.h"
#include "topology/roster.h"

namespace treecast {

/// Returns the blocks within `root` that contain `member`, from the member itself up to `root`, which contains it.
std::vector<Range> list_enclosing_blocks(Range root, MemberIndex member);
/// Returns the other parts of those blocks. Together with `member`, they partition `root`.
std::vector<Range> list_branch_blocks(Range root, MemberIndex member);
/// Returns element `index` of a cyclic order of `block`. It starts with the first member, and consecutive elements
/// are far apart, so that a search leaves a failed rack at once.
MemberIndex select_block_member(Range block, uint64_t index);

}  // namespace treecast
