#include "protocol/receiver/parent_candidates.h"

#include "protocol/head/announcer.h"

namespace treecast {

std::vector<ParentCandidate> list_parent_candidates(const TransferContext& context) {
  const Plan& plan = context.topology->plan;
  std::vector<ParentCandidate> candidates;
  const auto add_candidate = [&](MemberIndex node) {
    if (std::ranges::count(candidates, node, &ParentCandidate::node) > 0) return;
    candidates.push_back(
        {.node = node,
         .distance = compute_distance(context, node),
         .is_out_of_order = node != kSenderIndex && !plan.precedes(kReportStripe, node, context.self)});
  };
  add_candidate(plan.get_parent(kReportStripe, context.self));
  for (const MemberIndex backup : plan.get_backup_parents(kReportStripe, context.self)) add_candidate(backup);
  for (const MemberIndex neighbour : find_neighbours(*context.topology, context.self)) add_candidate(neighbour);
  std::ranges::stable_sort(candidates.begin() + 1, candidates.end(), {}, [](const ParentCandidate& candidate) {
    return std::tuple(candidate.is_out_of_order, candidate.node == kSenderIndex, candidate.distance);
  });
  return candidates;
}

}  // namespace treecast
