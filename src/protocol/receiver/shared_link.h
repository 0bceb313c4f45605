#pragma once

#include "protocol/receiver/uplink.h"

namespace treecast {

/// True if the parent of `uplink` is in the member's rack, holds a backlog, and has a lossy or queued path.
bool has_congested_rack_path(const TransferContext& context, const Uplink& uplink);

/// True if a link that a slow member shares with others may be its limit: a member of its rack answers, or else one of
/// its site, and no parent in that scope holds a backlog and either has a congested path or is past `lead_end`.
/// A member that has failed or is far behind has a limit of its own, so its answers do not count.
/// With a single stripe, it is true unless a recent search has shown the member's own limit.
///
/// In a small rack or site, one member can bring in most stripes, so their count does not locate the limit.
bool may_await_shared_link(const TransferContext& context, const std::vector<Uplink>& uplinks, Offset lead_end,
                           TimePoint now);

}  // namespace treecast
