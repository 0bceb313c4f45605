#pragma once

// The consequences of a site's `gateways`: the only members that may talk across its boundary.

#include <functional>

#include "topology/plan.h"

namespace treecast {

/// `node` may be kSenderIndex, which is no gateway. Gateways that --only omits do not count.
bool may_leave_site(const Topology& topology, MemberIndex node);
/// True unless the packets between the two nodes must be forwarded by a gateway of this roster.
bool may_talk_directly(const Topology& topology, MemberIndex first, MemberIndex second);

/// True for the few members that may turn to a parent behind a gateway: the gateways, and their children in `stripe`.
/// If all did so, a stall of their site would flood the gateways.
bool may_use_forwarded_parent(const Topology& topology, StripeIndex stripe, MemberIndex member);

/// Names the gateways between a node in `own_site` and the silent `member`, if all those of one site are silent too.
std::optional<std::string> describe_gateway_outage(const Roster& roster, uint32_t own_site, MemberIndex member,
                                                   const std::function<bool(MemberIndex)>& is_silent);

}  // namespace treecast
