#include "topology/scope_tree.h"

#include "base/check.h"

namespace treecast {
namespace {

/// Returns the level of the innermost group that contains both members.
ScopeTree::Level get_common_level(const Member& first, const Member& second) {
  if (first.site != second.site) return ScopeTree::Level::kFleet;
  if (first.rack != second.rack) return ScopeTree::Level::kSite;
  return first.host != second.host ? ScopeTree::Level::kRack : ScopeTree::Level::kHost;
}

}  // namespace

ScopeTree::ScopeTree(const Roster& roster)
    : member_count_(static_cast<uint32_t>(roster.members.size())), containers_(member_count_, kNoScope) {
  TREECAST_CHECK(member_count_ > 0);
  add_scope(roster, 0, member_count_);
  for (uint32_t site = 0; site < roster.site_names.size(); ++site) {
    const std::span<const MemberIndex> gateways = roster.get_gateways(site);
    if (!gateways.empty()) site_gateways_.emplace_back(gateways.begin(), gateways.end());
  }
}

ScopeIndex ScopeTree::add_scope(const Roster& roster, MemberIndex begin, MemberIndex end) {
  if (end - begin == 1) return begin;
  const Level level = get_common_level(roster.members[begin], roster.members[end - 1]);
  std::vector<MemberIndex> boundaries{begin};
  for (MemberIndex member = begin + 1; member < end; ++member) {
    if (get_common_level(roster.members[member - 1], roster.members[member]) == level) boundaries.push_back(member);
  }
  const Group group{level, static_cast<uint32_t>(parts_.size()), static_cast<uint32_t>(boundaries.size()),
                    roster.members[end - 1].host - roster.members[begin].host + 1};
  boundaries.push_back(end);

  const ScopeIndex scope = get_scope_count();
  groups_.push_back(group);
  containers_.push_back(kNoScope);
  parts_.resize(parts_.size() + group.part_count);
  for (uint32_t index = 0; index < group.part_count; ++index) {
    const ScopeIndex part = add_scope(roster, boundaries[index], boundaries[index + 1]);
    parts_[group.part_offset + index] = part;
    containers_[part] = scope;
  }
  return scope;
}

}  // namespace treecast
