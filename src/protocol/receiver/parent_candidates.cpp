#include "protocol/receiver/parent_candidates.h"

#include "protocol/head/announcer.h"
#include "topology/site_boundary.h"

namespace treecast {

std::vector<ParentCandidate> list_parent_candidates(const TransferContext& context) {
  const Topology& topology = *context.topology;
  const Plan& plan = topology.plan;
  std::vector<ParentCandidate> candidates;
  const auto add_candidate = [&](MemberIndex node) {
    if (node == context.self || std::ranges::count(candidates, node, &ParentCandidate::node) > 0) return;
    candidates.push_back(
        {.node = node,
         .distance = compute_distance(context, node),
         .is_out_of_order = node != kSenderIndex && !plan.precedes(kReportStripe, node, context.self)});
  };
  add_candidate(plan.get_parent(kReportStripe, context.self));
  for (const MemberIndex backup : plan.get_backup_parents(kReportStripe, context.self)) {
    if (may_talk_directly(topology, context.self, backup) ||
        may_use_forwarded_parent(topology, kReportStripe, context.self)) {
      add_candidate(backup);
    } else {
      const MemberIndex enclosed_node = may_leave_site(topology, context.self) ? backup : context.self;
      std::ranges::for_each(topology.roster.get_gateways(context.get_site(enclosed_node)), add_candidate);
    }
  }
  for (const MemberIndex neighbour : find_neighbours(topology, context.self)) add_candidate(neighbour);
  std::ranges::stable_sort(candidates.begin() + 1, candidates.end(), {}, [](const ParentCandidate& candidate) {
    return std::tuple(candidate.is_out_of_order, candidate.node == kSenderIndex, candidate.distance);
  });
  return candidates;
}

}  // namespace treecast
