#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <set>

#include "plan_generators.h"

namespace treecast {
namespace {

using MemberSet = std::set<MemberIndex>;

struct Scenario {
  Roster roster = generate_roster();
  Plan plan{roster, generate_parameters(roster)};
  StripeIndex stripe = generate_index(plan.get_stripe_count());
};

/// Returns the planned parent or the first backup that has not failed.
MemberIndex select_live_parent(const Plan& plan, StripeIndex stripe, MemberIndex member, const MemberSet& failed) {
  if (!failed.contains(plan.get_parent(stripe, member))) return plan.get_parent(stripe, member);
  std::vector<MemberIndex> backups = plan.get_backup_parents(stripe, member);
  std::erase_if(backups, [&](MemberIndex backup) { return failed.contains(backup); });
  return backups.at(0);
}

void check_single_entries(const Scenario& scenario, const MemberSet& failed) {
  for (const ScopeField field : kScopeFields) {
    std::set<uint32_t> entered_scopes;
    for (MemberIndex member = 0; member < scenario.roster.members.size(); ++member) {
      if (failed.contains(member)) continue;
      const MemberIndex parent = select_live_parent(scenario.plan, scenario.stripe, member, failed);
      if (is_in_same_scope(scenario.roster, field, member, parent)) continue;
      RC_ASSERT(entered_scopes.insert(scenario.roster.members[member].*field).second);
    }
  }
}

/// Returns a random member and its ancestors, which include the entries of its host, rack and site.
std::vector<MemberIndex> generate_path(const Scenario& scenario) {
  std::vector<MemberIndex> path;
  for (MemberIndex member = generate_index(scenario.roster.members.size()); member != kSenderIndex;
       member = scenario.plan.get_parent(scenario.stripe, member)) {
    path.push_back(member);
  }
  return path;
}

RC_GTEST_PROP(BackupParents, AreDistinctNearestFirstAndEndWithTheSender, ()) {
  const Scenario scenario;
  for (const MemberIndex member : generate_path(scenario)) {
    const MemberIndex parent = scenario.plan.get_parent(scenario.stripe, member);
    const std::vector<MemberIndex> backups = scenario.plan.get_backup_parents(scenario.stripe, member);
    RC_ASSERT((parent == kSenderIndex ? backups.empty() : backups.back() == kSenderIndex));
    RC_ASSERT(backups.size() <= 16U);
    MemberSet distinct(backups.begin(), backups.end());
    distinct.insert({member, parent});
    RC_ASSERT(distinct.size() == backups.size() + 2);
    for (const ScopeField field : kScopeFields) {
      const auto is_inside = [&](MemberIndex backup) {
        return is_in_same_scope(scenario.roster, field, member, backup);
      };
      RC_ASSERT(std::is_partitioned(backups.begin(), backups.end(), is_inside));
    }
  }
}

RC_GTEST_PROP(BackupParents, CannotFormALoop, ()) {
  const Scenario scenario;
  std::map<MemberIndex, std::vector<MemberIndex>> dependents;
  std::vector<size_t> unsorted_parent_counts;
  for (MemberIndex member = 0; member < scenario.roster.members.size(); ++member) {
    std::vector<MemberIndex> parents = scenario.plan.get_backup_parents(scenario.stripe, member);
    parents.push_back(scenario.plan.get_parent(scenario.stripe, member));
    for (const MemberIndex parent : parents) dependents[parent].push_back(member);
    unsorted_parent_counts.push_back(parents.size());
  }
  std::vector<MemberIndex> topological_order{kSenderIndex};
  for (size_t index = 0; index < topological_order.size(); ++index) {
    for (const MemberIndex member : dependents[topological_order[index]]) {
      if (--unsorted_parent_counts[member] == 0) topological_order.push_back(member);
    }
  }
  RC_ASSERT(topological_order.size() == scenario.roster.members.size() + 1);
}

RC_GTEST_PROP(BackupParents, KeepOneEntryPerScopeWhenAHeadFailsAloneOrWithItsParent, ()) {
  const Scenario scenario;
  const std::vector<MemberIndex> path = generate_path(scenario);
  for (size_t index = 0; index < path.size(); ++index) {
    check_single_entries(scenario, {path[index]});
    if (index > 0) check_single_entries(scenario, {path[index - 1], path[index]});
  }
}

// In small scopes, several of the planner's rules select the same backup. The general generator rarely draws that case.
RC_GTEST_PROP(BackupParents, KeepOneEntryPerSmallScopeWhenTheRootFailsWithAnyChild, ()) {
  const Roster roster = build_roster(generate_rows({.racks_per_site = {2},
                                                    .hosts_per_rack = {1, 3},
                                                    .members_per_host = {1, 3},
                                                    .seed = generate_index(1'000'000)}));
  const Scenario scenario{roster, Plan(roster, {.stripe_count = 1, .max_children = 32}), 0};
  const MemberIndex root = scenario.plan.get_children(0, kSenderIndex)[0];
  for (const MemberIndex child : scenario.plan.get_children(0, root)) check_single_entries(scenario, {root, child});
}

RC_GTEST_PROP(BackupParents, KeepOneEntryPerScopeWhenAWholeHostRackOrSiteFails, ()) {
  const Scenario scenario;
  const ScopeField field = kScopeFields[generate_index(kScopeFields.size())];
  for (const MemberIndex head : generate_path(scenario)) {
    MemberSet failed;
    for (MemberIndex member = 0; member < scenario.roster.members.size(); ++member) {
      if (is_in_same_scope(scenario.roster, field, head, member)) failed.insert(member);
    }
    check_single_entries(scenario, failed);
  }
}

TEST(BackupParents, SpreadOrphansOverHostsInShortChains) {
  const Roster roster = build_roster(generate_rows({3, {20, 40}, {1, 48}}));
  for (const PlanParameters& parameters : {PlanParameters{}, PlanParameters{.stripe_count = 1, .max_children = 32}}) {
    const Plan plan(roster, parameters);
    const StripeIndex stripe = parameters.stripe_count - 1;
    for (MemberIndex head = 0; head < roster.members.size(); ++head) {
      const auto orphans = plan.get_children(stripe, head);
      std::map<MemberIndex, int> adoption_counts;
      for (const MemberIndex orphan : orphans) {
        EXPECT_LE(++adoption_counts[select_live_parent(plan, stripe, orphan, {head})], 3) << head;
        size_t chain_length = 0;
        for (MemberIndex member = orphan; member != kSenderIndex;
             member = select_live_parent(plan, stripe, member, {head})) {
          chain_length += plan.get_parent(stripe, member) == head;
        }
        EXPECT_LE(chain_length, std::bit_width(orphans.size()) + 1) << head;
      }
    }
  }
}

}  // namespace
}  // namespace treecast
