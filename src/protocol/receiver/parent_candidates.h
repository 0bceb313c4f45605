#pragma once

#include "protocol/distance.h"

namespace treecast {

/// A longer round trip is a queue. Also bounds the allowance of reports, which must fail over before an ejection.
constexpr Duration kMaxQueuelessRoundTripTime = 800ms;

/// How well a node would serve a child, best first.
enum class Fitness : uint8_t {
  kGood,
  kPoor,     ///< It can serve the child now, but slowly or not for long.
  kWaiting,  ///< It cannot serve the child yet, and is slow, far behind or cut off.
  kUnusable,
};

/// What a child needs from the parent of one binding.
struct ParentRequirement {
  std::optional<Offset> needed_offset;          ///< nullopt for the binding that carries reports.
  Offset leading_end = 0;                       ///< See HeadState.
  uint64_t margin = 0;                          ///< Positions that differ by less than this count as level.
  Offset literal_end = 0;                       ///< See Request.
  const ReuseMap* reuse_map = &kEmptyReuseMap;  ///< Measures the margin.
  Duration stall_time{};                        ///< How long needed_offset has been sent and has not arrived.
  Offset overdue_end = 0;     ///< Another stripe reached this offset seconds ago, and the parent has not. Otherwise 0.
  Rate goodput;               ///< Of the present binding.
  bool is_relay = false;      ///< The child takes the whole stripe from its parent, at the sender's rate.
  bool is_satisfied = false;  ///< The group has delivered all of the stripe so far, so any parent suffices.
  bool is_behind = false;     ///< needed_offset is more than a margin behind the sender.
  bool is_slow = false;       ///< The child is its own limit, so a faster parent would gain it nothing.
  bool is_path_slow = false;  ///< The present parent holds much that the child lacks, unlike its other parents.
  bool is_striped = false;    ///< There are other stripes to compare with.
  bool is_dormant = false;
  bool is_partitioned = false;     ///< The child's own HeadState::is_partitioned.
  bool is_stripe_overdue = false;  ///< Another stripe has reached overdue_end without a gap.

  /// `is_out_of_order`: the node follows the child in the stripe's order, and so may be its descendant.
  Fitness assess_head(const HeadState& head, Distance distance, bool is_out_of_order, bool is_parent) const;
  bool is_slow_unstriped() const { return is_slow && !is_striped; }
  /// True if `head` holds enough that the child lacks to be worth a move.
  bool is_far_ahead(const HeadState& head) const {
    return needed_offset && reuse_map->count_transmitted({*needed_offset, head.available.end}) > margin / 2;
  }
  bool is_held_by(const HeadState& head) const { return needed_offset && head.available.contains(*needed_offset); }
};

/// A node that a member may bind to in one stripe.
struct ParentCandidate {
  MemberIndex node = 0;
  Distance distance = Distance::kRemote;
  bool is_out_of_order = false;

  Duration reply_delay{};    ///< Of its latest answer to a search, even if the search had ended by then.
  Offset available_end = 0;  ///< Of the latest state that SiteBypass has seen.

  // The latest search.
  std::optional<TimePoint> first_probe_time;
  std::optional<HeadState> reply;
  Fitness fitness = Fitness::kUnusable;

  /// After the member has left it for a fault, the node is at best poor for a time that doubles with each fault.
  TimePoint hold_down_end = kInfinitePast;
  bool was_faulty = false;  ///< The hold-down is for more than being slow or behind.
  uint32_t fault_count = 0;

  bool is_site_predecessor() const { return distance <= Distance::kSite && !is_out_of_order; }
};

/// Returns the planned parent, then the nodes that precede context.self by ascending distance, then the sender, then
/// the out-of-order neighbours by ascending distance.
std::vector<ParentCandidate> list_parent_candidates(const TransferContext& context, StripeIndex stripe);

}  // namespace treecast
