#pragma once

#include "protocol/transfer_context.h"

namespace treecast {

/// The smallest scope that holds two nodes. The sender counts as the farthest.
enum class Distance : uint8_t {
  kHost,
  kRack,
  kSite,
  kRemote,
  kBypass,  ///< Only from compute_supply_distance().
  kSender
};

inline Distance compute_distance(const Roster& roster, MemberIndex first, MemberIndex second) {
  if (first == kSenderIndex || second == kSenderIndex) return Distance::kSender;
  const Member& one = roster.members[first];
  const Member& other = roster.members[second];
  return static_cast<Distance>(int{one.host != other.host} + int{one.rack != other.rack} + int{one.site != other.site});
}

inline Distance compute_distance(const TransferContext& context, MemberIndex node) {
  return compute_distance(context.topology->roster, context.self, node);
}

/// As compute_distance(), but if this member's site has an upstream site, the other remote sites are farther.
inline Distance compute_supply_distance(const TransferContext& context, MemberIndex node) {
  const Distance distance = compute_distance(context, node);
  if (distance != Distance::kRemote) return distance;
  const std::optional<uint32_t> upstream = context.topology->roster.find_upstream_site(context.get_site(context.self));
  return upstream && *upstream != context.get_site(node) ? Distance::kBypass : distance;
}

}  // namespace treecast
