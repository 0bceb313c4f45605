#pragma once

#include "protocol/receiver/parent_monitor.h"

namespace treecast {

/// The smallest scope that holds both a member and another node. The sender counts as remote.
enum class Distance : uint8_t { kHost, kRack, kSite, kRemote };

Distance compute_distance(const TransferContext& context, MemberIndex node);

/// A node that a member may bind to in one stripe, and its latest answer to a probe.
struct ParentCandidate {
  MemberIndex node = 0;
  Distance distance = Distance::kRemote;
  bool is_out_of_order = false;  ///< It follows the member in the stripe's order, and so may be a descendant.
  bool is_accepting = false;
  HeadState state;
  TimePoint reply_time = kInfinitePast;
  TimePoint slowness_time = kInfinitePast;  ///< When the member last left it because of its speed.
  ConditionTimer health;

  /// True if, by its latest answer, binding to it would end `problem`.
  bool solves_problem(ParentProblem problem, const ParentRequirement& requirement) const;
};

/// Returns the planned parent, then the nodes that precede context.self by ascending distance, then the sender, then
/// the out-of-order neighbours. Requires context.topology.
std::vector<ParentCandidate> list_parent_candidates(const TransferContext& context, StripeIndex stripe);

}  // namespace treecast
