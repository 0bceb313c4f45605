#pragma once

// The planner's data structures. Other modules use plan.h.

#include <vector>

#include "topology/roster.h"

namespace treecast {

/// A scope is a member or a group of scopes: a host, a rack, a site or the fleet. A member's scope index is its member
/// index; the groups follow, each before the groups that it contains.
using ScopeIndex = uint32_t;
constexpr ScopeIndex kNoScope = std::numeric_limits<ScopeIndex>::max();

/// The containment hierarchy of a roster. A group that would have a single part is represented by that part.
class ScopeTree {
 public:
  enum class Level : uint8_t { kFleet, kSite, kRack, kHost };

  struct Group {
    Level level;
    uint32_t part_offset;  ///< Index of the group's first part in get_parts().
    uint32_t part_count;
    uint32_t host_count;
  };

  explicit ScopeTree(const Roster& roster);

  uint32_t get_member_count() const { return member_count_; }
  uint32_t get_scope_count() const { return static_cast<uint32_t>(containers_.size()); }
  ScopeIndex get_outermost_scope() const { return groups_.empty() ? 0 : member_count_; }
  bool is_member(ScopeIndex scope) const { return scope < member_count_; }
  const Group& get_group(ScopeIndex scope) const { return groups_[scope - member_count_]; }
  uint32_t get_host_count(ScopeIndex scope) const { return is_member(scope) ? 1 : get_group(scope).host_count; }
  /// Returns kNoScope for the outermost scope.
  ScopeIndex get_container(ScopeIndex scope) const { return containers_[scope]; }
  /// For each site that has gateways, those members.
  const std::vector<std::vector<MemberIndex>>& get_site_gateways() const { return site_gateways_; }
  /// The direct parts of all groups, each group's in roster order.
  const std::vector<ScopeIndex>& get_parts() const { return parts_; }

 private:
  ScopeIndex add_scope(const Roster& roster, MemberIndex begin, MemberIndex end);

  uint32_t member_count_;
  std::vector<Group> groups_;
  std::vector<ScopeIndex> containers_;
  std::vector<ScopeIndex> parts_;
  std::vector<std::vector<MemberIndex>> site_gateways_;
};

/// One stripe's tree. The stripe ranks the parts of each group, and enters the group through the part of rank 0.
/// The stripe's order of members is lexicographic by the ranks of their site, rack, host and themselves.
struct StripeTree {
  std::vector<ScopeIndex> ranked_parts;  ///< ScopeTree::get_parts(), with each group's parts sorted by rank.
  std::vector<uint32_t> ranks;           ///< By scope index.
  std::vector<MemberIndex> parents;      ///< By member index.

  ScopeIndex get_part(const ScopeTree::Group& group, uint32_t rank) const {
    return ranked_parts[group.part_offset + rank];
  }
};

}  // namespace treecast
