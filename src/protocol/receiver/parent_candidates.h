#pragma once

#include "protocol/distance.h"

namespace treecast {

/// How well a node would pass on a child's reports, best first.
enum class Fitness : uint8_t {
  kGood,
  kPoor,     ///< It has a path to the sender, but may be a descendant, or has lately failed.
  kWaiting,  ///< It has no path to the sender yet.
  kUnusable,
};

/// `is_out_of_order`: the node follows the child in the report tree's order, and so may be its descendant. A
/// predecessor cannot be waiting for the child, so it will find a path. Another node must have one already.
constexpr Fitness assess_head(const HeadState& head, bool is_out_of_order) {
  using enum Fitness;
  return head.is_attached ? (is_out_of_order ? kPoor : kGood) : (is_out_of_order ? kUnusable : kWaiting);
}

/// A node that a member may send its reports to.
struct ParentCandidate {
  MemberIndex node = 0;
  Distance distance = Distance::kRemote;
  bool is_out_of_order = false;
  Duration reply_delay{};  ///< Of its latest answer to a search, even if the search had ended by then.

  // The latest search.
  std::optional<TimePoint> first_probe_time;
  std::optional<HeadState> reply;
  Fitness fitness = Fitness::kUnusable;

  /// After the member has left it for a fault, the node is at best poor for a time that doubles with each fault.
  TimePoint hold_down_end = kInfinitePast;
  uint32_t fault_count = 0;
};

/// Returns the planned parent, then the nodes that precede context.self by ascending distance, then the sender, then
/// the out-of-order neighbours by ascending distance.
std::vector<ParentCandidate> list_parent_candidates(const TransferContext& context);

}  // namespace treecast
