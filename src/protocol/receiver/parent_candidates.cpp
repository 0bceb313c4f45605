#include "protocol/receiver/parent_candidates.h"

#include "protocol/head/announcer.h"

namespace treecast {

Fitness ParentRequirement::assess_head(const HeadState& head, Distance distance, bool is_out_of_order,
                                       bool is_parent) const {
  using enum Fitness;
  // A predecessor cannot be waiting for the child, so it will find a source. Another node must have one already.
  if (!needed_offset)
    return head.is_attached ? (is_out_of_order ? kPoor : kGood) : (is_out_of_order ? kUnusable : kWaiting);
  const bool is_held = is_held_by(head);
  if (head.is_partitioned && !is_out_of_order && *needed_offset >= head.available.begin) return kPoor;
  // The descendants of a partitioned child are partitioned too, so this parent is none of them.
  if (is_parent && is_partitioned && !head.is_partitioned) is_out_of_order = false;
  if (is_parent && is_satisfied && !is_out_of_order) return kGood;
  if (*needed_offset < head.available.begin || (is_out_of_order && !is_held)) return kUnusable;
  if (head.available.end < overdue_end) return is_held ? kPoor : kWaiting;
  // A node must be clearly better to become the parent than to stay it.
  const bool is_ahead =
      reuse_map->count_transmitted({*needed_offset, head.available.end}) > margin / (is_parent ? 4 : 2);
  const uint64_t tolerance = is_parent ? margin : margin / 2;
  const bool is_far_behind = reuse_map->count_transmitted({head.available.end, *needed_offset}) > tolerance ||
                             reuse_map->count_transmitted({head.leading_end, leading_end}) > tolerance;
  // Members of one host are slow together, and each would bring its own copy across the host's link.
  const bool is_limiting = head.is_slow && !is_slow && (distance != Distance::kHost || !is_striped);
  if (is_ahead || (is_held && is_slow)) return kGood;
  if (!is_limiting && !is_far_behind && (!is_out_of_order || (is_parent && is_behind))) return kGood;
  return is_held ? kPoor : kWaiting;
}

std::vector<ParentCandidate> list_parent_candidates(const TransferContext& context, StripeIndex stripe) {
  const Plan& plan = context.topology->plan;
  std::vector<ParentCandidate> candidates;
  const auto add_candidate = [&](MemberIndex node) {
    if (std::ranges::count(candidates, node, &ParentCandidate::node) > 0) return;
    candidates.push_back({.node = node,
                          .distance = compute_distance(context, node),
                          .is_out_of_order = node != kSenderIndex && !plan.precedes(stripe, node, context.self)});
  };
  add_candidate(plan.get_parent(stripe, context.self));
  for (const MemberIndex backup : plan.get_backup_parents(stripe, context.self)) add_candidate(backup);
  for (const MemberIndex neighbour : find_neighbours(*context.topology, context.self)) add_candidate(neighbour);
  std::ranges::stable_sort(candidates.begin() + 1, candidates.end(), {}, [](const ParentCandidate& candidate) {
    return std::tuple(candidate.is_out_of_order, candidate.node == kSenderIndex, candidate.distance);
  });
  return candidates;
}

}  // namespace treecast
