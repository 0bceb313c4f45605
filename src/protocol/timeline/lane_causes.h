#pragma once

#include "protocol/pull/cursor.h"

namespace treecast {

/// Finds why the requests of one of a member's cursors are not yet served.
struct LaneCauses {
  const TransferContext& context;
  const Cursor& cursor;
  const MissingBytes& missing;
  bool is_budget_limited = false;  ///< The requests to other sites mostly wait for a grant.

  /// Returns what the first missing byte of `stripe` waits for. A member that waits at a parent inherits the causes
  /// that it shares with it, so all members of a site name the link that only its importers use.
  TimeCause find_lane_cause(StripeIndex stripe, TimePoint now) const;
  /// Returns the most frequent cause among the lanes that hold up the prefix, or nullopt if the cursor lacks nothing
  /// that the sender has sent.
  std::optional<TimeCause> find_main_cause(TimePoint now) const;
};

}  // namespace treecast
