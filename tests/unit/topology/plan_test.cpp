#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>
#include <set>

#include "../base/usage_error_matcher.h"
#include "plan_generators.h"

namespace treecast {
namespace {

constexpr FleetShape kLargeFleet{.site_count = 3, .racks_per_site = {40, 90}, .hosts_per_rack = {1, 48}};

RC_GTEST_PROP(Plan, EachStripeIsASpanningTreeWithinTheDegreeLimit, ()) {
  const Roster roster = generate_roster();
  const PlanParameters parameters = generate_parameters(roster);
  const Plan plan(roster, parameters);
  const size_t degree_limit =
      parameters.max_children > 0 ? parameters.max_children : std::max(parameters.stripe_count, 2U);
  for (StripeIndex stripe = 0; stripe < parameters.stripe_count; ++stripe) {
    RC_ASSERT(plan.get_children(stripe, kSenderIndex).size() == 1U);
    std::vector<MemberIndex> reached{kSenderIndex};
    for (size_t index = 0; index < reached.size(); ++index) {
      const auto children = plan.get_children(stripe, reached[index]);
      RC_ASSERT(children.size() <= degree_limit);
      for (const MemberIndex child : children) RC_ASSERT(plan.get_parent(stripe, child) == reached[index]);
      reached.insert(reached.end(), children.begin(), children.end());
    }
    RC_ASSERT(reached.size() == roster.members.size() + 1);
    RC_ASSERT(roster.members[reached[1]].site == parameters.sender_site);
  }
}

RC_GTEST_PROP(Plan, EachStripeEntersEachSiteRackAndHostOnce, ()) {
  const Roster roster = generate_roster();
  const Plan plan(roster, generate_parameters(roster));
  for (StripeIndex stripe = 0; stripe < plan.get_stripe_count(); ++stripe) {
    for (const ScopeField field : kScopeFields) {
      std::vector<int> entry_counts(roster.members.back().*field + 1);
      for (MemberIndex member = 0; member < roster.members.size(); ++member) {
        entry_counts[roster.members[member].*field] +=
            !is_in_same_scope(roster, field, member, plan.get_parent(stripe, member));
      }
      RC_ASSERT(entry_counts == std::vector<int>(entry_counts.size(), 1));
    }
  }
}

RC_GTEST_PROP(Plan, EachSiteIsSuppliedByItsUpstreamSite, ()) {
  Roster roster = generate_roster();
  PlanParameters parameters = generate_parameters(roster);
  parameters.max_children = kMaxSiteCount;
  const auto site_count = static_cast<uint32_t>(roster.site_names.size());
  roster.upstream_sites.resize(site_count);
  for (uint32_t site = 1; site < site_count; ++site) {
    if (*rc::gen::arbitrary<bool>()) roster.upstream_sites[site] = *rc::gen::inRange(0U, site);
  }
  const Plan plan(roster, parameters);
  for (StripeIndex stripe = 0; stripe < plan.get_stripe_count(); ++stripe) {
    for (MemberIndex member = 0; member < roster.members.size(); ++member) {
      const MemberIndex parent = plan.get_parent(stripe, member);
      const uint32_t site = roster.members[member].site;
      if (parent == kSenderIndex || roster.members[parent].site == site) continue;
      RC_ASSERT(roster.members[parent].site == roster.upstream_sites[site].value_or(parameters.sender_site));
      RC_ASSERT(plan.precedes(stripe, parent, member));
    }
  }
}

/// Returns the host load if the hosts of the sender's site share the extra WAN edges evenly.
size_t compute_even_load(const Roster& roster, const PlanParameters& parameters) {
  std::set<uint32_t> local_hosts;
  for (const Member& member : roster.members) {
    if (member.site == parameters.sender_site) local_hosts.insert(member.host);
  }
  const size_t extra_site_count = parameters.chain_sites ? 0 : std::max<size_t>(roster.site_names.size(), 2) - 2;
  const size_t extra_edge_count = extra_site_count * parameters.stripe_count;
  return parameters.stripe_count + (extra_edge_count + local_hosts.size() - 1) / local_hosts.size();
}

RC_GTEST_PROP(Plan, HostLoadExceedsTheStripeCountOnlyByAShareOfTheExtraWanEdges, ()) {
  const Roster roster = generate_roster();
  PlanParameters parameters = generate_parameters(roster);
  parameters.max_children = parameters.stripe_count;
  const size_t even_load = compute_even_load(roster, parameters);
  // See journal/tree-planner.md. The next test limits how often this exception is needed.
  const bool allows_extra_child = roster.site_names.size() == 5 && even_load > parameters.stripe_count + 1;
  RC_ASSERT(get_max_host_load(roster, Plan(roster, parameters)) <= even_load + (allows_extra_child ? 1 : 0));
}

TEST(Plan, HostLoadWithFiveSitesRarelyExceedsTheEvenShare) {
  std::mt19937 random(1);
  const auto draw_element = [&](const std::vector<uint32_t>& values) { return values[random() % values.size()]; };
  size_t total_excess = 0;
  for (uint32_t seed = 0; seed < 2000; ++seed) {
    const Roster roster = build_roster(generate_rows({.site_count = 5,
                                                      .racks_per_site = {1, draw_element({1, 3, 14})},
                                                      .hosts_per_rack = {1, draw_element({1, 3, 30})},
                                                      .members_per_host = {1, draw_element({1, 1, 5})},
                                                      .seed = seed}));
    const uint32_t stripe_count = draw_element({1, 2, 3, 8, 8, kMaxStripeCount});
    const PlanParameters parameters{
        .stripe_count = stripe_count, .max_children = stripe_count, .sender_site = seed % 5};
    const size_t load = get_max_host_load(roster, Plan(roster, parameters));
    total_excess += load - std::min(load, compute_even_load(roster, parameters));
  }
  EXPECT_LE(total_excess, 1U);
}

RC_GTEST_PROP(Plan, RemoteSitesAreOneWanHopFromTheSenderSite, ()) {
  const Roster roster = generate_roster();
  const uint32_t sender_site = generate_index(roster.site_names.size());
  const Plan plan(roster, {.sender_site = sender_site});
  const StripeIndex stripe = generate_index(plan.get_stripe_count());
  for (MemberIndex member = 0; member < roster.members.size(); ++member) {
    if (roster.members[member].site == sender_site) continue;
    for (const MemberIndex child : plan.get_children(stripe, member)) {
      RC_ASSERT(roster.members[child].site == roster.members[member].site);
    }
  }
}

TEST(Plan, ChainedRemoteSitesRelayEqualShares) {
  const Roster roster = build_roster(generate_rows({.site_count = 3}));
  const Plan plan(roster, {.chain_sites = true});
  std::vector<size_t> loads(3);
  for (StripeIndex stripe = 0; stripe < 8; ++stripe) {
    for (MemberIndex member = 0; member < 3; ++member) loads[member] += plan.get_children(stripe, member).size();
  }
  EXPECT_EQ(loads, (std::vector<size_t>{8, 4, 4}));
}

TEST(Plan, SmallFleetsRelayAtLineRateWithRootsOnDifferentHosts) {
  for (uint32_t host_count = 1; host_count <= 40; ++host_count) {
    SCOPED_TRACE(host_count);
    const Roster roster = build_roster(generate_rows({.hosts_per_rack = {host_count}}));
    const Plan plan(roster, {});
    EXPECT_LE(get_max_host_load(roster, plan), 8U);
    EXPECT_LE(get_max_depth(plan), 4U);
    std::set<MemberIndex> roots;
    for (StripeIndex stripe = 0; stripe < 8; ++stripe) roots.insert(plan.get_children(stripe, kSenderIndex)[0]);
    EXPECT_EQ(roots.size(), std::min(host_count, 8U));
  }
}

TEST(Plan, LargeFleetIsShallowWithRootsInDifferentRacks) {
  const Roster roster = build_roster(generate_rows(kLargeFleet));
  const Plan plan(roster, {});
  EXPECT_LE(get_max_depth(plan), 8U);
  std::set<uint32_t> racks;
  for (StripeIndex stripe = 0; stripe < 8; ++stripe)
    racks.insert(roster.members[plan.get_children(stripe, kSenderIndex)[0]].rack);
  EXPECT_EQ(racks.size(), 8U);
}

TEST(Plan, MembersOfOneHostShareTheLoad) {
  const Roster roster = build_roster(generate_rows({.members_per_host = {2000}}));
  const Plan plan(roster, {});
  EXPECT_EQ(get_max_depth(plan), 5U);
  for (MemberIndex member = 0; member < roster.members.size(); ++member) {
    size_t load = 0;
    for (StripeIndex stripe = 0; stripe < 8; ++stripe) load += plan.get_children(stripe, member).size();
    EXPECT_LE(load, 8U);
  }
}

TEST(Plan, LowDegreeLimitKeepsDepthLogarithmicAndLoadNearTheStripeCount) {
  const Roster roster = build_roster(generate_rows({.hosts_per_rack = {1000}}));
  for (uint32_t stripe_count = 3; stripe_count <= 16; ++stripe_count) {
    for (uint32_t max_children = 2; max_children < stripe_count; ++max_children) {
      SCOPED_TRACE(fmt::format("stripe_count {}, max_children {}", stripe_count, max_children));
      const Plan plan(roster, {stripe_count, max_children});
      EXPECT_LE(get_max_depth(plan), 12U);
      EXPECT_LE(get_max_host_load(roster, plan), stripe_count + 1);
    }
  }
}

TEST(Plan, ClassicTreeHasFullHeads) {
  for (const FleetShape& shape :
       {FleetShape{.hosts_per_rack = {100}}, FleetShape{.members_per_host = {100}}, kLargeFleet}) {
    const Plan plan(build_roster(generate_rows(shape)), {.stripe_count = 1, .max_children = 32});
    EXPECT_EQ(plan.get_children(0, plan.get_children(0, kSenderIndex)[0]).size(), 32U);
  }
}

TEST(Plan, RejectsParametersOutOfRange) {
  const Roster roster = build_roster(generate_rows({}));
  EXPECT_USAGE_ERROR(build_topology(roster, {.stripe_count = 0}), "stripe count 0");
  EXPECT_USAGE_ERROR(build_topology(roster, {.stripe_count = 33}), "stripe count 33");
  EXPECT_USAGE_ERROR(build_topology(roster, {.sender_site = 1}), "site index 1");
}

}  // namespace
}  // namespace treecast
