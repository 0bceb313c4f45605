#pragma once

#include "protocol/head/child_binding.h"
#include "protocol/sender/sender_status.h"

namespace treecast {

/// What one of the sender's children can receive. These roots are a sample of the members whose feedback has no delay.
struct RootLimit {
  MemberIndex member = 0;
  Offset flow_limit = kMaxOffset;
  Rate path_limit = kUnlimitedRate;
};

/// Returns one entry for each member that requests live data, from its latest request. An ejected one is unlimited,
/// because it still serves its subtree although its own window may never advance. If all children are complete or fetch
/// from members that are ahead of the sender, one of them is listed as unlimited: members request only what was sent.
std::vector<RootLimit> list_root_limits(const std::vector<ChildBinding>& bindings,
                                        const std::vector<MemberRecord>& members, TimePoint now);

/// True if most live bindings report a policer on the group.
bool is_group_policed(const std::vector<ChildBinding>& bindings, TimePoint now);

}  // namespace treecast
