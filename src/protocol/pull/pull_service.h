#pragma once

#include "protocol/transfer_context.h"

namespace treecast {

/// A node that is in use gets a HoldingsQuery at least this often.
constexpr Duration kRefreshInterval = 1500ms;

/// Member indexes hold within one generation and roster, so each has its own connections.
inline Service get_pull_service(const TransferContext& context) {
  const Announcement& announcement = context.get_announcement();
  return {announcement.get_channel(),
          announcement.generation ^ context.roster_tag,
          announcement.max_packet_size,
          context.layout.get_stripe_count(),
          context.self,
          context.topology->roster.find_public_key(context.self) ? context.environment.identity : nullptr,
          context.topology};
}

}  // namespace treecast
