#include "protocol/receiver/parent_candidates.h"

#include "protocol/head/announcer.h"

namespace treecast {

Distance compute_distance(const TransferContext& context, MemberIndex node) {
  if (node == kSenderIndex) return Distance::kRemote;
  const Member& self = context.topology->roster.members[context.self];
  const Member& other = context.topology->roster.members[node];
  return static_cast<Distance>(int{self.host != other.host} + int{self.rack != other.rack} +
                               int{self.site != other.site});
}

bool ParentCandidate::solves_problem(ParentProblem problem, const ParentRequirement& requirement) const {
  using enum ParentProblem;
  if (!is_accepting || !requirement.is_supplied_by(state)) return false;
  if (problem == kStalled || problem == kCorrupt) return requirement.is_held_by(state);
  if (is_out_of_order && problem >= kSuspected) return requirement.is_independent(state);
  if (is_out_of_order) return problem > kSlow && requirement.is_held_by(state);
  if (problem <= kSlow && !state.is_attached) return false;
  // An orphan takes the nearest parent, even a slow one; a later search, within the site, looks for a faster one.
  return problem == kDetached || problem >= kSuspected || !requirement.is_too_slow(state);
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
