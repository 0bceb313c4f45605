#include "topology/site_boundary.h"

#include <fmt/format.h>

#include <algorithm>

namespace treecast {
namespace {

uint32_t get_site(const Topology& topology, MemberIndex node) {
  return node == kSenderIndex ? topology.parameters.sender_site : topology.roster.members[node].site;
}

}  // namespace

bool may_leave_site(const Topology& topology, MemberIndex node) {
  const std::span<const MemberIndex> gateways = topology.roster.get_gateways(get_site(topology, node));
  return gateways.empty() || std::ranges::binary_search(gateways, node);
}

bool may_talk_directly(const Topology& topology, MemberIndex first, MemberIndex second) {
  return get_site(topology, first) == get_site(topology, second) ||
         (may_leave_site(topology, first) && may_leave_site(topology, second));
}

bool may_use_forwarded_parent(const Topology& topology, StripeIndex stripe, MemberIndex member) {
  const auto is_gateway = [&](MemberIndex node) { return std::ranges::binary_search(topology.roster.gateways, node); };
  return is_gateway(member) || is_gateway(topology.plan.get_parent(stripe, member));
}

std::optional<std::string> describe_gateway_outage(const Roster& roster, uint32_t own_site, MemberIndex member,
                                                   const std::function<bool(MemberIndex)>& is_silent) {
  for (const uint32_t site : {own_site, roster.members[member].site}) {
    const std::span<const MemberIndex> gateways = roster.get_gateways(site);
    if (gateways.empty() || !std::ranges::all_of(gateways, is_silent)) continue;
    // This node reaches its own site, and any gateway, without that site's gateways.
    if (roster.members[member].site == own_site || std::ranges::binary_search(gateways, member)) continue;
    std::vector<std::string_view> names;
    for (const MemberIndex gateway : gateways) names.push_back(roster.members[gateway].name);
    return fmt::format("no gateway of site {} answers: {}", roster.site_names[site], fmt::join(names, ", "));
  }
  return std::nullopt;
}

}  // namespace treecast
