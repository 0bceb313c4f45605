#pragma once

#include <limits>

#include "wire/message.h"

namespace treecast {

/// What a child needs from a parent in one stripe.
struct ParentRequirement {
  std::optional<Offset> needed_offset;  ///< nullopt if the child only reports.
  uint64_t lag_allowance = 0;           ///< A parent this far behind the child is still in step with it.
  /// The relayed bindings that the plan gives a head. Unlimited if the child adds none.
  uint32_t planned_relay_count = std::numeric_limits<uint32_t>::max();
  bool is_relay = false;                  ///< The child gets nothing of this stripe from the group.
  bool tolerates_slow_parent = false;     ///< The child is slow too, so a faster parent would gain it nothing.
  bool tolerates_lagging_parent = false;  ///< The child is not following the group closely either.
  bool is_path_congested = false;         ///< The path from this parent, and no other, holds the child back.
  bool is_stalled = false;                ///< needed_offset was sent long ago and has not arrived.
  bool is_dormant = false;

  bool is_held_by(const HeadState& head) const { return needed_offset && head.available.contains(*needed_offset); }
  /// True if `head` holds the needed bytes or is fetching them.
  bool is_supplied_by(const HeadState& head) const {
    return !needed_offset || Range{head.available.begin, head.window_end}.contains(*needed_offset);
  }
  /// A head that is later in the stripe's order may be a descendant, unless it has its own path to the sender.
  bool is_independent(const HeadState& head) const { return head.is_attached || is_held_by(head); }
  /// A lagging head cannot repair the group's latest data, so its children would have to leave the group too.
  bool is_too_slow(const HeadState& head) const {
    return (head.is_slow && !tolerates_slow_parent) || (head.is_lagging && !tolerates_lagging_parent);
  }
  bool is_overloaded(const HeadState& head) const { return head.relay_count > planned_relay_count; }
};

}  // namespace treecast
