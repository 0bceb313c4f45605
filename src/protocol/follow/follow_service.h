#pragma once

#include "protocol/connection/connection.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// No transfer has the channel id 0. `identity` is null for a listener.
inline Service get_follow_service(std::vector<ClusterKey> secrets, std::shared_ptr<const Identity> identity = nullptr) {
  return {.max_packet_size = kMaxPacketSize, .identity = std::move(identity), .follower_secrets = std::move(secrets)};
}

/// Returns the context of a log on a follower's connection. Both ends are member 0 of a roster of one, so that the pull
/// engine's parts need neither the fleet's roster nor an index in it.
inline TransferContext create_follow_context(Environment& environment, const Signed<Announcement>& announcement) {
  static const std::shared_ptr<const Topology> topology =
      build_topology(build_roster({{.name = "follower", .address = Address::from_ipv4(0x7f000001, 1)}}), {});
  return {environment, announcement, 0, topology};
}

}  // namespace treecast
