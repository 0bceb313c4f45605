// The entry of a scope is its first member in the stripe's order, and its uplink is the parent of that entry. The parts
// of a group whose uplinks lie in the same part are siblings: they have consecutive ranks, and are orphaned together.

#include "topology/backup_parents.h"

#include <algorithm>

namespace treecast {
namespace {

/// One more than the failures that a scope survives with a single entry: a head and its parent.
constexpr size_t kMinCandidateCount = 3;

void append_unique(std::vector<MemberIndex>& members, MemberIndex member) {
  if (std::find(members.begin(), members.end(), member) == members.end()) members.push_back(member);
}

/// Returns element `index` of the ranks other than `skipped_rank`.
uint32_t skip_rank(uint32_t index, uint32_t skipped_rank) { return index < skipped_rank ? index : index + 1; }

/// Selects backups in the earlier parts of one group, for a member of the part `scope`, whose rank is above 0.
class GroupBackupSelector {
 public:
  GroupBackupSelector(const ScopeTree& scopes, const StripeTree& tree, ScopeIndex scope)
      : scopes_(scopes),
        tree_(tree),
        container_(scopes.get_container(scope)),
        group_(scopes.get_group(container_)),
        rank_(tree.ranks[scope]),
        uplink_(get_uplink(rank_)) {}

  /// The uplink has a free slot if the scope's entry has failed. The scope's predecessor and the group's entry keep
  /// the binding inside the group after a failure of several members.
  /// Returns at least kMinCandidateCount distinct members if the earlier parts have that many.
  std::vector<MemberIndex> select_candidates() const {
    const MemberIndex entry = get_entry(container_);
    MemberIndex predecessor = get_predecessor(tree_.get_part(group_, rank_));
    std::vector<MemberIndex> candidates{uplink_};
    append_unique(candidates, select_member(select_adopting_rank()));
    append_unique(candidates, predecessor);
    append_unique(candidates, entry == uplink_ ? select_member(0) : entry);
    while (candidates.size() < kMinCandidateCount && predecessor != entry) {
      predecessor = get_predecessor(predecessor);
      append_unique(candidates, predecessor);
    }
    return candidates;
  }

 private:
  MemberIndex get_entry(ScopeIndex scope) const {
    while (!scopes_.is_member(scope)) scope = tree_.get_part(scopes_.get_group(scope), 0);
    return scope;
  }

  /// Returns the member before the entry of `scope` in the stripe's order. There must be one.
  MemberIndex get_predecessor(ScopeIndex scope) const {
    while (tree_.ranks[scope] == 0) scope = scopes_.get_container(scope);
    scope = tree_.get_part(scopes_.get_group(scopes_.get_container(scope)), tree_.ranks[scope] - 1);
    while (!scopes_.is_member(scope))
      scope = tree_.get_part(scopes_.get_group(scope), scopes_.get_group(scope).part_count - 1);
    return scope;
  }

  MemberIndex get_uplink(uint32_t rank) const { return tree_.parents[get_entry(tree_.get_part(group_, rank))]; }

  /// Returns the part of `container` that holds `member`, or kNoScope.
  ScopeIndex find_part(ScopeIndex container, MemberIndex member) const {
    ScopeIndex part = member;
    while (part != kNoScope && scopes_.get_container(part) != container) part = scopes_.get_container(part);
    return part;
  }

  // The parts before the first sibling, except the uplink's, are outside the failed subtree: each adopts one sibling.
  // The remaining siblings form binary trees below the adopted ones.
  uint32_t select_adopting_rank() const {
    const ScopeIndex uplink_part = find_part(container_, uplink_);
    const uint32_t uplink_rank = tree_.ranks[uplink_part];
    // A site keeps its WAN link as long as the site at the other end has live members.
    if (rank_ == 1 || group_.level == ScopeTree::Level::kFleet) return uplink_rank;

    uint32_t first_sibling = rank_;
    while (first_sibling > 1 && find_part(container_, get_uplink(first_sibling - 1)) == uplink_part) --first_sibling;
    const uint32_t sibling_index = rank_ - first_sibling;
    const uint32_t unaffected_count = first_sibling - 1;
    if (sibling_index >= unaffected_count) return first_sibling + (sibling_index - std::max(unaffected_count, 1U)) / 2;
    return skip_rank(unaffected_count - 1 - sibling_index, uplink_rank);
  }

  // Prefers the later half of the parts, where the stripe's leaves are. In a scope that holds the uplink, it avoids the
  // uplink's part and counts from rank 1, which reconnects first. Siblings differ in rank_, and so in their choice.
  uint32_t select_inner_rank(ScopeIndex scope) const {
    const uint32_t part_count = scopes_.get_group(scope).part_count;
    const ScopeIndex uplink_part = find_part(scope, uplink_);
    if (uplink_part == kNoScope) return part_count - 1 - rank_ % ((part_count + 1) / 2);
    const uint32_t uplink_rank = tree_.ranks[uplink_part];
    return skip_rank((uplink_rank == 0 ? rank_ - 1 : rank_) % (part_count - 1), uplink_rank);
  }

  MemberIndex select_member(uint32_t part_rank) const {
    ScopeIndex scope = tree_.get_part(group_, part_rank);
    while (!scopes_.is_member(scope)) scope = tree_.get_part(scopes_.get_group(scope), select_inner_rank(scope));
    return scope;
  }

  const ScopeTree& scopes_;
  const StripeTree& tree_;
  ScopeIndex container_;
  const ScopeTree::Group& group_;
  uint32_t rank_;
  MemberIndex uplink_;
};

}  // namespace

std::vector<MemberIndex> select_backup_parents(const ScopeTree& scopes, const StripeTree& tree, MemberIndex member) {
  std::vector<MemberIndex> backups;
  const auto add_backup = [&](MemberIndex candidate) {
    if (candidate != tree.parents[member]) append_unique(backups, candidate);
  };
  for (ScopeIndex scope = member; scope != kNoScope; scope = scopes.get_container(scope)) {
    if (tree.ranks[scope] == 0) continue;
    for (const MemberIndex candidate : GroupBackupSelector(scopes, tree, scope).select_candidates()) {
      add_backup(candidate);
    }
  }
  add_backup(kSenderIndex);
  return backups;
}

}  // namespace treecast
