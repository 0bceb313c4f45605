#include "topology/plan.h"

#include <fmt/format.h>

#include <numeric>

#include "topology/backup_parents.h"
#include "topology/tree_builder.h"
#include "treecast/error.h"

namespace treecast {

Plan::ChildIndex::ChildIndex(const std::vector<MemberIndex>& parents)
    : offsets(parents.size() + 2), children(parents.size()) {
  const auto member_count = static_cast<MemberIndex>(parents.size());
  for (const MemberIndex parent : parents) ++offsets[std::min(parent, member_count)];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  for (MemberIndex member = member_count; member-- > 0;) {
    children[--offsets[std::min(parents[member], member_count)]] = member;
  }
}

Plan::Plan(const Roster& roster, const PlanParameters& parameters) : scopes_(roster) {
  if (parameters.stripe_count == 0 || parameters.stripe_count > kMaxStripeCount) {
    throw UsageError(
        fmt::format("invalid stripe count {}: expected 1 to {}", parameters.stripe_count, kMaxStripeCount));
  }
  if (parameters.sender_site >= roster.site_names.size()) {
    throw UsageError(fmt::format("invalid sender site index {}: the roster has {} sites", parameters.sender_site,
                                 roster.site_names.size()));
  }
  trees_ = build_stripe_trees(scopes_, parameters, roster.upstream_sites);
  for (const StripeTree& tree : trees_) child_indexes_.emplace_back(tree.parents);
}

uint32_t Plan::get_stripe_count() const { return static_cast<uint32_t>(trees_.size()); }

MemberIndex Plan::get_parent(StripeIndex stripe, MemberIndex member) const { return trees_[stripe].parents[member]; }

std::span<const MemberIndex> Plan::get_children(StripeIndex stripe, MemberIndex member) const {
  const ChildIndex& index = child_indexes_[stripe];
  const uint32_t row = std::min(member, scopes_.get_member_count());
  return std::span(index.children).subspan(index.offsets[row], index.offsets[row + 1] - index.offsets[row]);
}

std::vector<MemberIndex> Plan::get_backup_parents(StripeIndex stripe, MemberIndex member) const {
  return select_backup_parents(scopes_, trees_[stripe], member);
}

bool Plan::precedes(StripeIndex stripe, MemberIndex first, MemberIndex second) const {
  const auto list_ranks = [&](ScopeIndex scope) {
    std::vector<uint32_t> ranks;
    for (; scope != kNoScope; scope = scopes_.get_container(scope))
      ranks.insert(ranks.begin(), trees_[stripe].ranks[scope]);
    return ranks;
  };
  return list_ranks(first) < list_ranks(second);
}

OrderPosition Plan::compute_position(StripeIndex stripe, MemberIndex member) const {
  using enum ScopeTree::Level;
  const StripeTree& tree = trees_[stripe];
  OrderPosition position;
  for (ScopeIndex scope = member; scopes_.get_container(scope) != kNoScope; scope = scopes_.get_container(scope)) {
    const ScopeTree::Group& group = scopes_.get_group(scopes_.get_container(scope));
    for (uint32_t rank = 0; rank < tree.ranks[scope]; ++rank) {
      const ScopeIndex part = tree.get_part(group, rank);
      const bool has_racks = !scopes_.is_member(part) && scopes_.get_group(part).level == kSite;
      if (group.level == kFleet) ++position.site_index;
      if (group.level <= kSite) position.rack_index += has_racks ? scopes_.get_group(part).part_count : 1;
      if (group.level <= kRack) position.host_index += scopes_.get_host_count(part);
    }
  }
  return position;
}

std::shared_ptr<const Topology> build_topology(Roster roster, const PlanParameters& parameters) {
  Plan plan(roster, parameters);
  Bytes encoded_roster = encode_roster(roster);
  return std::make_shared<const Topology>(
      Topology{std::move(roster), std::move(plan), parameters, std::move(encoded_roster)});
}

std::shared_ptr<const Topology> decode_topology(Bytes encoded_roster, const PlanParameters& parameters) {
  std::optional<Roster> roster = decode_roster(encoded_roster);
  if (!roster) return nullptr;
  try {
    Plan plan(*roster, parameters);
    return std::make_shared<const Topology>(
        Topology{std::move(*roster), std::move(plan), parameters, std::move(encoded_roster)});
  } catch (const UsageError&) {
    return nullptr;
  }
}

}  // namespace treecast
